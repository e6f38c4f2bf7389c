package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A compacted sink lacks records in its middle. Each event's key is its first letter.
class CompactedHoleTest {
    private record Latest(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .sink("out", value -> value, Codecs.strings())
                    .compacted();
        }
    }

    private final Scene scene = new Scene(
            Setup.standard(1, 1),
            new Layout(Flow.graphOf(new Latest("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of())));

    @BeforeEach
    void start() {
        scene.sink.setCompactable();
        scene.pass(15);
        tellLag(Duration.ofHours(30));
    }

    @AfterEach
    void close() {
        scene.close();
    }

    @Test
    void holesBehindTwoRecordsWithOneKeyAreReportedAndFilled() {
        List<Long> offsets = send("a1", "a2", "b1", "c1", "d1", "e1");
        remove(offsets.get(2), offsets.get(4));
        assertThat(scene.problems()).anyMatch(each -> each.startsWith("out-0 has lost records"));

        scene.acceptLosses();
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(70);
        assertThat(scene.problems()).isEmpty();
        Map<String, String> last = new HashMap<>();
        scene.sink.records().forEach(record -> {
            byte[] value = record.payload().value();
            last.put(
                    new String(requireNonNull(record.payload().key()), UTF_8),
                    value == null ? "deleted" : new String(value, UTF_8));
        });
        assertThat(last.values()).containsExactlyInAnyOrder("a2", "b1", "c1", "d1", "e1");
    }

    @Test
    void whatKafkaHasCompactedEarlyIsNoLoss() {
        List<Long> offsets = send("a1", "a2", "b1", "b2", "c1", "c2", "d1");
        remove(offsets.get(0), offsets.get(2));
        assertThat(scene.problems()).isEmpty();
    }

    /// It has its own `a1` and `a2`, and has copied the rest after the others had compacted that.
    @Test
    void norIsWhatAReplicaLacksThatWasAwayForLongerThanTheLag() {
        List<Long> offsets = send("a1", "a2", "b1", "b2", "c1");
        scene.pass(45);
        tellLag(Duration.ofSeconds(40));
        remove(offsets.get(2));
        assertThat(scene.problems()).isEmpty();
    }

    /// The same replica, but the others compacted under a lower lag, which no leader saw.
    @Test
    @KnownBug(id = "brink-2", failsWith = "a loss in a sound sink")
    void norIsWhatWasCompactedUnderALagThatHasBeenPutBack() {
        remove(send("a1", "a2", "b1", "b2", "c1").get(2));
        assertThat(scene.problems()).as("a loss in a sound sink").isEmpty();
    }

    @Test
    @KnownBug(id = "J-2", failsWith = "the hole is reported")
    void aHoleThatCompactionCouldHaveLeftIsReported() {
        remove(send("a1", "b1").getFirst());
        assertThat(scene.leader().losses()).as("the hole is reported").isNotEmpty();
    }

    private void tellLag(Duration lag) {
        scene.leader().onCompactedTo(Map.of("out", scene.world.scheduler().wallMs() - lag.toMillis()));
    }

    /// Returns the offsets of the answers.
    private List<Long> send(String... values) {
        return Stream.of(values)
                .map(value -> {
                    scene.send(value.substring(0, 1), value);
                    scene.pass(5);
                    return scene.sink.records().getLast().offset();
                })
                .toList();
    }

    private void remove(long... offsets) {
        for (long offset : offsets) {
            scene.sink.loseBetween(offset, offset + 1);
        }
        scene.pass(70);
    }
}
