package dev.tidewater.sim;

import static dev.tidewater.sim.Shop.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Flow;
import dev.tidewater.api.ForeignCopies;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testing.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/// Open bugs of bridges.
class OpenBridgeBugsTest {
    private record LeavingCopiesOut(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("in", TEXT, TEXT).sink("out", TEXT);
            flow.foreignCopies("in", ForeignCopies.LEAVE_OUT);
        }
    }

    @Test
    @KnownBug(id = "connectors-1", failsWith = "the answers and rejects of the event")
    void anEventThatOnlyLooksLikeACopyIsNotDroppedUnseen() {
        JobSpec spec = new JobSpec(1, 1, 1, 1, "secret", Map.of("in", List.of(0L)));
        Layout layout = new Layout(Flow.graphOf(new LeavingCopiesOut("job"), Map.of()), spec);
        try (Scene scene = new Scene(Setup.standard(1, 1), layout)) {
            byte[] key = "key".getBytes(UTF_8);
            byte[] value = "odd".getBytes(UTF_8);
            ByteWriter origin = new ByteWriter();
            Signer ofNoJob = new Signer(new JobSpec(1, 1, 1, 1, "made up", Map.of()));
            // The topic has no partition 7, so there is no original.
            new Origin(new LaneId(0, 7), 0, 1_000)
                    .write(origin, ofNoJob, new LaneId(0, 0), Slice.of(key), Slice.of(value));
            scene.pass(10);
            scene.source.produce(new Stored.Payload(key, value, Map.of(Origin.HEADER, origin.toArray())));
            scene.send("key", "plain");
            scene.pass(20);

            assertThat(scene.output()).anyMatch(answer -> answer.startsWith("plain"));
            long answers = scene.output().stream()
                    .filter(answer -> answer.startsWith("odd"))
                    .count();
            long rejects = scene.world.brokers().partitions("job.rejects").stream()
                    .mapToLong(partition -> partition.records().size())
                    .sum();
            assertThat(answers + rejects)
                    .as("the answers and rejects of the event")
                    .isOne();
        }
    }
}
