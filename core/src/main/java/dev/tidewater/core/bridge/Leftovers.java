package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.Rules;
import java.util.stream.IntStream;

/// Knows what another job has added to a topic: control records, and copies of misplaced or bridged records. That
/// job's secret is not at hand, so a copy is known by its [Origin]'s form and by where it lies.
public final class Leftovers {
    /// What a record is, as far as the record itself shows.
    public enum Kind {
        EVENT,
        CONTROL,
        /// The copy of a record in another partition of the same topic.
        FORWARD,
        /// A bridge's copy of a record in another topic. It may come more than once.
        BRIDGES_COPY,
        /// Sources before 0.4.0 and the bridges of 0.1.0's jobs wrote the same bytes.
        EITHER_COPY;

        public boolean mayBeForward() {
            return this == FORWARD || this == EITHER_COPY;
        }
    }

    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final int SIGNATURE_BYTES = 16;

    private Leftovers() {}

    /// Judges a record of a topic that has so many partitions.
    public static Kind kindOf(LogRecord record, Partition partition, int partitions) {
        if (Control.isIn(record)) {
            return Kind.CONTROL;
        }
        Slice header = record.header(ORIGIN_HEADER);
        return header == null ? Kind.EVENT : kindOf(header, record.key(), partition, partitions);
    }

    /// The same, given a keyed record's origin header and key.
    public static Kind kindOf(Slice header, Slice key, Partition partition, int partitions) {
        if (key.length() <= 0 || header.length() <= SIGNATURE_BYTES) {
            return Kind.EVENT;
        }
        ByteReader in = new ByteReader().reset(header.array(), header.offset(), header.length() - SIGNATURE_BYTES);
        try {
            int version = in.getByte();
            if (version < Origin.UNTIMED || version > Origin.DECLARED) {
                return Kind.EVENT;
            }
            Origin origin = Origin.readFields(version, in);
            if (in.remaining() != 0) {
                return Kind.EVENT;
            }
            if (version == Origin.MISPLACED) {
                return origin.timeMs() > 0 ? Kind.FORWARD : Kind.EVENT;
            }
            boolean mayBeForward = version == Origin.UNTIMED
                    && isSentHome(
                            KeyHash.of(key.array(), key.offset(), key.length()),
                            origin.lane().index(),
                            partition.index(),
                            partitions);
            // A bridge is never a job's first stage.
            if (origin.lane().stage() > 0) {
                return mayBeForward ? Kind.EITHER_COPY : Kind.BRIDGES_COPY;
            }
            return mayBeForward ? Kind.FORWARD : Kind.EVENT;
        } catch (IndexOutOfBoundsException _) {
            return Kind.EVENT;
        }
    }

    /// From which [Rules] on a source rejects a record that [Kind#mayBeForward]. The fourth went by the name.
    public static int rejectedFromRules(Kind kind, Partition partition) {
        return kind == Kind.EITHER_COPY && partition.topic().contains(".bridge.") ? Rules.FIFTH : Rules.FOURTH;
    }

    /// Tells an operator why a bridge has stopped at a copy, and how to go on.
    static String advice(Kind kind, Partition partition, long offset) {
        String call = "flow.foreignCopies(\"" + partition.topic() + "\", ForeignCopies.";
        return "the bridge has stopped at offset " + offset + " of " + partition + ", a copy that another job made. "
                + (kind.mayBeForward()
                        ? "If the topic was that job's source, upgrade with " + call + "LEAVE_OUT). "
                        : "")
                + "A bridge's copies can come twice, so bridge the topic that they are copies of: TOPIC, for JOB.bridge.TOPIC."
                + " To count every copy all the same, upgrade with " + call + "COUNT)";
    }

    /// The topic may have been given more partitions since it was a source.
    private static boolean isSentHome(int keyHash, long from, int to, int partitions) {
        return from >= 0
                && from != to
                && IntStream.iterate(partitions, lanes -> lanes > from, lanes -> lanes - 1)
                        .anyMatch(lanes -> (keyHash & Integer.MAX_VALUE) % lanes == to);
    }
}
