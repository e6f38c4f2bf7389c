package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ResizingTest {
    /// They have one lane that becomes several, a source that declares Java's partitioner, whole records, a restore
    /// between two resizes, and stages that an upgrade has added.
    @ParameterizedTest
    @ValueSource(longs = {46, 996, 546, 846})
    void theLayoutsTogetherSendWhatASingleRunWouldAndKeysKeepTheirPartitions(long seed) {
        assertThat(Restoring.resizesFor(seed)).isTrue();
        assertThatCode(() -> new Restoring(seed, null).run()).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aJobWithNoInputTakesOver(long seed) {
        try (ResizeLossScene scene = new ResizeLossScene(seed, 5_000)) {
            scene.stopProducers();
            scene.passMs(20_000);
            scene.resize(2);
            scene.resize(1);

            assertThat(scene.job().world().layout().spec().incarnation()).isEqualTo(3);
        }
    }
}
