package dev.tidewater.core.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// What one lane has sent to its sinks since its checkpoints, for a replay to be compared with. Release 0.1.0 sent no
/// digests, so this goes by the records themselves. It keeps 16 bytes of each.
public final class SentOutput implements AutoCloseable {
    private static final byte[] POSITION_HEADER = OutputPosition.HEADER.getBytes(UTF_8);

    /// How a replay compares with what was sent.
    ///
    /// @param changed the records that it gives another value, under the same key and at the same time
    /// @param unmatched those that it lacks, or gives another key or time
    /// @param example where one of the worse kind lies, or null if there is none of either
    public record Comparison(
            long same,
            long changed,
            long unmatched,
            @Nullable String example) {
        public static final Comparison NOTHING = new Comparison(0, 0, 0, null);

        public Comparison plus(Comparison other) {
            boolean isWorse = example == null || (unmatched == 0 && other.unmatched > 0);
            return new Comparison(
                    same + other.same,
                    changed + other.changed,
                    unmatched + other.unmatched,
                    isWorse ? other.example : example);
        }
    }

    private record Sender(int sink, int bin) {}

    /// One bin's records in one sink, by ordinal.
    private static final class Series {
        long firstOrdinal;
        int count;
        long[] hashes = new long[1];
        long[] offsets = new long[1];

        /// After an accepted loss, ordinals are used again.
        void add(long ordinal, long hash, long offset) {
            if (ordinal < firstOrdinal || ordinal > end()) {
                firstOrdinal = ordinal;
            }
            count = (int) (ordinal - firstOrdinal);
            if (count == hashes.length) {
                hashes = Arrays.copyOf(hashes, 2 * count);
                offsets = Arrays.copyOf(offsets, 2 * count);
            }
            hashes[count] = hash;
            offsets[count++] = offset;
        }

        long end() {
            return firstOrdinal + count;
        }
    }

    private final Log log;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final int firstBinNumber;
    private final List<Partition> sinks;
    private final List<CompletableFuture<Long>> ends;
    private final List<LogReader> readers = new ArrayList<>();
    private final Map<Sender, Series> sent = new HashMap<>();
    private Comparison comparison = Comparison.NOTHING;

    public SentOutput(Log log, Stage stage, LaneId lane, LaneLedger ledger) {
        this.log = log;
        this.lane = lane;
        this.ledger = ledger;
        firstBinNumber = stage.binNumber(lane.index(), 0);
        sinks = stage.sinks(lane.index());
        ends = sinks.stream().map(log::provenEnd).toList();
        for (Partition sink : sinks) {
            long from = ledger.groups().stream()
                    .mapToLong(group -> group.status().current().sinkOffsets().get(readers.size()))
                    .min()
                    .orElseThrow();
            readers.add(log.read(sink, from, Log.Isolation.REPLICATED));
        }
    }

    /// Reads on in the sinks, and returns whether it has reached their ends.
    public boolean read() {
        boolean hasAll = true;
        for (int sink = 0; sink < sinks.size(); sink++) {
            LogReader reader = readers.get(sink);
            try {
                for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
                    note(sink, record);
                }
            } catch (TrimmedException e) {
                readers.set(sink, log.read(sinks.get(sink), e.start(), Log.Isolation.REPLICATED))
                        .close();
            }
            hasAll &= ends.get(sink).isDone()
                    && readers.get(sink).position() >= ends.get(sink).join();
        }
        return hasAll;
    }

    /// It grows as long as reading goes on.
    public long progress() {
        return readers.stream().mapToLong(LogReader::position).sum();
    }

    private void note(int sink, LogRecord record) {
        Slice header = record.header(POSITION_HEADER);
        OutputPosition at = header == null ? null : OutputPosition.read(header);
        if (at != null && at.stage() == lane.stage() && !ledger.rewinds().outdates(at.bin() - firstBinNumber, at)) {
            sent.computeIfAbsent(new Sender(sink, at.bin() - firstBinNumber), _ -> new Series())
                    .add(at.ordinal(), hashOf(record, at), record.offset());
        }
    }

    /// The upper half stands for the key and the time, and the lower for the value.
    private static long hashOf(LogRecord record, OutputPosition at) {
        return (long) (31 * hashOf(record.key()) + Long.hashCode(at.timeMs())) << 32
                | Integer.toUnsignedLong(hashOf(record.value()));
    }

    private static int hashOf(Slice bytes) {
        return KeyHash.of(bytes.array(), bytes.offset(), Math.max(bytes.length(), 0));
    }

    /// Takes in a record that the replay would append.
    public void compare(Partition partition, LogRecord record) {
        int sink = sinks.indexOf(partition);
        if (sink < 0) {
            return;
        }
        OutputPosition at = OutputPosition.read(requireNonNull(record.header(POSITION_HEADER)));
        Series series = sent.get(new Sender(sink, at.bin() - firstBinNumber));
        if (series != null && at.ordinal() >= series.firstOrdinal && at.ordinal() < series.end()) {
            int index = (int) (at.ordinal() - series.firstOrdinal);
            long difference = series.hashes[index] ^ hashOf(record, at);
            if (difference == 0) {
                comparison = comparison.plus(new Comparison(1, 0, 0, null));
            } else {
                int unmatched = difference >>> 32 == 0 ? 0 : 1;
                comparison = comparison.plus(new Comparison(0, 1 - unmatched, unmatched, placeOf(sink, series, index)));
            }
        }
    }

    /// The sent records that a copy of a bin has yet to produce, as unmatched ones.
    public Comparison lackedBy(int number, Bin copy) {
        Comparison lacked = Comparison.NOTHING;
        for (int sink = 0; sink < sinks.size(); sink++) {
            Series series = sent.get(new Sender(sink, number));
            if (series != null && copy.produced(sink) < series.end()) {
                int index = (int) Math.max(copy.produced(sink) - series.firstOrdinal, 0);
                lacked = lacked.plus(new Comparison(0, 0, series.count - index, placeOf(sink, series, index)));
            }
        }
        return lacked;
    }

    private String placeOf(int sink, Series series, int index) {
        return "offset " + series.offsets[index] + " of " + sinks.get(sink);
    }

    /// Of the records that it has been given so far.
    public Comparison comparison() {
        return comparison;
    }

    @Override
    public void close() {
        readers.forEach(LogReader::close);
    }
}
