package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.Stored;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A sink holds output that an acceptance has abandoned, and then loses the answers that replaced it.
class AbandonedOutputTest {
    private final Scene scene = new Scene(Setup.standard(2, 1).withStandbys(1));

    @BeforeEach
    void abandonAnAnswer() {
        scene.pass(15);
        send("a");
        long end = scene.source.end();
        send("lost");
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses();
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void whatReachedTheSinkJustAfterItsLossFollowsTheEarlierAnswersAgain() {
        loseAllAnswersButTheLast("b", "c", "d");

        scene.acceptLosses();
        send("e");

        assertThat(scene.output()).containsExactly("a 1", "lost 2", "d 4", "b 2", "c 3", "d 4", "e 5");
    }

    /// The abandoned answer has the ordinal of the lost one, so the sink shows no gap.
    @Test
    void soDoesItIfAbandonedOutputHidesTheGap() {
        loseAllAnswersButTheLast("b", "c");

        scene.acceptLosses();

        assertThat(scene.output()).containsExactly("a 1", "lost 2", "c 3", "b 2", "c 3");
    }

    @Test
    void theOutputBehindAHiddenGapStands() {
        loseAllAnswersButTheLast("b", "c");

        scene.acceptLosses();

        assertThat(verdicts())
                .containsExactly("a 1 stands", "lost 2 is abandoned", "c 3 is abandoned", "b 2 stands", "c 3 stands");
    }

    @Test
    void anAnswerThatNothingReplacesIsAbandonedThoughTheLaneIsIdle() {
        assertThat(verdicts()).containsExactly("a 1 stands", "lost 2 is abandoned");
    }

    @Test
    void theVerdictsOutliveEveryProcess() {
        scene.cluster.nodes().forEach(Node::kill);
        scene.cluster.nodes().forEach(Node::start);
        scene.pass(20);

        assertThat(verdicts()).containsExactly("a 1 stands", "lost 2 is abandoned");
    }

    @Test
    void thereAreNoCountsWhileALossIsOpen() {
        loseAllAnswersButTheLast("b", "c");

        assertThatThrownBy(scene.leader()::outputCounts).hasMessageContaining("a loss is open");
    }

    /// By the manual's rule.
    private List<String> verdicts() {
        Standing standing = new Standing(scene.leader().outputCounts(), scene.world.brokers());
        return scene.sink.records().stream()
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8)
                        + switch (standing.of(scene.sink.name(), record.offset())) {
                            case STANDS -> " stands";
                            case ABANDONED -> " is abandoned";
                            case UNCOUNTED -> " is not counted yet";
                        })
                .toList();
    }

    private void loseAllAnswersButTheLast(String... values) {
        long end = scene.sink.end();
        send(values);
        Stored.Payload last = scene.sink.records().getLast().payload();
        scene.world.brokers().goBack(scene.sink, end);
        scene.sink.produce(last);
        scene.pass(10);
    }

    private void send(String... values) {
        for (String value : values) {
            scene.send("key", value);
            scene.pass(5);
        }
    }
}
