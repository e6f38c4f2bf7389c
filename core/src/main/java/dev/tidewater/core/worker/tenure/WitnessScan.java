package dev.tidewater.core.worker.tenure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TailReader;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.context.WriterContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/// Finds the last record that each of some bins' earlier owners has sent to each exchange, so that a [ReplayCheck] can
/// tell
/// if the present one would send something else. None of those writers may be able to send any more.
///
/// It reads each lane of the exchanges backwards, as far as the bins' marks say that their later records can lie.
final class WitnessScan implements AutoCloseable {
    private static final byte[] POSITION_HEADER = OutputPosition.HEADER.getBytes(UTF_8);

    final BinSet bins;

    private final WriterContext context;
    private final LaneLedger ledger;
    private final Stage stage;
    private final int firstBinNumber;
    private final List<TailReader> tails = new ArrayList<>();

    private final int generation;

    private record Series(int channel, int generation) {}

    /// By bin. An owner that sent early may never have been compared with the one before it, so each has its own.
    private final Map<Integer, Map<Series, Cut.Witness>> found = new HashMap<>();

    /// @param generation the present owner's, whose own records tell nothing
    WitnessScan(WriterContext context, LaneId lane, LaneLedger ledger, BinSet bins, int generation) {
        this.generation = generation;
        this.context = context;
        this.ledger = ledger;
        this.bins = bins;
        this.stage = context.layout().stage(lane.stage());
        this.firstBinNumber = stage.binNumber(lane.index(), 0);
        long sinceMs = bins.stream().mapToLong(this::sinceMs).min().orElseThrow() - Log.SKEW_MS;
        for (int channel = 0; channel < stage.channels().size(); channel++) {
            if (stage.channels().get(channel) instanceof Channel.Exchange(int to)) {
                for (int index = 0; index < context.layout().stage(to).lanes(); index++) {
                    tails.add(openTail(channel, new LaneId(to, index), sinceMs));
                }
                noteMarks(channel);
            }
        }
    }

    /// When the bin's mark or its checkpoint was taken, whichever is newer.
    private long sinceMs(int bin) {
        Checkpoint current = ledger.status(bin).current();
        if (ledger.marks().covers(bin, current)) {
            return requireNonNull(ledger.marks().place(bin)).takenMs();
        }
        return current.takenMs() == 0 ? current.timeMs() : current.takenMs();
    }

    /// The cut of a release lacks the digest at the mark, which is the last one if no record has followed.
    private void noteMarks(int channel) {
        Marks marks = ledger.marks();
        bins.stream()
                .filter(bin -> marks.covers(bin, ledger.status(bin).current())
                        && ledger.lastCut(bin).digests().get(channel) == 0)
                .forEach(bin -> note(
                        bin,
                        0,
                        new Cut.Witness(
                                channel, marks.records(bin, channel), marks.digest(bin, channel), marks.timeMs(bin))));
    }

    /// A mark's offset is that of its writer's last record there, which in a quiet exchange may be far back. The
    /// records' stamps end the reading then.
    private TailReader openTail(int channel, LaneId receiver, long sinceMs) {
        long lowest = bins.stream()
                .mapToObj(ledger.marks()::place)
                .mapToLong(place -> place == null ? 0 : place.offsetIn(receiver))
                .min()
                .orElseThrow();
        Partition partition = context.layout().stage(receiver.stage()).partition(receiver.index());
        return new TailReader(context.log(), partition, lowest, record -> {
            see(channel, record);
            return record.timestampMs() < sinceMs;
        });
    }

    private void see(int channel, LogRecord record) {
        Slice header = record.header(POSITION_HEADER);
        try {
            if (header != null) {
                OutputPosition.forEachIn(header, at -> see(channel, at));
            }
        } catch (IllegalStateException | IndexOutOfBoundsException _) {
            // A stranger's record, which its receiver rejects.
        }
    }

    private void see(int channel, OutputPosition at) {
        int bin = at.bin() - firstBinNumber;
        if (at.stage() == stage.index()
                && bin >= 0
                && bins.contains(bin)
                && at.generation() < generation
                && ledger.rewinds().vouchesFor(bin, at)
                && at.timeMs() >= ledger.status(bin).current().timeMs()) {
            note(bin, at.generation(), new Cut.Witness(channel, at.ordinal() + 1, at.digest(), at.timeMs()));
        }
    }

    /// A migration has compared the output before it, whose digests then count as unknown.
    private void note(int bin, int sentIn, Cut.Witness witness) {
        if (witness.digest() != 0 && !context.layout().spec().mayBeRecoded(witness.timeMs())) {
            found.computeIfAbsent(bin, _ -> new LinkedHashMap<>())
                    .merge(
                            new Series(witness.channel(), sentIn),
                            witness,
                            BinaryOperator.maxBy(Comparator.comparingLong(Cut.Witness::count)));
        }
    }

    /// Reads up to so many records, and returns whether it got anywhere.
    boolean read(int records) {
        boolean worked = false;
        for (TailReader tail : tails) {
            worked |= tail.advance(Math.ceilDiv(records, tails.size()));
        }
        return worked;
    }

    boolean isDone() {
        return tails.stream().allMatch(TailReader::isDone);
    }

    List<Cut.Witness> witnessesOf(int bin) {
        return List.copyOf(found.getOrDefault(bin, Map.of()).values());
    }

    @Override
    public void close() {
        tails.forEach(TailReader::close);
    }
}
