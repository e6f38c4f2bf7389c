package dev.tidewater.core.coordinator.planning;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Rig;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Four workers have the same load, of which a new leader has heard at most one report each.
class FirstDrainTest {
    private static final float STEADY_EVENTS = 10;
    private static final float CLOSING_EVENTS = 1_000;

    private final Rig rig = Rig.running(4, 0);

    @BeforeEach
    void elect() {
        rig.coordinators.remove(rig.leader());
        rig.run(10_000);
    }

    @Test
    void aWorkerThatHasYetToReportDoesNotCountAsEmpty() {
        List.of("w0", "w1", "w2").forEach(worker -> report(worker, STEADY_EVENTS));

        assertDrainIsSpread(STEADY_EVENTS);
    }

    @Test
    void norDoesOneWhoseReportMissedAClosing() {
        List.of("w0", "w1", "w2").forEach(worker -> report(worker, CLOSING_EVENTS));
        report("w3", 0);

        assertDrainIsSpread(CLOSING_EVENTS * 3 / 4);
    }

    /// @param exchangeEvents what each of the exchange's bins really gets, on average
    private void assertDrainIsSpread(double exchangeEvents) {
        rig.run(1_000);
        PlanView plan = rig.await(rig.leader().drain("w0"));
        Map<String, Double> given = plan.steps().stream()
                .collect(groupingBy(
                        MoveView::to,
                        summingDouble(
                                step -> step.bins().size() * (step.stage() == 0 ? STEADY_EVENTS : exchangeEvents))));
        double all = given.values().stream().mapToDouble(Double::doubleValue).sum();

        assertThat(given).containsOnlyKeys("w1", "w2", "w3");
        assertThat(given.values()).allSatisfy(events -> assertThat(events).isLessThan(all / 2));
    }

    private void report(String worker, float exchangeEvents) {
        List<WorkerMessage.LaneLoad> lanes = rig.layout.lanes().stream()
                .map(lane -> loadOf(worker, lane, lane.stage() == 0 ? STEADY_EVENTS : exchangeEvents))
                .toList();
        rig.leader()
                .onMessage(new WorkerMessage.Load(
                        rig.writer(worker).writer.id(), 0.1, 0, 0, 0, 0, 0, Map.of(), 0, null, lanes, Usage.NONE));
    }

    private WorkerMessage.LaneLoad loadOf(String worker, LaneId lane, float events) {
        int first = rig.layout.stage(lane.stage()).binNumber(lane.index(), 0);
        BinSet bins = BinSet.of(rig.leader().owners().stream()
                .filter(span -> span.worker().equals(worker) && new LaneId(span.stage(), span.lane()).equals(lane))
                .mapToInt(span -> span.bin() - first));
        return new WorkerMessage.LaneLoad(
                lane,
                rig.clock.wallMs(),
                bins,
                Collections.nCopies(bins.size(), events),
                Collections.nCopies(bins.size(), 20 * events),
                Collections.nCopies(bins.size(), 1L << 20));
    }
}
