package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Series;
import dev.tidewater.core.wire.ByteReader;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/// How much of some bins' output had been acknowledged at one moment. It stores no state, so it allows no trimming.
///
/// @param packed the [Progress] of those bins that have got further since their last mark
public record Mark(BinSet bins, Place place, String packed) {
    /// A count's channel is packed in so many bits, below its strand.
    private static final int CHANNEL_BITS = 16;

    /// Where a takeover's reading may begin.
    ///
    /// @param offset the first record of the lane that the bins had not applied in full
    /// @param takenMs by the log's clock; their next output was appended later
    /// @param sinkOffsets for each of the lane's sinks, an offset no later than their next output
    /// @param reachedMs their next output to any sink has no earlier logical time; 0 before any rollback
    /// @param exchangeOffsets by an exchange's stage and then its lane, an offset no later than their next record
    public record Place(
            long offset,
            long takenMs,
            List<Long> sinkOffsets,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long reachedMs,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Map<Integer, List<Long>> exchangeOffsets) {
        public Place(long offset, long takenMs, List<Long> sinkOffsets, long reachedMs) {
            this(offset, takenMs, sinkOffsets, reachedMs, Map.of());
        }

        public Place(long offset, long takenMs, List<Long> sinkOffsets) {
            this(offset, takenMs, sinkOffsets, 0);
        }

        /// It is 0 if the mark does not say.
        public long offsetIn(LaneId exchange) {
            List<Long> offsets = exchangeOffsets.get(exchange.stage());
            return offsets == null ? 0 : offsets.get(exchange.index());
        }
    }

    /// A strand's first `records` in a channel are acknowledged, and have this digest.
    public record Count(int channel, int strand, long records, int digest) {
        public Count(int channel, long records, int digest) {
            this(channel, 0, records, digest);
        }

        public static Count of(Series all, int series, long records, int digest) {
            return new Count(all.channel(series), all.strand(series), records, digest);
        }
    }

    /// One bin's part of a mark.
    ///
    /// @param timeMs no earlier than any output that the counts cover
    /// @param counts of the series that have had more output
    public record Progress(int bin, long timeMs, List<Count> counts) {}

    /// Packs the progress, which is in ascending order of bins.
    public static Mark of(BinSet bins, Place place, List<Progress> progress) {
        long latestMs = progress.stream().mapToLong(Progress::timeMs).max().orElse(0);
        ByteWriter out = new ByteWriter();
        out.putVarint(latestMs);
        int last = 0;
        for (Progress each : progress) {
            out.putVarint(each.bin() - last);
            last = each.bin();
            out.putVarint(latestMs - each.timeMs());
            out.putVarint(each.counts().size());
            for (Count count : each.counts()) {
                out.putVarint((long) count.strand() << CHANNEL_BITS | count.channel());
                out.putVarint(count.records());
                out.putInt(count.digest());
            }
        }
        return new Mark(bins, place, Base64.getEncoder().encodeToString(out.toArray()));
    }

    public List<Progress> progress() {
        byte[] bytes = Base64.getDecoder().decode(packed);
        ByteReader in = new ByteReader().reset(bytes, 0, bytes.length);
        long latestMs = in.getVarint();
        List<Progress> progress = new ArrayList<>();
        for (int bin = 0; in.remaining() > 0; ) {
            bin += (int) in.getVarint();
            long timeMs = latestMs - in.getVarint();
            List<Count> counts = new ArrayList<>();
            for (long left = in.getVarint(); left > 0; left--) {
                long series = in.getVarint();
                counts.add(new Count(
                        (int) (series % (1 << CHANNEL_BITS)),
                        (int) (series >>> CHANNEL_BITS),
                        in.getVarint(),
                        in.getInt()));
            }
            progress.add(new Progress(bin, timeMs, counts));
        }
        return progress;
    }
}
