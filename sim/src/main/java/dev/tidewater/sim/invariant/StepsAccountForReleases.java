package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Transfer;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/// What `moves` shows agrees with what `owners --history` shows, whoever led meanwhile. A completed step's bins have
/// reached its destination. Each released tenure was superseded by a step of its own, which completed or lost its
/// destination.
public final class StepsAccountForReleases implements Invariant {
    private final Layout layout;
    private final Map<LaneId, History> histories = new HashMap<>();
    /// By generation.
    private final Map<Bin, NavigableMap<Integer, LedgerRecord.Assign>> assignments = new HashMap<>();

    public StepsAccountForReleases(Layout layout) {
        this.layout = layout;
        layout.lanes().forEach(lane -> histories.put(lane, new History(layout, lane)));
    }

    @Override
    public void onRecord(LaneId lane, LedgerRecord record) {
        requireNonNull(histories.get(lane)).apply(record);
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Assign assign) {
            bins.stream()
                    .forEach(bin -> assignments
                            .computeIfAbsent(new Bin(lane, bin), _ -> new TreeMap<>())
                            .put(assign.tenure().generation(), assign));
        }
    }

    /// Takes every step of the run, once all have ended.
    public void check(List<MoveView> steps) {
        for (LaneId lane : layout.lanes()) {
            History history = requireNonNull(histories.get(lane));
            for (int bin : history.ledger().all().toArray()) {
                int number = layout.stage(lane.stage()).binNumber(lane.index(), bin);
                List<MoveView> own = steps.stream()
                        .filter(step ->
                                step.stage() == lane.stage() && step.bins().contains(number))
                        .collect(Collectors.toCollection(ArrayList::new));
                own.forEach(step -> checkArrival(step, history.tenures(bin)));
                checkReleases(new Bin(lane, bin), history.tenures(bin), own);
            }
        }
    }

    private void checkArrival(MoveView step, List<History.Span> tenures) {
        boolean arrived = tenures.stream()
                .anyMatch(tenure -> tenure.worker().equals(step.to())
                        && (step.fellBack() ? tenure.fromMs() <= cutMs(step) : tenure.fromMs() == cutMs(step)));
        if (step.state() == Step.State.COMPLETED && !arrived) {
            throw broken(step + " did not bring a bin whose tenures are " + tenures);
        }
    }

    private void checkReleases(Bin bin, List<History.Span> tenures, List<MoveView> unused) {
        for (int i = 1; i < tenures.size(); i++) {
            History.Span ended = tenures.get(i - 1);
            History.Span next = tenures.get(i);
            if (ended.ending() == History.Ending.RELEASED) {
                LedgerRecord.Assign assign = requireNonNull(assignments.get(bin))
                        .higherEntry(ended.generation())
                        .getValue();
                Transfer.Cause cause = assign.cause();
                unused.remove(unused.stream()
                        .filter(step -> cause != null && step.plan() == cause.plan() && step.step() == cause.step())
                        .filter(step -> accountsFor(step, next))
                        .findFirst()
                        .orElseThrow(() -> broken(
                                "%s released %s to %s, but the steps are %s".formatted(cause, ended, next, unused))));
            }
        }
    }

    private static boolean accountsFor(MoveView step, History.Span next) {
        return step.state() == Step.State.COMPLETED
                ? step.to().equals(next.worker()) && cutMs(step) >= next.fromMs()
                : step.detail().equals(step.to() + " was evicted");
    }

    private static long cutMs(MoveView step) {
        return Objects.requireNonNullElse(step.cutMs(), 0L);
    }
}
