package dev.tidewater.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.tidewater.core.base.BinSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BinSetTextTest {
    @Test
    void readsRangesWithOrWithoutSpaces() {
        assertThat(BinSet.parse("0-2,7,9-10").toArray()).containsExactly(0, 1, 2, 7, 9, 10);
        assertThat(BinSet.parse(" 4 - 5 , 1 ").toArray()).containsExactly(1, 4, 5);
        assertThat(BinSet.parse("")).isEqualTo(BinSet.EMPTY);
    }

    @ParameterizedTest
    @ValueSource(strings = {",", "1,", ",1", "-1", "1-", "3-2", "1--2", "1-2-3", "1 2", " ", "x", "262144"})
    void refusesAnythingElse(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> BinSet.parse(text));
    }
}
