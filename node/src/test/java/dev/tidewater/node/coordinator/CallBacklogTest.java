package dev.tidewater.node.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.calls.CallProgress;
import dev.tidewater.core.calls.CallProgress.Health;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.internal.graph.CallNames;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallBacklogTest {
    private static final Health WELL = new Health(3, 0, 0, 0, 0, "");

    private static CallBacklog with(Health health) {
        return CallBacklog.of(
                new CallSite(new CallNames("job", "geocode"), 2),
                List.of(new CallProgress(0, 1L, 10, List.of(), WELL), new CallProgress(0, 2L, 20, List.of(), health)),
                List.of(11L, 25L),
                new Stalls());
    }

    @Test
    void aFewFailuresAreNoProblem() {
        CallBacklog backlog = with(new Health(4, 0, 900, 4, 60_000, "bad value"));
        assertThat(backlog.problems()).isEmpty();
        assertThat(backlog.records()).isEqualTo(6);
        assertThat(backlog.inFlight()).isEqualTo(7);
    }

    @Test
    void aDeadServiceIsNamedInOneLine() {
        assertThat(with(new Health(100, 0, 12_000, 500, 30_000, "refused\n\u001b[2J"))
                        .problems())
                .containsExactly(
                        "the service of the call geocode has failed 500 attempts in a row, over 30 s; the last: refused??[2J",
                        "requests of the call geocode have waited 12 s for their turn: 103 are in flight; if the service can take more, raise inFlight");
    }

    @Test
    void aClientThatIgnoresInterruptsIsNamed() {
        assertThat(with(new Health(0, 100, 12_000, 0, 0, "")).problems())
                .singleElement()
                .asString()
                .endsWith("100 attempts have timed out and keep their places, since the client ignores interrupts");
    }
}
