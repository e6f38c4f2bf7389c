package dev.tidewater.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class CodebookTest {
    /// The golden data never gets far from all 64 prototypes at once.
    @Test
    void scoresAreExactAtAnyDistance() {
        for (int signal = 0; signal <= Codebook.MAX_SIGNAL; signal++) {
            Codebook allZero = Codebook.CODEC.decode(new byte[1040], 0, 1040);
            int[] signals = new int[Codebook.SIGNALS];
            Arrays.fill(signals, signal);
            int rest = signal - signal / 2;
            assertThat(allZero.learn(signals).score()).isEqualTo(8 * signal * signal);
            assertThat(allZero.learn(signals).score()).isEqualTo(8 * rest * rest);
        }
    }
}
