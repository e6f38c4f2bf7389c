package dev.tidewater.core.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.bin.Output;
import org.junit.jupiter.api.Test;

class TrailingOutputTest {
    private final HeldOutput.Budget budget = new HeldOutput.Budget(1 << 20);
    private final HeldOutput held = new HeldOutput(budget);

    @Test
    void aCopyKeepsNothingUntilItPassesItsOwnersMark() {
        held.dropMarked(_ -> 2);
        add(0, 0);
        add(0, 1);
        assertThat(budget.usedBytes()).isZero();
        assertThat(held.isCompleteFrom(1)).isFalse();

        add(0, 2);
        assertThat(held.countFrom(0, 1)).containsExactly(1);
    }

    @Test
    void whatItKeepsOfAChannelHasNoGap() {
        add(0, 0);
        add(1, 0);
        held.dropMarked(channel -> channel == 0 ? 2 : 0);
        add(0, 1);
        add(0, 2);

        assertThat(held.countFrom(0, 2)).containsExactly(3, 1);
    }

    @Test
    void aCopyThatIsLoadedAgainKeepsEverything() {
        held.dropMarked(_ -> 2);
        held.reset();
        add(0, 0);

        assertThat(held.countFrom(0, 1)).containsExactly(1);
    }

    private void add(int channel, long ordinal) {
        Output output = new Output();
        output.channel = channel;
        output.ordinal = ordinal;
        output.offset = ordinal;
        held.add(output);
    }
}
