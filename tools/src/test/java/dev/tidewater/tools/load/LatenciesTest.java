package dev.tidewater.tools.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatenciesTest {
    private static final long START = 1_800_000_000;

    @TempDir
    Path folder;

    private Path log(String tag, long second, long micros, int count) throws IOException {
        Path path = folder.resolve(tag + second);
        Histogram histogram = LatencyLog.newHistogram();
        histogram.recordValueWithCount(micros, count);
        try (LatencyLog log = new LatencyLog(path)) {
            log.write(tag, second, histogram);
        }
        return path;
    }

    @Test
    void machinesAddUpByPhaseAndMovedKeysStayApart() throws IOException {
        Latencies merged = Latencies.read(List.of(
                log(Cohorts.STAYED, START, 5_000, 1000),
                log(Cohorts.STAYED, START + 1, 6_000, 1000),
                log(Cohorts.MOVED, START + 1, 80_000, 5)));

        assertThat(merged.whole()).isEqualTo(new Latencies.Phase("all", START, START + 2));
        assertThat(merged.summary("scores", ReportCommand.parse("steady=0..1", START))
                        .p99Ms())
                .isCloseTo(5, withinPercentage(1));
        Latencies.Phase move = ReportCommand.parse("move=" + (START + 1) + ".." + (START + 2), START);
        assertThat(merged.summary("scores", move).count()).isEqualTo(1005);
        assertThat(merged.summary("scores", move).p99Ms()).isCloseTo(6, withinPercentage(1));
        assertThat(merged.summary(Cohorts.MOVED, move).p99Ms()).isCloseTo(80, withinPercentage(1));
        assertThatThrownBy(() -> ReportCommand.parse("move=9..3", START)).hasMessageContaining("not a phase");
    }

    @Test
    void jsonCountsEachLatencyWithinItsPhase() throws IOException {
        Latencies merged = Latencies.read(List.of(
                log("alerts", START, 100, 3), log("alerts", START + 1, 100, 4), log("alerts", START + 2, 200, 5)));

        assertThat(ReportCommand.json(merged, List.of(new Latencies.Phase("first", START, START + 2))))
                .contains("{\"phase\":\"first\",\"output\":\"alerts\",\"counts\":{\"100\":7}}")
                .contains("\"second\":" + (START + 2) + ",\"count\":5");
    }

    @Test
    void aScoreCountsAsMovedByItsGeneration() {
        Cohorts cohorts = new Cohorts(List.of(4, 9), BitSet.valueOf(new long[] {1L << 7}));

        assertThat(cohorts.of(0, header(1, 4))).isEqualTo(Cohorts.STAYED);
        assertThat(cohorts.of(0, header(1, 5))).isEqualTo(Cohorts.MOVED);
        assertThat(cohorts.of(1, header(6, 5))).isEqualTo(Cohorts.STAYED);
        assertThat(cohorts.of(1, header(7, 10))).isEqualTo(Cohorts.WATCHED);
    }

    private static Slice header(int bin, int generation) {
        ByteWriter out = new ByteWriter();
        OutputPosition.write(out, 0, bin, generation, 0, 0, 0);
        return new Slice().set(out);
    }
}
