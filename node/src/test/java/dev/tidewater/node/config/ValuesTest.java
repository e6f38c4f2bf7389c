package dev.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.core.base.BinSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ValuesTest {
    @Test
    void binsMayHaveSpacesAfterTheirCommas() {
        assertThat(Values.bins("0-2, 7")).isEqualTo(BinSet.of(0, 1, 2, 7));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1,", "1-", "1-2-3", "1 2", "99999999999"})
    void malformedBinsAreAnsweredWithAnExample(String text) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> Values.bins(text))
                .withMessage("expected bins such as 0-63,70, not '%s'", text);
    }
}
