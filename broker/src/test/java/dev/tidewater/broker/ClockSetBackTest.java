package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.Node;
import org.apache.kafka.raft.RequestManager;
import org.junit.jupiter.api.Test;

class ClockSetBackTest {
    @Test
    @KnownBug(id = "clocks-3", failsWith = "the controller asks its leader again")
    void aControllersBackoffEndsAlthoughItsClockIsSetRight() {
        long rightMs = 1_800_000_000_000L;
        long aheadMs = rightMs + Duration.ofDays(8).toMillis();
        Node leader = new Node(1, "localhost", 1);
        RequestManager requests = new RequestManager(List.of(leader), 20, 2_000, new Random(1));
        requests.onRequestSent(leader, 1, aheadMs);
        requests.onResponseResult(leader, 1, false, aheadMs);

        assertThat(requests.isReady(leader, rightMs + 60_000))
                .as("the controller asks its leader again")
                .isTrue();
    }
}
