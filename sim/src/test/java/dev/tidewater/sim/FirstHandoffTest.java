package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.invariant.Ledgers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// An exchange that has had no frontier yet is at the time 0, and so a handoff there agrees on that time.
class FirstHandoffTest {
    private static final LaneId MIDDLE = new LaneId(1, 0);

    private record Chain(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("middle", _ -> "all", Codecs.strings(), Codecs.strings())
                    .keyBy("last", _ -> "all", Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void theOldOwnerReportsNoFrontierPastWhatItsSuccessorIsToSend() {
        Layout layout =
                new Layout(Flow.graphOf(new Chain("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
        try (Scene scene = new Scene(Setup.standard(2, 1), layout)) {
            LaneLedger ledger = new Ledgers(layout, scene.world.brokers(), scene.world.scheduler()).of(MIDDLE);
            List<?> coordinators =
                    scene.cluster.coordinators().stream().map(Node::machine).toList();
            Runnable heal = scene.world
                    .network()
                    .cut((from, to) -> coordinators.contains(from) && to.equals(scene.world.input(MIDDLE)));
            scene.pass(10);
            String owner = requireNonNull(ledger.status(0).head()).writer().worker();
            var _ = scene.leader().move(1, ledger.all(), owner.equals("w1") ? "w2" : "w1", Tenure.AT_ONCE, Start.NOW);
            scene.await(() -> scene.world.input(MIDDLE).records().stream()
                    .anyMatch(record ->
                            record.payload().control(new Signer(layout.spec()), MIDDLE) instanceof Control.Handoff));
            scene.send("k", "a");
            heal.run();
            scene.pass(5);

            assertThat(scene.output()).containsExactly("a");
        }
    }
}
