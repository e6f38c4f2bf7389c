package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.view.RejectedView;
import java.util.List;
import org.junit.jupiter.api.Test;

class RejectedTextTest {
    @Test
    void itNamesTheKeyOffsetAndStackAndGivesAStackOnce() {
        List<String> stack = List.of("Job.halve(Job.java:10)");
        RejectedView rejected = new RejectedView(
                7,
                List.of(
                        new RejectedView.Input("bo", "offset 9 of in-1", 0, "java.lang.Error: no", stack),
                        new RejectedView.Input("ana", "offset 2 of in-0", 0, "java.lang.Error: no", stack)));
        assertThat(RejectedText.lines(rejected))
                .containsExactly(
                        "Inputs rejected for breaking the job's code: 7. The latest:",
                        "  Key bo, offset 9 of in-1, at 1970-01-01T00:00:00Z: java.lang.Error: no",
                        "      at Job.halve(Job.java:10)",
                        "  Key ana, offset 2 of in-0, at 1970-01-01T00:00:00Z: java.lang.Error: no");
    }

    @Test
    void itSaysNothingIfThereAreNoneOrTheLeaderCannotTell() {
        assertThat(RejectedText.lines(RejectedView.NONE)).isEmpty();
        assertThat(RejectedText.lines(null)).isEmpty();
    }
}
