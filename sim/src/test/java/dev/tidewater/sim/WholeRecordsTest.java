package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Received;
import dev.tidewater.api.Sink;
import dev.tidewater.core.coordinator.losses.FormerValues.Need;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class WholeRecordsTest {
    /// Repeats each record with its headers and timestamp. The value `gone` becomes a tombstone.
    private record Echo(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            var time = BridgeTime.ownTimestamps(Duration.ofSeconds(2), BridgeTime.Late.COUNT_ON_ARRIVAL);
            Sink<Received<String>> sink = (name.equals("bridged")
                            ? flow.bridge("in", text, text, time)
                            : flow.source("in", text, text))
                    .records()
                    .sink("out", Received::value, text)
                    .headers(record -> record.headers().with("at", Long.toString(record.timestampMs())))
                    .tombstoneIf(record -> record.value().equals("gone"));
            if (name.equals("compacted")) {
                sink.compacted();
            }
        }
    }

    private static Scene running(String name, int lanes) {
        JobSpec spec =
                new JobSpec(lanes, 4, 1, 1, "secret", name.equals("bridged") ? Map.of("in", List.of(0L)) : Map.of());
        Scene scene = new Scene(
                Setup.standard(2, 1).withInputRetention(20_000),
                new Layout(Flow.graphOf(new Echo(name), Map.of()), spec));
        scene.pass(15);
        return scene;
    }

    private static Stored.Payload traced(String key) {
        return new Stored.Payload(key.getBytes(UTF_8), new byte[0], Map.of("trace", ("of " + key).getBytes(UTF_8)));
    }

    private static String text(byte @Nullable [] bytes) {
        return bytes == null ? "null" : new String(bytes, UTF_8);
    }

    private static List<String> headersSent(Scene scene) {
        return scene.world.brokers().partitions("out").stream()
                .flatMap(partition -> partition.records().stream())
                .map(record -> record.payload().headers())
                .map(headers -> text(headers.get("trace")) + " at " + text(headers.get("at")))
                .toList();
    }

    private static List<String> rows(Scene scene, boolean leftOnly) {
        return scene.sink.records().stream()
                .filter(record -> !leftOnly || !Cleaner.hasRemoved(scene.sink, record))
                .map(record -> text(record.payload().key()) + "="
                        + text(record.payload().value()))
                .toList();
    }

    private static void restartWorkers(Scene scene, Runnable meanwhile) {
        scene.cluster.workers().forEach(WorkerNode::kill);
        scene.pass(10);
        meanwhile.run();
        scene.cluster.workers().forEach(WorkerNode::start);
        scene.pass(30);
    }

    @Test
    void aMisplacedRecordKeepsItsHeadersAndItsTimestamp() {
        try (Scene scene = running("plain", 2)) {
            long sentMs = scene.world.scheduler().wallMs();
            IntStream.range(0, 10).forEach(key -> scene.source.produce(traced("k" + key)));
            scene.pass(5);
            assertThat(scene.sink.records()).as("those that were at home").hasSizeBetween(1, 9);
            assertThat(headersSent(scene))
                    .containsExactlyInAnyOrderElementsOf(IntStream.range(0, 10)
                            .mapToObj(key -> "of k" + key + " at " + sentMs)
                            .toList());
        }
    }

    @Test
    void soDoBridgedOnesThatAreLateOrWaitThroughACrash() {
        try (Scene scene = running("bridged", 1)) {
            long aheadMs = scene.world.scheduler().wallMs() + 40_000;
            scene.source.replay(0, aheadMs, traced("early"));
            scene.source.replay(0, 77, traced("late"));
            scene.pass(20);
            restartWorkers(scene, () -> {});
            assertThat(headersSent(scene)).containsExactly("of late at 77", "of early at " + aheadMs);
        }
    }

    @Test
    void andOneThatWaitsWhileAnUpgradeBeginsToReadThem() {
        try (Scene scene = running("bridged", 1)) {
            var _ = scene.leader().upgrade(2, "1", 0); // This edition reads no envelopes.
            scene.pass(700); // The bridge no longer provides for the version before it.
            long aheadMs = scene.world.scheduler().wallMs() + 40_000;
            scene.source.replay(0, aheadMs, traced("early"));
            scene.pass(10);
            var _ = scene.leader().upgrade(3, "4", 0);
            scene.pass(50);
            assertThat(headersSent(scene)).containsExactly("of early at " + aheadMs);
        }
    }

    @Test
    void aCrashRepeatsNothingWhereCompactionSparesTheRestorePoints() {
        try (Scene scene = running("compacted", 1)) {
            Janitor.employ(scene.cluster, _ -> {});
            List.of("1", "2", "gone").forEach(value -> scene.send("a", value));
            scene.await(
                    () -> rows(scene, false).size() == 3 && rows(scene, true).isEmpty());
            List.of("3", "gone").forEach(value -> scene.send("a", value));
            scene.await(() -> rows(scene, false).size() == 5);
            restartWorkers(scene, () -> scene.send("a", "4"));
            assertThat(rows(scene, false)).containsExactly("a=1", "a=2", "a=null", "a=3", "a=null", "a=4");
        }
    }

    @Test
    void aKilledJobRepeatsNothingOfWhichCompactionHasLeftALaterRecord() {
        try (Scene scene = running("compacted", 1)) {
            List.of("1", "2").forEach(value -> scene.send("a", value));
            scene.await(() -> rows(scene, false).size() == 2);
            List.of("3", "4").forEach(value -> scene.send("b", value));
            scene.await(() -> rows(scene, false).size() == 4);
            restartWorkers(scene, () -> Cleaner.compactSink(scene.sink, scene.sink.end()));
            scene.acceptLosses();
            assertThat(rows(scene, false)).containsExactly("a=1", "a=2", "b=3", "b=4");
        }
    }

    @Test
    void aTakeoverWaitsIfCompactionHasTakenWhatItHasToCount() {
        try (Scene scene = running("compacted", 1)) {
            List.of("1", "gone").forEach(value -> scene.send("a", value));
            scene.await(() -> rows(scene, false).size() == 2);
            restartWorkers(scene, () -> Cleaner.compactSink(scene.sink, scene.sink.end()));
            assertThat(rows(scene, false)).containsExactly("a=1", "a=null");
            assertThat(scene.leader().losses()).isNotEmpty();

            scene.acceptLosses();
            scene.send("b", "2");
            scene.pass(5);
            Cleaner.compactSink(scene.sink, scene.sink.end());
            assertThat(rows(scene, true)).containsExactly("b=2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"plain", "compacted"})
    void lostOutputIsSentAgainAndNeverOutlivesANewerValue(String kind) {
        try (Scene scene = running(kind, 1)) {
            long end = scene.sink.end();
            List.of("old", "new").forEach(value -> scene.send("a", value));
            scene.pass(5);
            Stored.Payload newer = requireNonNull(scene.sink.records().getLast().payload());
            scene.world.brokers().goBack(scene.sink, end);
            scene.sink.produce(newer); // As if it had reached the sink just after the loss.
            scene.pass(10);
            scene.acceptLosses();
            assertThat(rows(scene, false))
                    .isEqualTo(
                            kind.equals("plain")
                                    ? List.of("a=new", "a=old", "a=new")
                                    : List.of("a=new", "a=null", "a=old", "a=new"));
        }
    }

    @Test
    void keysThatOnlyLostInputHadChangedGetTheirFormerValuesBack() {
        try (Scene scene = running("compacted", 1)) {
            List.of("changed", "deleted", "untouched").forEach(key -> scene.send(key, "old"));
            scene.pass(8);
            long end = scene.source.end();
            Map.of("changed", "lost", "deleted", "gone", "added", "lost").forEach(scene::send);
            scene.pass(2);
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(5);
            scene.acceptLosses();
            Cleaner.compactSink(scene.sink, scene.sink.end());
            assertThat(rows(scene, true)).containsExactlyInAnyOrder("changed=old", "deleted=old", "untouched=old");
            assertThat(rows(scene, false)).hasSize(9);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCompactedSinkEndsAsItsSurvivingInputDoesThroughLossesAndCrashes(int seed) {
        Dice dice = new Dice(seed);
        try (Scene scene = running("compacted", 1)) {
            Janitor.employ(scene.cluster, _ -> {});
            IntConsumer send = count -> IntStream.range(0, count).forEach(_ -> {
                scene.send("k" + dice.below(60), dice.chance(0.2) ? "gone" : "v" + dice.below(1_000));
                scene.world.scheduler().runFor(dice.scale(1, 400) * Scheduler.MS);
            });
            for (int loss = 0; loss < 3; loss++) {
                send.accept(dice.below(60));
                SimPartition loser = dice.pick(List.of(scene.source, scene.source, scene.sink));
                long end = loser.end();
                send.accept(dice.between(5, 30));
                scene.await(() -> loser.end() > end);
                scene.pass(3);
                scene.world.brokers().goBack(loser, end);
                send.accept(dice.below(10));
                scene.pass(5);
                scene.await(scene.leader().acceptLosses(Recovery.GO_BACK)::isDone);
                for (int crashes = dice.below(4); crashes > 0; crashes--) {
                    long sinkEnd = scene.sink.end();
                    long untilNs = scene.world.scheduler().nowNs() + dice.scale(5, 3_000) * Scheduler.MS;
                    scene.await(() -> scene.sink.end() > sinkEnd
                            || scene.world.scheduler().nowNs() > untilNs);
                    WorkerNode victim = dice.pick(scene.cluster.workers());
                    victim.kill();
                    victim.start();
                }
            }
            scene.pass(30);
            assertThat(tableIn(scene.sink)).isNotEmpty().isEqualTo(tableIn(scene.source));
        }
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 4));
    }

    private static Map<String, String> tableIn(SimPartition partition) {
        Map<String, String> table = new TreeMap<>();
        partition.records().stream()
                .map(Stored::payload)
                .filter(record -> record.key() != null)
                .forEach(record -> table.put(text(record.key()), text(record.value())));
        table.values().removeIf(List.of("gone", "null")::contains);
        return table;
    }

    @Test
    void formerValuesAreNeededUntilTheyAreBackAndAreGivenUpOnlyByName() {
        try (Scene scene = running("compacted", 1)) {
            scene.send("key", "first");
            scene.pass(15);
            assertThat(scene.leader().needOfFormerValues()).isEqualTo(Need.NO);
            long end = scene.source.end();
            long beforeMs = scene.world.scheduler().wallMs() - 16_000;
            scene.send("key", "lost");
            scene.pass(5);
            scene.world.brokers().goBack(scene.source, end);
            scene.pass(10);
            assertThat(scene.leader().needOfFormerValues()).isEqualTo(Need.YES);

            scene.leader().onCompactedTo(Map.of("out", beforeMs + 20_000));
            assertThatThrownBy(scene::acceptLosses).hasMessageEndingWith("--give-up out");
            scene.leader().onCompactedTo(Map.of("out", beforeMs));
            scene.await(scene.leader().acceptLosses(Recovery.GO_BACK)::isDone);
            assertThat(scene.leader().needOfFormerValues()).isEqualTo(Need.YES);
            scene.await(() -> scene.leader().needOfFormerValues() == Need.NO);
            assertThat(rows(scene, false)).containsExactly("key=first", "key=lost", "key=first");
        }
    }

    /// The output is seconds old, but a broker whose clock has leapt takes it for older than the lag.
    @ParameterizedTest
    @CsvSource({"1, false", "48, true"})
    void settingTimeBackNeedsConsentAfterALeapBeyondTheLag(int hours, boolean needsConsent) {
        try (Scene scene = running("compacted", 1)) {
            scene.send("key", "first");
            scene.pass(15);
            Map<LaneId, Long> firstAhead = Map.of(new LaneId(0, 0), scene.source.end());
            scene.send("key", "second");
            scene.pass(1);
            scene.world.scheduler().stepWallClocks(Duration.ofHours(hours).toMillis());
            scene.send("key", "ahead");
            scene.pass(5);
            scene.world.scheduler().stepWallClocks(-Duration.ofHours(hours).toMillis());
            scene.pass(15);
            long nowMs = scene.world.scheduler().wallMs();
            scene.leader()
                    .onCompactedTo(Map.of("out", nowMs - Duration.ofDays(1).toMillis()));

            var answer = scene.leader().setTimeBack(nowMs, firstAhead, Set.of());
            scene.await(answer::isDone);
            if (needsConsent) {
                assertThatThrownBy(answer::join).hasMessageEndingWith("--give-up out");
                assertThat(scene.leader().losses()).isEmpty();
                answer = scene.leader().setTimeBack(nowMs, firstAhead, Set.of("out"));
                scene.await(answer::isDone);
            }
            assertThat(answer).isCompleted();
        }
    }
}
