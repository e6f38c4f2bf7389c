package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.logbook.Loss;
import dev.tidewater.node.config.UserError;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptLossCommandTest {
    private static final Loss ACCEPTED = new Loss("in", 0, 7, 1, 2L, "in-0 has lost records");
    private static final Loss OPEN = new Loss("out", 0, 9, 3, null, "out-0 has lost records");

    @Test
    void onlyAnAcceptanceThatLeavesALossOpenFails() {
        assertThatThrownBy(() -> AcceptLossCommand.conclusion(List.of(ACCEPTED, OPEN), true))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("still stopped");
        assertThat(AcceptLossCommand.conclusion(List.of(ACCEPTED, OPEN), false)).endsWith("add --yes.");
        assertThat(AcceptLossCommand.conclusion(List.of(ACCEPTED), true)).startsWith("Every loss has been accepted");
    }
}
