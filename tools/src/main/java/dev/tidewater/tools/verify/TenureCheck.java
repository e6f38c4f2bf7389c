package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.History.Ending;
import dev.tidewater.core.ledger.History.Span;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.tools.verify.Finding.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Checks one lane's tenures against each other, against who wrote what, and against the lane's handoff records.
final class TenureCheck {
    /// Records of one bin in one sink that follow each other and have one generation.
    private static final class Run {
        final OutputPosition first;
        final long offset;
        long lastOrdinal;
        long lastMs;

        Run(OutputPosition first, long offset) {
            this.first = first;
            this.offset = offset;
        }
    }

    /// Who wrote each strand's records in one sink, by [SinkCheck#placeOf]. It grows with the moves, not with the
    /// records.
    static final class Writes {
        private final List<List<Run>> bins;

        private Writes(int count) {
            bins = Stream.<List<Run>>generate(ArrayList::new).limit(count).toList();
        }

        void add(int bin, OutputPosition position, long offset) {
            List<Run> runs = bins.get(bin);
            if (runs.isEmpty() || runs.getLast().first.generation() != position.generation()) {
                runs.add(new Run(position, offset));
            }
            Run run = runs.getLast();
            run.lastOrdinal = position.ordinal();
            run.lastMs = Math.max(run.lastMs, position.timeMs());
        }
    }

    private record Agreement(Control.Handoff handoff, long fromMs, long throughMs) {
        boolean sets(int bin, long timeMs) {
            return handoff.bins().contains(bin) && fromMs <= timeMs && timeMs <= throughMs;
        }
    }

    private final Stage stage;
    private final LaneId lane;
    private final Rollbacks rollbacks;
    private final boolean hasLostLedger;
    private final List<Writes> sinks;
    private final Map<Integer, List<Agreement>> agreements = new HashMap<>();
    private PointTimes points = new PointTimes(Rollbacks.NONE);

    TenureCheck(Layout layout, LaneId lane, Rollbacks rollbacks) {
        this.stage = layout.stage(lane.stage());
        this.rollbacks = rollbacks;
        this.hasLostLedger = rollbacks.followLossIn(layout.ledger(lane));
        this.lane = lane;
        sinks = IntStream.range(0, stage.series().sinks())
                .mapToObj(
                        sink -> new Writes(stage.binsPerLane() * stage.series().strandsIn(sink)))
                .toList();
    }

    Writes writes(int sink) {
        return sinks.get(sink);
    }

    /// Excuses the handoffs that the lane has gone back over.
    void excuseSince(PointTimes lanePoints) {
        points = lanePoints;
    }

    /// Notes a handoff record, and the first time of which nothing is due where it lies.
    void onHandoff(Control.Handoff handoff, long frontierMs) {
        onHandoff(handoff, frontierMs, frontierMs);
    }

    /// The same where later frontiers may have let the events before the record run, so that its time lies in a span.
    void onHandoff(Control.Handoff handoff, long leastMs, long mostMs) {
        agreements
                .computeIfAbsent(handoff.generation(), _ -> new ArrayList<>())
                .add(
                        handoff.timeMs() == Tenure.AT_ONCE
                                ? new Agreement(handoff, leastMs, mostMs)
                                : new Agreement(handoff, handoff.timeMs(), handoff.timeMs()));
    }

    /// Judges the releases in a history that was read before the lane's end was fixed, so that their records are in.
    void judgeHandoffs(History history, Verdict.Builder verdict) {
        for (Span span : history.tenures()) {
            if (span.ending() != Ending.RELEASED) {
                continue;
            }
            int bin = span.bin() - stage.binNumber(lane.index(), 0);
            // A bridge's lane is somebody else's and takes no record. Its time is agreed where its one bin stands.
            boolean inLane = stage.kind() == Stage.Kind.BRIDGE
                    ? Long.valueOf(span.agreedMs()).equals(span.toMs())
                    : agreements.getOrDefault(span.generation(), List.of()).stream()
                            .anyMatch(agreed -> agreed.sets(bin, span.agreedMs()));
            long endMs = Math.max(span.agreedMs(), requireNonNull(span.toMs()));
            if (!inLane && points.wentBackOver(endMs, span.generation())) {
                continue; // Its record may be lost, or the frontier that gave it its time.
            }
            if (span.agreedMs() != 0 && !inLane) {
                verdict.add(new Finding(
                        Kind.FALSE_HANDOFF,
                        span.agreedMs(),
                        where(bin),
                        name(span) + " was released as agreed for time " + span.agreedMs()
                                + ", but no handoff record in the lane sets that time"));
            }
            verdict.handoff(inLane && Long.valueOf(span.agreedMs()).equals(span.toMs()));
        }
    }

    /// Judges the writers by a history that was read after the sinks, so that all their tenures are in.
    void judgeOwners(History history, Verdict.Builder verdict) {
        if (history.isTrimmed()) {
            verdict.trimmedLedger();
        }
        for (int bin = 0; bin < stage.binsPerLane(); bin++) {
            List<Span> spans = history.tenures(bin);
            verdict.tenures(spans.size());
            judgeTiling(bin, spans).ifPresent(verdict::add);
            for (int series : stage.series().inSinks().toArray()) {
                judgeRuns(bin, series, history).ifPresent(verdict::add);
            }
        }
    }

    private Optional<Finding> judgeTiling(int bin, List<Span> spans) {
        for (int i = 1; i < spans.size(); i++) {
            Span before = spans.get(i - 1);
            Span span = spans.get(i);
            if (rollbacks.since(span.generation()) < rollbacks.since(before.generation())) {
                continue; // The history starts again at the restore point.
            }
            boolean tiles = before.generation() < span.generation()
                    && Long.valueOf(span.fromMs()).equals(before.toMs())
                    && span.fromOrdinals().equals(before.toOrdinals());
            tiles &= !cutsCountOutput()
                    || stage.series()
                            .inSinks()
                            .allMatch(series -> before.fromOrdinals().get(series)
                                    <= span.fromOrdinals().get(series));
            if (!tiles) {
                return Optional.of(new Finding(
                        Kind.TWO_OWNERS,
                        span.fromMs(),
                        where(bin),
                        name(span) + " does not start where " + name(before) + " ends, or starts before it did"));
            }
        }
        return Optional.empty();
    }

    private Optional<Finding> judgeRuns(int bin, int series, History history) {
        int sink = stage.series().channel(series);
        int highest = Integer.MIN_VALUE;
        for (Run run : sinks.get(sink)
                .bins
                .get(SinkCheck.placeOf(stage, bin, stage.series().strand(series)))) {
            int generation = run.first.generation();
            String fault = generation < highest
                    ? "after generation " + highest + " had written"
                    : trespass(run, bin, series, history);
            if (fault != null) {
                return Optional.of(new Finding(
                        Kind.TWO_OWNERS,
                        run.first.timeMs(),
                        stage.sinks(lane.index()).get(sink) + ", bin " + stage.binNumber(lane.index(), bin),
                        "generation %d wrote #%d to #%d (times %d to %d) from offset %d, %s"
                                .formatted(
                                        generation,
                                        run.first.ordinal(),
                                        run.lastOrdinal,
                                        run.first.timeMs(),
                                        run.lastMs,
                                        run.offset,
                                        fault)));
            }
            highest = generation;
        }
        return Optional.empty();
    }

    private @Nullable String trespass(Run run, int bin, int series, History history) {
        if (history.mayLack(bin, run.first.generation())) {
            return null;
        }
        long since = rollbacks.since(run.first.generation());
        List<Span> spans = history.tenures(bin).stream()
                .filter(each -> rollbacks.since(each.generation()) == since)
                .toList();
        Span span = spans.stream()
                .filter(each -> each.generation() == run.first.generation())
                .findAny()
                .orElse(null);
        if (span == null) {
            return since > 0 && hasLostLedger ? null : "but the ledger starts no such tenure for this bin";
        }
        if (!cutsCountOutput()) {
            return null;
        }
        // The cut that follows a rollback says where the replay begins, and not how far this tenure had got.
        boolean hasCut = since == 0 || span.ending() == Ending.RELEASED || !span.equals(spans.getLast());
        List<Long> toOrdinals = hasCut ? span.toOrdinals() : null;
        Long toMs = hasCut ? span.toMs() : null;
        // A writer that is fenced may have been further on in one sink or strand than in another. Its successors fill
        // that in.
        boolean fillsIn = spans.stream()
                .anyMatch(earlier -> earlier.generation() < span.generation()
                        && earlier.ending() == Ending.FENCED
                        && Long.valueOf(span.fromMs()).equals(earlier.toMs()));
        // How the tenure before the first one ended has been trimmed with it.
        fillsIn |= history.isTrimmed() && span.fromMs() == spans.getFirst().fromMs();
        // A rollback fences every writer.
        fillsIn |=
                since < rollbacks.since(0) && span.fromMs() == spans.getFirst().fromMs();
        if (run.first.ordinal() < span.fromOrdinals().get(series) || (run.first.timeMs() < span.fromMs() && !fillsIn)) {
            return "but its tenure starts at #" + span.fromOrdinals().get(series) + ", time " + span.fromMs();
        }
        if (toMs != null && run.lastMs > toMs) {
            return "but its tenure ends at time " + toMs;
        }
        boolean checkpointed = span.ending() == Ending.FENCED && run.lastMs <= span.checkpointedMs();
        if (!checkpointed && toOrdinals != null && run.lastOrdinal >= toOrdinals.get(series)) {
            return "but its tenure ends before #" + toOrdinals.get(series);
        }
        return null;
    }

    /// Only a bridge of the first format sent any, and a ferry that has taken its place counts none.
    private boolean cutsCountOutput() {
        return stage.kind() != Stage.Kind.BRIDGE;
    }

    private String where(int bin) {
        return "stage " + stage.index() + ", bin " + stage.binNumber(lane.index(), bin);
    }

    private static String name(Span span) {
        return "generation " + span.generation() + " on " + span.worker();
    }
}
