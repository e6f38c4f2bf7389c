package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.KeyHash;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import java.util.stream.IntStream;

/// Knows what another job has added to its source: control records, and copies of misplaced events. Neither is an
/// event. That job's secret is not at hand, so a copy is known by its [Origin]'s form. The untimed form is a bridge's
/// too, and there it also counts where the record lies.
public final class Leftovers {
    private static final byte[] CONTROL_HEADER = Control.HEADER.getBytes(UTF_8);
    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final int SIGNATURE_BYTES = 16;

    private Leftovers() {}

    /// Whether the record is either.
    ///
    /// @param partitions how many the topic has
    public static boolean includes(LogRecord record, Partition partition, int partitions) {
        return record.key().isNull() ? record.header(CONTROL_HEADER) != null : isForward(record, partition, partitions);
    }

    /// Whether the record is the copy of one in another partition of the same topic.
    public static boolean isForward(LogRecord record, Partition partition, int partitions) {
        Slice header = record.header(ORIGIN_HEADER);
        return header != null && isForward(header, record.key(), partition, partitions);
    }

    /// The same, given the record's origin header and key.
    public static boolean isForward(Slice header, Slice key, Partition partition, int partitions) {
        if (key.length() <= 0 || header.length() <= SIGNATURE_BYTES) {
            return false;
        }
        ByteReader in = new ByteReader().reset(header.array(), header.offset(), header.length() - SIGNATURE_BYTES);
        try {
            int version = in.getByte();
            long stage = in.getVarint();
            long from = in.getVarint();
            in.getVarint();
            if (version == Origin.MISPLACED) {
                return in.getVarint() > 0 && in.remaining() == 0;
            }
            // A bridge is never a job's first stage, and the originals of its copies are in another topic.
            boolean isBridges = stage > 0 && partition.topic().contains(".bridge.");
            return version == Origin.UNTIMED
                    && in.remaining() == 0
                    && !isBridges
                    && isSentHome(
                            KeyHash.of(key.array(), key.offset(), key.length()), from, partition.index(), partitions);
        } catch (IndexOutOfBoundsException _) {
            return false;
        }
    }

    /// The topic may have been given more partitions since it was a source.
    private static boolean isSentHome(int keyHash, long from, int to, int partitions) {
        return from >= 0
                && from != to
                && IntStream.iterate(partitions, lanes -> lanes > from, lanes -> lanes - 1)
                        .anyMatch(lanes -> (keyHash & Integer.MAX_VALUE) % lanes == to);
    }
}
