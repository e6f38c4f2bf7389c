package dev.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SchemasCommandTest {
    @Test
    void longRunsOfIdsAreShownAsRanges() {
        assertThat(SchemasCommand.listOf(List.of())).isEqualTo("none");
        assertThat(SchemasCommand.listOf(List.of(1, 2, 3, 4, 7, 900, 901, 902))).isEqualTo("1-4, 7, 900, 901, 902");
    }
}
