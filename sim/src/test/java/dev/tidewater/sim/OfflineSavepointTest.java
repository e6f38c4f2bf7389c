package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/// A job is saved while it is down. The right answers come from what each test has sent.
class OfflineSavepointTest {
    private static Shop joining() {
        return new Shop(
                1,
                flow -> flow.source("in", TEXT, TEXT)
                        .leftJoin("join", flow.sharedTable("rows", TEXT, TEXT), (key, _) -> key, (value, _) -> value));
    }

    /// The time of `in` stays two seconds behind the clock, and that of `slow` ten minutes.
    private static Shop withSlowBridge() {
        return new Shop(1, flow -> {
            flow.bridge("slow", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ofMinutes(10), BridgeTime.Late.REJECT))
                    .sink("echo", TEXT);
            return flow.bridge(
                    "in", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ofSeconds(2), BridgeTime.Late.REJECT));
        });
    }

    private static void send(Shop shop, String value) {
        shop.send(shop.kafka(), "in", value);
        shop.pass(5);
    }

    private static void upgradeIn(Shop shop, long delayMs) {
        shop.await(shop.leader().upgrade(2, JobVersion.FIRST_ID, shop.scheduler.wallMs() + delayMs)::isDone);
        shop.pass(10);
    }

    @Test
    void eventsThatHaveReadASharedTableAreReplayed() throws IOException {
        try (Shop shop = joining()) {
            shop.send(shop.kafka(), "in", "first");
            shop.restore(shop.offline.save(() -> {}).orElseThrow(), shop.kafka(), Allowances.NONE);
            send(shop, "second");

            assertThat(Shop.read(shop.kafka(), "out")).containsExactly("first 1", "second 2");
        }
    }

    /// A running writer halts such a lane at its next heartbeat.
    @Test
    void aLongReplayGoesOnAlthoughTheSourceHasGainedPartitions() throws IOException {
        try (Shop shop = joining()) {
            send(shop, "first");
            var in = Shop.first(shop.kafka(), "in");

            assertThat(shop.offline.save(() -> {
                        shop.kafka().brokers().addPartitions("in", 2, 0);
                        var _ = shop.kafka().network().slow((from, _) -> in.equals(from), () -> 400 * Scheduler.MS);
                    }))
                    .isPresent();
        }
    }

    @Test
    void anEventForWhichNoTableIsSettledIsUnanswered() throws IOException {
        try (Shop shop = joining()) {
            shop.scheduler.every(Scheduler.SECOND, () -> shop.send(shop.kafka(), "in", "event"));
            shop.pass(3);

            assertThat(shop.offline.save(() -> shop.pass(10))).isEmpty();
        }
    }

    @Test
    void aLossAfterItIsRefusedByTheRestore() throws IOException {
        try (Shop shop = withSlowBridge()) {
            send(shop, "lost");
            Savepoint saved = shop.offline.save(() -> {}).orElseThrow();
            replaceInput(shop);

            assertThatThrownBy(() -> shop.restore(saved, shop.kafka(), Allowances.NONE))
                    .hasMessageContaining("in-0 has lost records");
        }
    }

    @Test
    void aLossBeforeItIsRefusedAtOnce() throws IOException {
        try (Shop shop = withSlowBridge()) {
            send(shop, "lost");

            assertThat(shop.offline.save(() -> replaceInput(shop))).isEmpty();
        }
    }

    private static void replaceInput(Shop shop) {
        shop.kafka().brokers().goBack(Shop.first(shop.kafka(), "in"), 0);
        send(shop, "new");
    }

    @Test
    void anUpgradeIsInForceOnlyOnceItsTimeHasCome() throws IOException {
        try (Shop pending = joining();
                Shop idle = joining()) {
            upgradeIn(pending, 600_000);
            upgradeIn(idle, 2_000);

            assertThat(pending.offline.save(() -> {}).orElseThrow().job().version())
                    .isEqualTo(1);
            assertThat(idle.offline.save(() -> {}).orElseThrow().job().version())
                    .isEqualTo(2);
        }
    }

    @Test
    void anUpgradeThatOnlySomeLanesHaveBegunIsRefused() throws IOException {
        try (Shop shop = withSlowBridge()) {
            upgradeIn(shop, 2_000);

            assertThat(shop.offline.save(() -> {})).isEmpty();
        }
    }

    @Test
    void eachInputGoesOnAtItsOwnTime() throws IOException {
        try (Shop shop = withSlowBridge()) {
            long passedMs = shop.scheduler.wallMs() - 1;
            send(shop, "first");
            Savepoint saved = shop.offline.save(() -> {}).orElseThrow();
            shop.send(shop.kafka(), "in", "late", passedMs);
            shop.send(shop.kafka(), "slow", "in time", passedMs - 580_000);
            send(shop, "second");
            shop.restore(saved, shop.kafka(), Allowances.NONE);

            assertThat(Shop.read(shop.kafka(), "out")).containsExactly("first 1", "second 2");
            assertThat(Shop.read(shop.kafka(), "echo")).containsExactly("in time");
            assertThat(Shop.read(shop.kafka(), "job.rejects")).containsExactly("late");
        }
    }
}
