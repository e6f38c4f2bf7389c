package dev.tidewater.kafka;

import dev.tidewater.core.log.Landmark;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/// Looks for the last batch that a broker can find, after it has found none from some offset to its log's end.
///
/// A broker steps from batch to batch by their lengths, so one bad length hides all that follows, as if it were lost.
/// But the broker hands out its file's bytes as they are, and so a fetch of that last batch shows which it is.
final class EdgeSearch {
    private final long sought;
    /// The edge is not before this offset.
    private long low;
    /// The broker finds nothing from this offset on.
    private long high;

    private long stride = 1;
    /// Where the batch after the one that ends at [#low] begins, if the broker has handed out its first bytes.
    private long following = -1;

    EdgeSearch(long logStart, long sought) {
        this.sought = sought;
        this.low = Math.max(0, logStart);
        this.high = sought;
    }

    /// The offset to fetch. It goes back in growing strides, since old segments may be slow to read.
    long next() {
        return high - Math.min(stride, Math.ceilDiv(high - low, 2));
    }

    /// Takes in an answer for [#next] that does not begin with a damaged batch.
    ///
    /// @param emptyUntil the answer proves that the broker finds no batch up to this offset, or is -1
    void onAnswer(@Nullable ByteBuffer fetched, long emptyUntil) {
        Landmark found = fetched == null ? null : BatchHeaders.first(fetched);
        if (fetched != null && found != null) {
            low = found.offset() + 1;
            following = BatchHeaders.secondOffset(fetched);
        } else if (emptyUntil > sought) {
            high = next();
            stride *= 2;
        }
    }

    boolean isOver() {
        return low >= high;
    }

    /// Whether the broker has handed out a batch that it cannot find.
    boolean hidesBatch() {
        return high <= following && following <= sought;
    }
}
