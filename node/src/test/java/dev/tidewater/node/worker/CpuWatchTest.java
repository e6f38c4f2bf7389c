package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuWatchTest {
    @ParameterizedTest
    @CsvSource({
        "0.5, 32, 1, true",
        "0.6, 4, 1, true",
        "0.97, 32, 1, false",
        "0, 1, 1, false",
        "0.67, 16, 16, false",
        "-1, 32, 1, false"
    })
    void threadsMayStopRestingOnlyIfACoreStaysIdle(double load, int cores, int threads, boolean may) {
        assertThat(CpuWatch.leavesCore(load, cores, threads)).isEqualTo(may);
    }
}
