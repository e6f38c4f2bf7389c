package dev.tidewater.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A bin that is being handed off can run past its tenure's end before it is stopped. What it produces there is the
/// successor's to send. If the old owner reported a frontier beyond it, the exchange would drop that as a repeat.
class HandoffFrontierTest {
    private static final int KEYS = 5_000;
    private static final long CLOSING_MS = 500;
    private static final long END_MS = CLOSING_MS + 1;

    private final WorkerRig rig = new WorkerRig(new Relaying());

    @BeforeEach
    void beginHandoff() {
        rig.assign(1, WorkerRig.SELF, Tenure.AT_ONCE);
        rig.append(1, KEYS);
        rig.work();
        rig.assign(2, WorkerRig.OTHER, END_MS);
        rig.work();
    }

    @Test
    void eventsThatPassACrowdOfTimersTakeNoFrontierPastTheEnd() {
        rig.append(END_MS, 1);
        rig.append(END_MS + 1, 1);
        rig.work();
        assertSentBeforeTheEnd(KEYS);
    }

    @Test
    void aStrideThroughABacklogTakesNoFrontierPastTheEnd() {
        rig.append(CLOSING_MS - 1, KEYS / 5);
        rig.append(END_MS, 1);
        rig.append(END_MS + 1, 1);
        rig.time.wallMs += 60_000;
        rig.time.nowMs += 500;
        rig.work();
        assertSentBeforeTheEnd(KEYS + KEYS / 5);
    }

    private void assertSentBeforeTheEnd(int records) {
        assertThat(rig.topics.of(rig.layout.ledger(WorkerRig.LANE)))
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .last()
                .isInstanceOfSatisfying(
                        LedgerRecord.Released.class,
                        released -> assertThat(released.cuts()).allMatch(cut -> cut.timeMs() == END_MS));
        assertThat(rig.topics.of(rig.layout.stage(1).partition(0))).hasSize(records);
        assertThat(rig.leader.frontiers).isNotEmpty().allMatch(frontier -> frontier.timeMs() <= END_MS);
    }

    /// Each event sets a timer for the closing, and goes to an exchange that no timer can reach.
    private static final class Relaying implements Job, KeyedFunction<String, String, Long> {
        @Override
        public String name() {
            return "relaying";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> in = flow.source("in", Codecs.strings(), Codecs.strings());
            in.process("ring", this).sink("rings", Codecs.longs());
            in.keyBy("relay", value -> value, Codecs.strings(), Codecs.strings())
                    .sink("relayed", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of();
        }

        @Override
        public void onEvent(String value, Context<String, Long> context) {
            if (context.timeMs() < CLOSING_MS) {
                context.setTimer(CLOSING_MS, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, Long> context) {
            context.emit(tag);
        }
    }
}
