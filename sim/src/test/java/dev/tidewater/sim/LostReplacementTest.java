package dev.tidewater.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A sink keeps an abandoned answer, and loses the one that replaced it. That is either made again, or the abandoned
/// one is named, and does not stand.
@Tag("slow")
@ParameterizedClass
@EnumSource
class LostReplacementTest {
    enum Accident {
        END_GOES_BACK,
        END_GOES_BACK_UNSEEN,
        HOLE_UNSEEN
    }

    private final Scene scene = new Scene(Setup.standard(1, 1).withStandbys(0).withInputRetention(80_000));

    @Parameter
    Accident accident = Accident.END_GOES_BACK;

    private long abandoned;
    private long replacement;

    @BeforeEach
    void replaceAnAnswer() {
        Janitor.employ(scene.cluster, _ -> {}, 0);
        scene.pass(15);
        send("key", "a");
        long end = scene.source.end();
        abandoned = send("key", "lost");
        scene.world.brokers().goBack(scene.source, end);
        scene.pass(10);
        scene.acceptLosses();
        replacement = send("key", "b");
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    @Test
    void itIsMadeAgainWhileAnEarlierPointIsKept() {
        loseItAfter(0, Recovery.GO_BACK);

        assertThat(standing()).containsExactly("a 1", "b 2");
        assertThat(unvouched()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 50, 70, 90})
    void aroundThatPointsExpiryItIsMadeAgainOrNamed(int seconds) {
        loseItAfter(seconds, Recovery.GO_BACK);

        assertThat(standing())
                .satisfiesAnyOf(
                        answers -> assertThat(answers).isEqualTo(List.of("a 1", "b 2")), _ -> demandThatItIsNamed());
    }

    @Test
    void itIsNamedOnceNoEarlierPointIsLeft() {
        loseItAfter(200, Recovery.GO_BACK);

        demandThatItIsNamed();
    }

    @Test
    void soIsItIfStateIsKept() {
        loseItAfter(200, new Recovery.KeepState(Map.of()));

        demandThatItIsNamed();
    }

    @Test
    void andIfACheckpointThatKeepsLostInputCoversIt() {
        long end = scene.source.end();
        send("other", "more");
        scene.pass(25);
        scene.world.brokers().goBack(scene.source, end);
        loseItAfter(0, new Recovery.KeepState(Map.of("in-0", end)));

        demandThatItIsNamed();
    }

    private void demandThatItIsNamed() {
        assertThat(standing()).containsExactly("a 1");
        assertThat(unvouched())
                .singleElement()
                .matches(sent ->
                        sent.sink().equals(scene.sink.name()) && sent.offsets().contains(abandoned));
    }

    private void loseItAfter(int seconds, Recovery recovery) {
        for (int passed = 0; passed < seconds; passed += 5) {
            send("other", "more");
        }
        List<? extends Node> absent = accident == Accident.END_GOES_BACK ? List.of() : scene.cluster.nodes();
        absent.forEach(Node::kill);
        if (accident == Accident.HOLE_UNSEEN) {
            scene.sink.loseBetween(replacement, scene.sink.end());
        } else {
            scene.world.brokers().goBack(scene.sink, replacement);
        }
        absent.forEach(Node::start);
        scene.pass(20);
        assertThat(scene.problems()).anyMatch(problem -> problem.startsWith("out-0 has lost records"));
        scene.acceptLosses(recovery);
    }

    private List<Outcome.Sent> unvouched() {
        return Outcome.unvouched(new Logbook(scene.world.logbook().entries())
                .accepted().stream().map(each -> requireNonNull(each.outcome())).toList());
    }

    /// The first key's answers that stand by the manual's rule.
    private List<String> standing() {
        return scene.standing().stream()
                .filter(answer -> !answer.startsWith("more"))
                .toList();
    }

    /// Returns the offset of its answer.
    private long send(String key, String value) {
        scene.send(key, value);
        scene.pass(5);
        return scene.sink.records().getLast().offset();
    }
}
