package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MigratedFallbackTest {
    private static final class Copy implements Job {
        @Override
        public String name() {
            return "copy";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1", "true, 0"})
    void aDamagedBinGoesBackToTheStartOnlyWithTheSameCodecs(boolean isMigrated, int outputs) {
        JobSpec spec = new JobSpec(1, 1, 1, 1, "secret", Map.of(), Formats.FIRST);
        WorkerRig rig = new WorkerRig(
                new Copy(), SELF, new MemoryLog.Topics(), isMigrated ? spec.after(Migration.NONE.at(15)) : spec);
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.append(10, 1);
        rig.append(20, 1);
        rig.record(new LedgerRecord.Published(
                new Checkpoint(new CheckpointId(OTHER.id(), 1), 1, 10, List.of(0L, 0L), List.of()),
                List.of(new LedgerRecord.Part(BIN, 1, CheckpointId.ORIGIN))));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Released(1, BIN, 0, List.of(new Cut(11, List.of(0L, 1L, 0L), List.of(0, 0, 0)))));

        for (int attempt = 0; attempt < 4; attempt++) {
            rig.pass(2_000);
            rig.state.restoring.completeExceptionally(new DamagedCheckpointException("its manifest is gone", null));
        }

        assertThat(rig.values("out")).hasSize(outputs);
    }
}
