package dev.tidewater.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ReleaseTest {
    private static final Release FIRST = new Release("a", Map.of());
    private static final Release NEWEST = new Release("b", Map.of("rate", "1"));

    @Test
    void onlyTheNewestCodeWithItsParametersChangesNothing() {
        assertThat(NEWEST.stepFor(FIRST, NEWEST, false)).isEqualTo(Release.Step.NOTHING);
        assertThat(new Release("b", Map.of()).stepFor(FIRST, NEWEST, false)).isEqualTo(Release.Step.UPGRADE);
        assertThat(FIRST.stepFor(FIRST, NEWEST, false)).isEqualTo(Release.Step.UPGRADE);
    }

    @Test
    void anEarlierTidewatersConfigurationTakesNoJobBackToItsFirstVersion() {
        assertThat(FIRST.stepFor(FIRST, NEWEST, true)).isEqualTo(Release.Step.KEEP_NEWEST);
        assertThat(new Release("c", Map.of()).stepFor(FIRST, NEWEST, true)).isEqualTo(Release.Step.UPGRADE);
    }
}
