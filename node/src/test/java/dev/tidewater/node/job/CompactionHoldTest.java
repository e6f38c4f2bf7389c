package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CompactionHoldTest {
    @TempDir
    Path folder;

    private Duration lag = Duration.ofMillis(50);

    @Test
    void theLagIsEndlessWhileALossIsOpenAndThenAsItWas() throws IOException {
        assertThat(heed(true, 1_000)).isEqualTo(950);
        assertThat(lag).isGreaterThan(Duration.ofDays(10_000));
        assertThat(heed(true, 9_000)).isEqualTo(950);
        assertThat(heed(false, 9_000)).isEqualTo(950);
        assertThat(lag).hasMillis(50);
        assertThat(heed(false, 9_000)).isEqualTo(8_950);
    }

    @Test
    void aJobThatComesBackEndsTheHoldOfItsSuccessor(@TempDir Path former) throws IOException {
        assertThat(heed(true, 1_000)).isEqualTo(950);
        CompactionHold.handOver(
                "out", CheckpointStore.open(folder.toString()), CheckpointStore.open(former.toString()));
        folder = former;

        assertThat(heed(false, 9_000)).isEqualTo(950);
        assertThat(lag).hasMillis(50);
    }

    @Test
    void aLagThatIsTooShortIsRaised() throws IOException {
        lag = Duration.ZERO;
        assertThat(heed(false, 1_000)).isEqualTo(1_000);
        assertThat(lag).hasMillis(10);
    }

    @Test
    void whatKafkaHasCompactedBeforeARaiseStaysCompacted() throws IOException {
        lag = Duration.ofMillis(4);
        assertThat(heed(false, 1_000)).isEqualTo(996);
        assertThat(heed(false, 1_000)).isEqualTo(996);
        assertThat(heed(true, 1_002)).isEqualTo(996);
        assertThat(heed(false, 1_003)).isEqualTo(996);
        assertThat(heed(false, 2_000)).isEqualTo(1_990);

        lag = Duration.ofMillis(500);
        assertThat(heed(false, 2_100)).as("after an operator's raise").isEqualTo(2_090);
    }

    /// As a new leader does it.
    private long heed(boolean isNeeded, long nowMs) throws IOException {
        return new CompactionHold(
                        CheckpointStore.open(folder.toString()), Duration.ofMillis(10), (_, next) -> lag = next)
                .heed("out", lag, isNeeded, nowMs);
    }
}
