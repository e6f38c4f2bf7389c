package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.node.config.UserError;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptLossCommandTest {
    private static final Loss ACCEPTED = new Loss("in", 0, 7, 1, 2L, "in-0 has lost records", null);
    private static final Loss OPEN = new Loss("out", 0, 9, 3, null, "out-0 has lost records", null);

    @Test
    void onlyAnAcceptanceThatLeavesALossOpenFails() {
        assertThatThrownBy(() -> AcceptLossCommand.conclusion(List.of(ACCEPTED, OPEN), true))
                .isInstanceOf(UserError.class)
                .hasMessageContaining("still stopped");
        assertThat(AcceptLossCommand.conclusion(List.of(ACCEPTED, OPEN), false))
                .contains("add --yes.")
                .endsWith("add --keep-state too.");
        assertThat(AcceptLossCommand.conclusion(List.of(ACCEPTED), true)).startsWith("Every loss has been accepted");
    }

    @Test
    void itListsAbandonedOutputThroughItsLastOffset() {
        Outcome.Sent sent = new Outcome.Sent(new Partition("totals", 3), new Offsets(40, 50));
        Outcome outcome = new Outcome(
                1L,
                List.of(sent),
                List.of(),
                List.of(new Partition("alerts", 1)),
                List.of(),
                List.of(new Partition("between", 2)),
                List.of(new Outcome.Unreplaced("sums", 1_000, 2_000)),
                null,
                null,
                null);

        assertThat(AcceptLossCommand.account(outcome))
                .containsPattern("totals +3 +40 +49")
                .containsPattern("The output in sums from .* until the resize's takeover")
                .contains("alerts-1 may have lost output", "between-2 was given up");
    }

    @Test
    void itGoesOnListingOutputWhoseReplacementsMayBeLost() {
        Partition totals = new Partition("totals", 3);
        Loss first = accepted(1, totals, new Offsets(40, 50), List.of());
        Loss other = accepted(2, new Partition("alerts", 1), new Offsets(0, 9), List.of());
        Loss gap = accepted(3, totals, new Offsets(60, 70), List.of(totals));
        Loss later = accepted(4, totals, new Offsets(80, 90), List.of());

        assertThat(AcceptLossCommand.unvouched(List.of(gap, gap, later))).isEmpty();
        assertThat(AcceptLossCommand.unvouched(List.of(first, other, gap, gap, later))
                        .orElseThrow())
                .containsPattern("LAST OFFSET\\s+totals +3 +40 +49\\s*$");
    }

    private static Loss accepted(long atMs, Partition sink, Offsets abandoned, List<Partition> gaps) {
        Outcome outcome = new Outcome(
                1L,
                List.of(new Outcome.Sent(sink, abandoned)),
                List.of(),
                gaps,
                List.of(),
                List.of(),
                List.of(),
                null,
                null,
                null);
        return new Loss("in", 0, 1, atMs, atMs, "lost", outcome);
    }
}
