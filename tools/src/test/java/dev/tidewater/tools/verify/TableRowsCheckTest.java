package dev.tidewater.tools.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.table.TableProgress;
import dev.tidewater.core.table.TableState;
import dev.tidewater.core.table.TableUpdate;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRowsCheckTest {
    private static final byte[] KEY = "usd".getBytes(UTF_8);

    private record Joining(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var text = Codecs.strings();
            flow.source("in", text, text, Partitioning.JAVA)
                    .join("join", flow.sharedTable("rates", text, text), (key, _) -> key, (_, row) -> row)
                    .sink("out", text);
        }
    }

    private final BridgedRun run = new BridgedRun(
            new Layout(Flow.graphOf(new Joining("job"), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of())));

    @TempDir
    Path scratch;

    TableRowsCheckTest() {
        write(1, 1_000, "old");
        write(0, 2_000, "new");
    }

    @Test
    void rightVersionsPass() throws InterruptedException {
        settle(0, 15_000, "new", 1);
        write(0, 10_000, "newest");
        settle(15_000, 16_000, "newest", 2);

        Verdict verdict = run.check(scratch);
        assertThat(verdict.findings()).isEmpty();
        assertThat(verdict.unjudged()).isEmpty();
    }

    @Test
    void aReplacedRowIsAFinding() throws InterruptedException {
        settle(0, 15_000, "old", 1);

        assertThat(run.check(scratch).findings()).singleElement().asString().contains("1 rows differ");
    }

    @ParameterizedTest
    @CsvSource({"new, 0", "prompt, 0", "old, 1"})
    void onlyARecordOfItsTopicMayOvertakeAChange(String row, int findings) throws InterruptedException {
        settle(0, 15_000, "new", 1);
        write(0, 60_000, "from a fast clock");
        write(0, 10_000, "prompt");
        settle(15_000, 16_000, row, new TableProgress.Place(1, null, 3));

        assertThat(run.check(scratch).findings()).hasSize(findings);
    }

    @Test
    void aLateChangeAndRowsWhoseRecordsAreGoneAreNotJudged() throws InterruptedException {
        settle(0, 18_000, "new", 1);
        write(0, 10_000, "newest");
        settle(18_000, 19_000, "newest", 2);
        assertThat(run.check(scratch).report()).contains("Not judged: 1 changes", "PASSED");

        run.logs.starts.put(new Partition("rates", 0), 1L);
        assertThat(run.check(scratch).report()).contains("Not judged: the rows of shared table 'rates'", "PASSED");
    }

    private void write(int partition, long stampMs, String value) {
        run.logs
                .appender(new Partition("rates", partition), stampMs)
                .append(Slice.of(KEY), Slice.of(value.getBytes(UTF_8)));
    }

    private void settle(long fromMs, long untilMs, String value, long readOfFirst) {
        settle(fromMs, untilMs, value, new TableProgress.Place(readOfFirst, null));
    }

    private void settle(long fromMs, long untilMs, String value, TableProgress.Place first) {
        Rows rows = Rows.NONE.with(List.of(new Row(KEY, value.getBytes(UTF_8))));
        var places = List.of(first, new TableProgress.Place(1, null));
        TableState state =
                new TableState(untilMs, Map.of("rates", rows), Map.of("rates", new TableProgress(places, null)));
        Appender log = run.logs.appender(run.layout.tableLog(), 0);
        TableUpdate.whole(TableUpdate.Made.TIMELESS, fromMs, state)
                .recordsAt(log.appended())
                .forEach(record -> log.append(new Slice(), Slice.of(record)));
    }
}
