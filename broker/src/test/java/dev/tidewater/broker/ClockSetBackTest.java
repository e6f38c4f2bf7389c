package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.raft.RequestManager;
import org.junit.jupiter.api.Test;

class ClockSetBackTest {
    @Test
    void aControllersBackoffEndsAlthoughItsClockIsSetRight() throws Exception {
        PatchedJvm.assertPasses(Backoff.class);
    }

    static final class Backoff {
        private static final int BACKOFF_MS = 20;

        private Backoff() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            // This is the one reading from before the machine's clock was set right.
            long aheadMs = SteadyClock.at(
                    System.currentTimeMillis() + Duration.ofDays(8).toMillis());
            Node leader = new Node(1, "localhost", 1);
            RequestManager requests = new RequestManager(List.of(leader), BACKOFF_MS, 2_000, new Random(1));
            requests.onRequestSent(leader, 1, aheadMs);
            requests.onResponseResult(leader, 1, false, aheadMs);

            Thread.sleep(2 * BACKOFF_MS);

            assertThat(requests.isReady(leader, Time.SYSTEM.milliseconds()))
                    .as("the controller asks its leader again")
                    .isTrue();
        }
    }
}
