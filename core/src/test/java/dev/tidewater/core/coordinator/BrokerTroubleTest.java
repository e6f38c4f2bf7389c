package dev.tidewater.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.message.SilentBrokers;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// Whom a leader blames when brokers serve only some nodes, or only some of the time.
@Tag("slow")
class BrokerTroubleTest {
    private static final List<String> FOLLOWER = List.of("kafka-2:9092");
    private static final SilentBrokers AWAITED = new SilentBrokers(FOLLOWER, FOLLOWER);
    private static final SilentBrokers SILENT = new SilentBrokers(FOLLOWER, List.of());

    /// A writer without bins asks no follower for a proof, so it has no stall to report.
    @Test
    void aWorkerThatCannotReachAFollowerGetsNoBinsBackUntilItCan() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").logStalledMs = 9_000;
        rig.writer("w0").silentBrokers = AWAITED;
        rig.run(5_000);
        assertThat(rig.bins()).containsExactly(0, 248);
        rig.writer("w0").running = false;
        rig.startWriter("w0");
        rig.writer("w0").silentBrokers = SILENT;
        rig.run(120_000);

        assertThat(rig.worker("w0").bins())
                .as("the bins of a worker that is still cut off")
                .isZero();
        assertThat(rig.leader().status().problems())
                .contains("w0 cannot reach the broker at kafka-2:9092, and gets no bins until it does");

        rig.writer("w0").silentBrokers = SilentBrokers.NONE;
        rig.run(60_000);
        assertThat(rig.worker("w0").bins()).isBetween(112, 136);
        assertThat(rig.leader().status().problems()).isEmpty();
    }

    @Test
    void aFollowerThatNoWorkerReachesGetsNobodyEvicted() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").logStalledMs = 30_000;
        rig.writer("w0").silentBrokers = AWAITED;
        rig.writer("w1").silentBrokers = SILENT;
        rig.run(5_000);
        assertThat(rig.bins()).containsExactly(124, 124);

        rig.writer("w1").silentBrokers = SilentBrokers.NONE;
        rig.run(1_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    @Test
    void aSilentBrokerThatHasStalledNobodyKeepsNoWorkerFromBins() {
        Rig rig = Rig.running(3, 0);
        int before = rig.worker("w1").bins();
        rig.writer("w1").silentBrokers = SILENT;
        rig.kill("w0");
        rig.run(5_000);
        assertThat(rig.worker("w1").bins()).isGreaterThan(before);
    }

    @Test
    void aQueueAtOneBrokerDoesNotLongExcuseACutFromAnother() {
        Rig rig = Rig.running(2, 0);
        rig.writer("w0").queuesForBroker = true;
        rig.writer("w0").silentBrokers = SILENT;
        rig.writer("w0").logStalledMs = 31_000;
        rig.run(5_000);
        assertThat(rig.bins()).containsExactly(0, 248);
    }

    /// The broker's answer names the throttle, and nothing more gets through until that is over.
    @Test
    void aLeaderThatAloneIsThrottledStays() {
        Rig rig = Rig.running(2, 0);
        MemoryLog log = rig.coordinators.get(rig.leader());
        log.throttledMs = 8_000;
        log.cutOff();
        rig.run(8_000);
        log.heal();
        rig.run(1_000);

        assertThat(rig.leader().status().term())
                .as("the term after the throttle")
                .isEqualTo(1);
    }

    @Test
    void aThrottledLeaderThatEndsIsReplacedAsSoonAsAny() {
        Rig rig = Rig.running(2, 0);
        Coordinator first = rig.leader();
        rig.coordinators.get(first).throttledMs = 8_000;
        rig.coordinators.get(first).cutOff();
        rig.run(1_000);
        rig.coordinators.remove(first);
        rig.run(3_500);

        assertThat(rig.leader().status().term()).isEqualTo(2);
    }

    /// Each pause of a broker stalls the leader's log, but too briefly for an election.
    @Test
    void aWorkerThatIsCutOffLosesItsBinsWhileAnotherBrokerKeepsPausing() {
        Rig rig = Rig.running(2, 0);
        MemoryLog log = rig.coordinators.get(rig.leader());
        for (int pause = 1; pause <= 20; pause++) {
            log.cutOff();
            rig.run(1_500);
            log.heal();
            rig.writer("w0").logStalledMs = pause * 3_000L - 1_500;
            rig.run(1_500);
        }

        assertThat(rig.leader().status().term()).isEqualTo(1);
        assertThat(rig.bins()).as("the bins after a minute of pauses").containsExactly(0, 248);
    }

    /// The writer is unlucky, and is served only after every second pause.
    @Test
    void aBrokerThatKeepsPausingGetsNobodyEvicted() {
        Rig rig = Rig.running(2, 0);
        MemoryLog log = rig.coordinators.get(rig.leader());
        for (int pause = 0; pause < 20; pause++) {
            log.cutOff();
            rig.run(1_500);
            log.heal();
            rig.writer("w0").logStalledMs = 1_500 + pause % 2 * 3_000L;
            rig.run(1_500);
        }

        assertThat(rig.bins()).containsExactly(124, 124);
    }
}
