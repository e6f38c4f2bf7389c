package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/// A successor may reject any input from its cut on. The leader may append a report at any time, so none may lie
/// beyond the cut.
class ReportedFrontierTest {
    private static final long TIMER_MS = 20;

    private final Silent job = new Silent();
    private final WorkerRig rig = new WorkerRig(job);

    @Test
    void aLateHandoffWaitsForTheTimersThatAReportHasPassed() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.append(10, 1);
        rig.pass(100);
        rig.append(30, 1);
        rig.append(40, 1);
        rig.pass(100);
        assertThat(rig.leader.frontiers).map(WorkerMessage.Frontier::timeMs).contains(40L);

        rig.assign(2, OTHER, TIMER_MS);
        rig.pass(4_000);
        job.isBroken = false;
        rig.pass(60_000);

        assertThat(cuts()).map(Cut::timeMs).containsExactly(40L);
    }

    private List<Cut> cuts() {
        return rig.topics.of(rig.layout.ledger(WorkerRig.LANE)).stream()
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .filter(LedgerRecord.Released.class::isInstance)
                .flatMap(record -> ((LedgerRecord.Released) record).cuts().stream())
                .toList();
    }

    /// It sends nothing, though its events could reach an exchange. The first sets a timer that cannot fire for now.
    private static final class Silent implements Job, KeyedFunction<String, String, String> {
        boolean isBroken = true;

        @Override
        public String name() {
            return "silent";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> in = flow.source("in", Codecs.strings(), Codecs.strings());
            in.process("ring", this).sink("rings", Codecs.strings());
            in.filter(_ -> false)
                    .keyBy("relay", value -> value, Codecs.strings(), Codecs.strings())
                    .sink("relayed", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            if (context.timeMs() < TIMER_MS) {
                context.setTimer(TIMER_MS, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            if (isBroken) {
                throw new OutOfMemoryError("Metaspace");
            }
        }
    }
}
