package dev.tidewater.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SizesTest {
    private final Sizes present = new Sizes(4, 8, 2, 6);

    @Test
    void whatIsNotGivenStaysUnlessEveryLaneNeedsABin() {
        assertThat(new Sizes(0, 100, 0, 0).orThoseOf(present)).isEqualTo(new Sizes(4, 100, 2, 6));
        assertThat(new Sizes(16, 0, 8, 0).orThoseOf(present)).isEqualTo(new Sizes(16, 16, 8, 8));
    }

    @Test
    void lanesGrowOnlyByWholeMultiples() {
        assertThat(new Sizes(12, 12, 2, 2).whyNotAfter(present)).isEmpty();
        assertThat(new Sizes(6, 12, 2, 6).whyNotAfter(present).orElseThrow()).contains("4 lanes", "such as 8");
        assertThat(new Sizes(2, 12, 2, 6).whyNotAfter(present).orElseThrow()).contains("multiple");
        assertThat(new Sizes(4, 12, 3, 6).whyNotAfter(present).orElseThrow()).contains("2 exchange lanes");
        assertThat(new Sizes(8, 7, 2, 6).whyNotAfter(present).orElseThrow()).contains("at least as many bins");
    }

    @Test
    void aResizeKeepsTheLimitOnLanes() {
        assertThat(new Sizes(4096, 4096, 2, 6).whyNotAfter(present)).isEmpty();
        assertThat(new Sizes(8192, 8192, 2, 6).whyNotAfter(present)).contains("a job can have at most 4096 lanes");
    }
}
