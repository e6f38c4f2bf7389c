package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.SimPartition;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ExchangeBacklogTest {
    private static final int EVENTS = 60;

    private record Both(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings());
            events.map(_ -> "seen").sink("out", Codecs.strings());
            events.map(value -> value.repeat(100_000))
                    .keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings())
                    .map(_ -> "seen")
                    .sink("later", Codecs.strings());
        }
    }

    @Test
    void aLanesSinksGoOnWhileSixMegabytesWaitForAnExchange() {
        Layout layout =
                new Layout(Flow.graphOf(new Both("job"), Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        try (Scene scene = new Scene(Setup.standard(1, 1), layout)) {
            SimPartition exchange = scene.world.input(new LaneId(1, 0));
            SimPartition later = scene.world.brokers().partition(new Partition("later", 0));
            scene.pass(10);
            Runnable heal = scene.world.network().cut((from, to) -> exchange.equals(from) || exchange.equals(to));
            for (int event = 0; event < EVENTS; event++) {
                scene.send("k", "x");
                scene.world.scheduler().runFor(20_000_000);
            }
            assertThat(scene.output()).hasSize(EVENTS);
            assertThat(later.records()).isEmpty();

            heal.run();
            scene.await(() -> later.records().size() == EVENTS);
        }
    }
}
