package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.migration.SentOutput.Comparison;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A job of the first format has sent on three events, and has taken no checkpoint.
class TrialReplayTest {
    private static final JobSpec SPEC = new JobSpec(1, 1, 1, 1, "secret", Map.of(), Formats.FIRST);

    private record Changing(String name, UnaryOperator<KeyedStream<String, String>> change) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            change.apply(flow.source("in", Codecs.strings(), Codecs.strings())).sink("out", Codecs.strings());
        }
    }

    private final WorkerRig old = new WorkerRig(new Changing("job", all -> all), SELF, new MemoryLog.Topics(), SPEC);

    TrialReplayTest() {
        old.record(new LedgerRecord.FormatRaised(Formats.FOURTH));
        old.assign(1, SELF, 0);
        old.append(1_000, 3);
        old.work();
    }

    @Test
    void theSameCodeGivesTheSameAndAppendsNothing() {
        old.append(2_000, 5);
        int records = old.topics.of(old.layout.ledger(LANE)).size();

        assertThat(replay(all -> all)).isEqualTo(new Comparison(3, 0, 0, null));
        assertThat(old.values("out")).hasSize(3);
        assertThat(old.topics.of(old.layout.ledger(LANE))).hasSize(records);
    }

    @Test
    void anotherValueIsAChange() {
        assertThat(replay(all -> all.map(value -> value.replace("/1", "/one"))))
                .isEqualTo(new Comparison(2, 1, 0, "offset 1 of out-0"));
    }

    @Test
    void anOutputThatIsLeftOutShiftsTheRest() {
        assertThat(replay(all -> all.filter(value -> !value.endsWith("/1"))))
                .isEqualTo(new Comparison(1, 0, 2, "offset 1 of out-0"));
    }

    @ParameterizedTest
    @ValueSource(longs = {999, 1_000})
    void aBinGoesOnPastChangedValuesOnlyIfTheyAreFromBeforeTheMigration(long migratedMs) {
        WorkerRig next = new WorkerRig(
                new Changing("job", all -> all.map(value -> value + "!")),
                OTHER,
                old.topics,
                SPEC.after(Migration.NONE.at(migratedMs)));
        next.record(new LedgerRecord.Evicted(1, SELF.id(), "stopped"));
        next.assign(2, OTHER, 0);
        next.record(new LedgerRecord.Fenced(SELF.id(), List.of(0L, 3L)));
        next.append(2_000, 1);
        next.work();

        assertThat(next.values("out").stream().skip(3).toList())
                .isEqualTo(migratedMs < 1_000 ? List.of() : List.of("2000/0!"));
    }

    private Comparison replay(UnaryOperator<KeyedStream<String, String>> change) {
        Layout layout = new Layout(Flow.graphOf(new Changing("job", change), Map.of()), SPEC);
        Log log = new MemoryLog(old.topics, OTHER.id(), old.time);
        try (TrialReplay replay = new TrialReplay(
                log,
                layout,
                _ -> null,
                LANE,
                new LaneLedger(layout, LANE),
                new Logbook(List.of()),
                new WorkerRig.HeapState(),
                old.time)) {
            for (int cycle = 0; cycle < 100 && replay.result() == null; cycle++) {
                replay.doWork();
            }
            return requireNonNull(replay.result());
        }
    }
}
