package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/// A final savepoint of a job whose source keeps up with the clock, and whose bridge stays a minute behind it.
class LateBridgeSavepointTest {
    private static Shop stopping() {
        Shop shop = new Shop(1, flow -> {
            flow.bridge("slow", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ofMinutes(1), BridgeTime.Late.REJECT))
                    .sink("echo", TEXT);
            return flow.source("in", TEXT, TEXT);
        });
        shop.ask(true);
        shop.pass(20);
        return shop;
    }

    @Test
    void statusNamesTheBridgeUntilItHasReachedTheTime() throws IOException {
        try (Shop shop = stopping()) {
            assertThat(shop.leader().status().problems())
                    .anyMatch(problem -> problem.startsWith("the final savepoint waits for the bridge of slow"));
            shop.pass(40);
            var _ = shop.awaitSavepoint();
            assertThat(shop.leader().status().problems()).noneMatch(problem -> problem.contains("bridge"));
        }
    }

    @Test
    @KnownBug(id = "chest-6", failsWith = "the source's output while the bridge catches up")
    void theSourceIsAnsweredMeanwhile() {
        try (Shop shop = stopping()) {
            shop.send(shop.kafka(), "in", "event");
            shop.pass(10);
            assertThat(Shop.read(shop.kafka(), "out"))
                    .as("the source's output while the bridge catches up")
                    .containsExactly("event 1");
        }
    }
}
