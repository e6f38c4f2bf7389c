package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.losses.Recovery.KeepState;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Two bins add to one total. Only one of them has a checkpoint with the lost input, and the other computes its part
/// again.
class SharedTotalTest {
    private static final int VOTERS = 20;

    /// Each key votes once, for the last value that it has had by the end of a minute.
    private record Voting(String name) implements Job, KeyedFunction<String, String, String> {
        private static final Codec<String> TEXT = Codecs.strings();
        private static final ValueState<String> CHOICE = new ValueState<>("choice", TEXT);

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", TEXT, TEXT)
                    .process("vote", this)
                    .keyBy("choices", choice -> choice, TEXT, TEXT)
                    .window("votes", Windows.tumbling(Duration.ofSeconds(1)), Aggregate.count())
                    .map(window -> String.valueOf(window.value()))
                    .sink("out", TEXT);
        }

        @Override
        public List<State> states() {
            return List.of(CHOICE);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.put(CHOICE, value);
            context.setTimer(endOfMinute(context.timeMs()), 0);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            context.emit(requireNonNull(context.get(CHOICE)));
        }
    }

    private static long endOfMinute(long timeMs) {
        return (timeMs / 60_000 + 1) * 60_000;
    }

    @Test
    @KnownBug(id = "upkeep-1", failsWith = "the votes that stand")
    void eachResultCountsOnceIfTheExchangeIsGivenUp() {
        Layout layout = new Layout(Flow.graphOf(new Voting("job"), Map.of()), new JobSpec(1, 2, 1, 1, "s", Map.of()));
        try (Scene scene = new Scene(Setup.standard(2, 1).withStandbys(0).withCheckpointInterval(900_000), layout)) {
            LaneLedger ledger = scene.watchLedger();
            scene.pass(10);
            var _ = scene.leader().move(0, BinSet.range(0, 2), "w1", Tenure.AT_ONCE, Start.NOW);
            scene.pass(10);
            IntStream.range(0, VOTERS).forEach(key -> scene.send("k" + key, "left"));
            scene.pass(10);
            long end = scene.source.end();
            IntStream.range(0, VOTERS).forEach(key -> scene.send("k" + key, "lost"));
            scene.await(() -> !scene.output().isEmpty());
            assertThat(scene.output()).containsExactly(String.valueOf(VOTERS));
            var _ = scene.leader().move(0, BinSet.of(1), "w2", Tenure.AT_ONCE, Start.NOW);
            scene.await(() -> ledger.status(1).current().offset() > end + VOTERS);
            scene.cluster.workers().forEach(Node::kill);
            scene.world.brokers().goBack(scene.source, end);
            scene.cluster.workers().forEach(Node::start);
            scene.pass(20);
            String exchange = scene.world.input(new LaneId(1, 0)).toString();
            KeepState word = KeepState.parse("in=end");
            assertThatThrownBy(() -> scene.acceptLosses(word)).hasMessageEndingWith("--give-up " + exchange);

            scene.acceptLosses(word.givingUp(exchange));

            Standing standing = new Standing(scene.leader().outputCounts(), scene.world.brokers());
            List<Integer> totals = scene.sink.records().stream()
                    .filter(record -> standing.of(scene.sink.name(), record.offset()) == Standing.Verdict.STANDS)
                    .map(record -> Integer.valueOf(new String(record.payload().value(), UTF_8)))
                    .toList();
            assertThat(totals.stream().reduce(0, Integer::sum))
                    .as("the votes that stand, in %s", totals)
                    .isEqualTo(VOTERS);
        }
    }
}
