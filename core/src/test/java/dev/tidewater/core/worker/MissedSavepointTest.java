package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import org.junit.jupiter.api.Test;

class MissedSavepointTest {
    private record Rekeying(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("all", _ -> "all", Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aSuccessorAsksForALaterTimeIfOnlyAnExchangeShowsThatAFinalOneWasPassed() {
        WorkerRig owner = new WorkerRig(new Rekeying("job"));
        owner.assign(1, SELF, Tenure.AT_ONCE);
        owner.append(1, 1);
        owner.append(11, 1);
        owner.work();

        WorkerRig successor = new WorkerRig(new Rekeying("job"), OTHER, owner.topics);
        successor.record(new LedgerRecord.SaveOrdered(1, new SaveOrder(1, 5, "place", true)));
        successor.assign(2, OTHER, Tenure.AT_ONCE);
        successor.record(new LedgerRecord.Evicted(1, SELF.id(), "silent"));
        successor.record(new LedgerRecord.Fenced(SELF.id(), List.of(0L)));
        successor.pass(1_000);

        assertThat(owner.topics.of(owner.layout.ledger(new LaneId(0, 0))))
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .anyMatch(record -> record instanceof LedgerRecord.Unsaved unsaved && unsaved.mayRetry());
    }
}
