package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds where fenced writers' output ends for some bins, by reading the lane's sinks up to the fences.
///
/// Exchanges and forwards need no scan: they are sent again from the last cut or checkpoint.
final class SinkScan implements AutoCloseable {
    private static final byte[] POSITION_HEADER = OutputPosition.HEADER.getBytes(UTF_8);
    private static final int RECORDS_PER_ITEM = 8;

    /// A bin's cut so far.
    private static final class Found {
        final List<Long> ordinals;
        final List<Integer> digests;
        long timeMs;

        Found(Cut last, Checkpoint current) {
            ordinals = new ArrayList<>(last.ordinals());
            digests = new ArrayList<>(last.digests());
            timeMs = Math.max(last.timeMs(), current.timeMs());
        }

        void note(int sink, OutputPosition position) {
            if (position.ordinal() >= ordinals.get(sink)) {
                ordinals.set(sink, position.ordinal() + 1);
                digests.set(sink, 0);
                timeMs = Math.max(timeMs, position.timeMs());
            }
        }
    }

    private final Host host;
    private final LaneId lane;
    private final int generation;
    private final BinSet bins;
    private final int firstBinNumber;
    private final @Nullable Found[] found;
    private final List<Long> fences;
    private final List<LogReader> readers = new ArrayList<>();
    private @Nullable String problem;

    SinkScan(Host host, LaneId lane, LaneLedger ledger, int generation, BinSet bins) {
        this.host = host;
        this.lane = lane;
        this.generation = generation;
        this.bins = bins;
        Stage stage = host.layout().stage(lane.stage());
        this.firstBinNumber = stage.binNumber(lane.index(), 0);
        this.found = new Found[stage.binsPerLane()];
        bins.stream()
                .forEach(bin -> found[bin] =
                        new Found(ledger.lastCut(bin), ledger.status(bin).current()));
        this.fences = ledger.fenceOffsets();
        for (Partition partition : stage.sinks(lane.index())) {
            int sink = readers.size();
            long from = bins.stream()
                    .mapToLong(bin -> ledger.status(bin).current().sinkOffsets().get(sink))
                    .min()
                    .orElseThrow();
            readers.add(host.log().read(partition, from, Log.Isolation.REPLICATED));
        }
    }

    /// Reads a slice of each sink, and returns whether there was anything to read.
    boolean advance() {
        boolean worked = false;
        try {
            for (int sink = 0; sink < readers.size() && problem == null; sink++) {
                worked |= read(sink, readers.get(sink));
            }
        } catch (LogGapException | IllegalStateException | IndexOutOfBoundsException e) {
            problem = "cannot tell what was sent before the takeover: " + e.getMessage();
        }
        return worked;
    }

    private boolean read(int sink, LogReader reader) {
        int limit = host.settings().sliceItems() * RECORDS_PER_ITEM;
        int count = 0;
        for (LogRecord record;
                count < limit && reader.position() < fences.get(sink) && (record = reader.peek()) != null;
                count++) {
            Slice header = record.header(POSITION_HEADER);
            if (header != null) {
                OutputPosition position = OutputPosition.read(header);
                int bin = position.bin() - firstBinNumber;
                if (position.stage() == lane.stage() && bin >= 0 && bins.contains(bin)) {
                    requireNonNull(found[bin]).note(sink, position);
                }
            }
            reader.advance();
        }
        return count > 0;
    }

    /// What was found, or null until every sink has been read up to its fence.
    LedgerRecord.@Nullable Scanned result() {
        if (problem != null
                || IntStream.range(0, readers.size())
                        .anyMatch(sink -> readers.get(sink).position() < fences.get(sink))) {
            return null;
        }
        List<Cut> cuts = bins.stream()
                .mapToObj(bin -> requireNonNull(found[bin]))
                .map(cut -> new Cut(cut.timeMs, cut.ordinals, cut.digests))
                .toList();
        return new LedgerRecord.Scanned(generation, bins, cuts);
    }

    WorkerMessage.@Nullable Problem problem() {
        return problem == null ? null : new WorkerMessage.Problem(lane, bins, problem);
    }

    @Override
    public void close() {
        readers.forEach(LogReader::close);
    }
}
