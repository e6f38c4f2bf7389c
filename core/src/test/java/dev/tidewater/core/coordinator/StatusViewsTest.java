package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StatusViewsTest {
    @Test
    void aWorkerThatIsTooBusyToReportHasNotCaughtUp() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").diskBytes = 1L << 40;
        rig.writer("w0").lagMs = 9_000;
        rig.run(1_000);
        rig.writer("w0").diskBytes = 0;
        rig.run(5_000);

        assertThat(rig.worker("w0").lagMs()).isBetween(14_000L, 14_500L);
    }

    @Test
    void aLaterStageHasGotNoFurtherThanItsSlowestBin() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").diskBytes = 1L << 40;
        rig.writer("w0").stageLagsMs = Map.of(0, 0L, 1, 9_000L);
        long sentMs = rig.clock.wallMs();
        BinSet all = BinSet.of(IntStream.range(0, rig.layout.stage(0).binsPerLane()));
        List<WorkerMessage.Frontier> sent = IntStream.range(0, 4)
                .mapToObj(lane -> new WorkerMessage.Frontier(1, new LaneId(0, lane), all, sentMs))
                .toList();
        rig.aggregator.onReport(new WorkerMessage.Frontiers(sent, List.of(), null));
        rig.run(2_000);

        assertThat(rig.worker("w0").lagMs()).isZero();
        assertThat(rig.leader().latency().getLast().lagMs()).isEqualTo(9_000);
        assertThat(rig.leader().status().exchanges().getFirst().frontierMs()).isEqualTo(rig.clock.wallMs() - 9_000);

        rig.writer("w0").stageLagsMs = Map.of(0, 0L, 1, 0L);
        rig.run(1_000);
        assertThat(rig.leader().status().exchanges().getFirst().frontierMs()).isEqualTo(sentMs);
    }

    @Test
    void onlyAWorkerThatMissedTheRestartOfTheClusterIsListedAsEvicted() {
        Rig rig = Rig.running(2, 0);
        rig.coordinators.clear();
        rig.writers.values().forEach(writer -> writer.running = false);
        rig.startCoordinator("c0");
        rig.startWriter("w0");
        rig.run(60_000);

        assertThat(rig.leader().status().running()).isTrue();
        assertThat(rig.worker("w0").evicted()).isNull();
        assertThat(rig.worker("w1").evicted()).isNotNull();
    }

    @Test
    void aNewLeaderListsNoEvictionThatAnEarlierOneMade() {
        Rig rig = Rig.running(2, 0);
        rig.kill("w0");
        rig.run(10_000);
        rig.startWriter("w0");
        rig.run(10_000);
        assertThat(rig.worker("w0").evicted()).isNotNull();

        rig.coordinators.remove(rig.leader());
        rig.run(10_000);

        assertThat(rig.worker("w0").evicted()).isNull();
    }
}
