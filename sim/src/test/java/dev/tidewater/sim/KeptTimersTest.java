package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.Windows;
import dev.tidewater.core.coordinator.losses.Recovery.KeepState;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// With `--keep-state`, each timer that the kept state has fires once, and each window has every event once.
@Tag("slow")
class KeptTimersTest {
    private static final int BATCH = 8;

    /// Each event is a number. A timer gives it back after a while, and a later stage counts the events in windows.
    private record Ringing(String name, int seconds) implements Job, KeyedFunction<String, String, String> {
        private static final Codec<String> TEXT = Codecs.strings();

        @Override
        public void define(Flow flow, Params params) {
            var in = flow.source("in", TEXT, TEXT);
            in.process("ring", this).sink("out", TEXT);
            in.keyBy("all", _ -> "all", TEXT, TEXT)
                    .window("count", Windows.tumbling(Duration.ofSeconds(seconds)), Aggregate.count())
                    .map(window -> String.valueOf(window.value()))
                    .sink("totals", TEXT);
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.setTimer(context.timeMs() + 1_000L * seconds, Long.parseLong(value));
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit(String.valueOf(tag));
        }
    }

    private int sent;

    /// Timers and windows of 20 s have ended by the time of the loss, and timers of 600 s have not.
    @ParameterizedTest
    @CsvSource({"0, 20, 1", "0, 600, 1", "0, 600, 0", "1, 20, 1", "1, 600, 1", "1, 600, 0"})
    void everyEventRingsAndCountsOnce(int losingStage, int seconds, int standbys) {
        Layout layout = new Layout(
                Flow.graphOf(new Ringing("job", seconds), Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        try (Scene scene = new Scene(Setup.standard(2, 1).withStandbys(standbys), layout)) {
            LaneLedger ledger = scene.watchLedger();
            SimPartition losing = scene.world.input(new LaneId(losingStage, 0));
            sendBatch(scene, 15);
            long end = losing.end();
            sendBatch(scene, 0);
            long sentTo = scene.source.end();
            scene.pass(60);
            scene.await(() -> IntStream.range(0, 4)
                    .allMatch(bin -> ledger.status(bin).current().offset() >= sentTo));
            scene.world.brokers().goBack(losing, end);
            scene.pass(10);

            scene.acceptLosses(KeepState.parse(losingStage == 0 ? "in=end" : ""));
            sendBatch(scene, seconds + 10);

            assertThat(standingIn(scene, "out"))
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, sent).boxed().toList());
            assertThat(standingIn(scene, "totals").stream().reduce(0, Integer::sum))
                    .isEqualTo(sent);
            assertThat(scene.problems()).isEmpty();
        }
    }

    private void sendBatch(Scene scene, int seconds) {
        IntStream.range(0, BATCH).forEach(key -> scene.send("k" + key, String.valueOf(sent++)));
        scene.pass(seconds);
    }

    private static List<Integer> standingIn(Scene scene, String topic) {
        Partition sink = new Partition(topic, 0);
        Standing standing = new Standing(scene.leader().outputCounts(), scene.world.brokers());
        return scene.world.brokers().partition(sink).records().stream()
                .filter(record -> standing.of(sink, record.offset()) == Standing.Verdict.STANDS)
                .map(record -> Integer.valueOf(
                        new String(requireNonNull(record.payload().value()), UTF_8)))
                .toList();
    }
}
