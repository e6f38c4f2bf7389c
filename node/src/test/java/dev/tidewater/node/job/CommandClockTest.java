package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandClockTest {
    @ParameterizedTest
    @CsvSource({"60000, 60 s ahead of", "-60000, 60 s behind"})
    void clocksThatContradictEachOtherGiveNoPresent(long brokerAheadMs, String words) {
        assertThatThrownBy(new CommandClock(brokerAheadMs)::presentMs).hasMessageContaining(words);
    }
}
