package dev.tidewater.sim;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.testing.KnownBug;
import org.junit.jupiter.api.Test;

class SplitMillisecondTest {
    private static final int EVENTS = 5_000;

    @Test
    @KnownBug(id = "K1-37", failsWith = "the tenures of each millisecond")
    void aTakeoverLeavesEachMillisecondToOneOwner() {
        try (Scene scene = new Scene(Setup.standard(1, 1))) {
            scene.pass(10);
            for (int i = 0; i < EVENTS; i++) {
                scene.send("key", "a");
            }
            scene.await(() -> scene.sink.end() > 0);
            scene.cluster.workers().forEach(WorkerNode::kill);
            scene.cluster.workers().forEach(WorkerNode::start);
            scene.pass(30);

            assertThat(scene.output().size()).isEqualTo(EVENTS);
            assertThat(scene.sink.records().stream()
                            .map(record -> record.payload().headers().get(OutputPosition.HEADER))
                            .map(header -> OutputPosition.read(Slice.of(header)))
                            .collect(groupingBy(OutputPosition::timeMs, mapping(OutputPosition::generation, toSet())))
                            .values())
                    .as("the tenures of each millisecond")
                    .allMatch(generations -> generations.size() == 1);
        }
    }
}
