package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.core.bin.MapCells;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// A bin that is being handed off can run past its tenure's end before it is stopped. What it produces there is the
/// successor's to send. If the old owner reported a frontier beyond it, the exchange would drop that as a repeat.
class HandoffFrontierTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final BinSet BIN = BinSet.of(0);
    private static final int KEYS = 5_000;
    private static final long CLOSING_MS = 500;
    private static final long END_MS = CLOSING_MS + 1;

    private final Layout layout =
            new Layout(Flow.graphOf(new Relaying(), Map.of()), new JobSpec(1, 1, 1, 1, "secret", Map.of()));
    private final Time time = new Time();
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, 1, time);
    private final Leader leader = new Leader();
    private final Writer owner = new Writer(1, "owner", 0);
    private final Worker worker =
            new Worker(owner, layout, _ -> null, WorkerSettings.DEFAULT, log, new HeapState(), leader, time);

    @BeforeEach
    void beginHandoff() {
        Appender ledger = log.appender(layout.ledger(LANE));
        LedgerCodec.append(ledger, new LedgerRecord.Term(1));
        LedgerCodec.append(ledger, new LedgerRecord.Assign(1, BIN, new Tenure(1, owner, Tenure.AT_ONCE)));
        leader.messages.add(new CoordinatorMessage.Directions(1, List.of(LANE), false, 0, 0));
        append(1, KEYS);
        work();
        LedgerCodec.append(ledger, new LedgerRecord.Assign(1, BIN, new Tenure(2, new Writer(2, "next", 0), END_MS)));
        work();
    }

    @Test
    void eventsThatPassACrowdOfTimersTakeNoFrontierPastTheEnd() {
        append(END_MS, 1);
        append(END_MS + 1, 1);
        work();
        assertSentBeforeTheEnd(KEYS);
    }

    @Test
    void aStrideThroughABacklogTakesNoFrontierPastTheEnd() {
        append(CLOSING_MS - 1, KEYS / 5);
        append(END_MS, 1);
        append(END_MS + 1, 1);
        time.wallMs += 60_000;
        time.nowMs += 500;
        work();
        assertSentBeforeTheEnd(KEYS + KEYS / 5);
    }

    private void assertSentBeforeTheEnd(int records) {
        assertThat(topics.of(layout.ledger(LANE)))
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .last()
                .isInstanceOfSatisfying(
                        LedgerRecord.Released.class,
                        released -> assertThat(released.cuts()).allMatch(cut -> cut.timeMs() == END_MS));
        assertThat(topics.of(layout.stage(1).partition(0))).hasSize(records);
        assertThat(leader.frontiers).isNotEmpty().allMatch(frontier -> frontier.timeMs() <= END_MS);
    }

    private void append(long timeMs, int keys) {
        time.wallMs = timeMs;
        for (int key = 0; key < keys; key++) {
            Slice name = Slice.of((timeMs + "/" + key).getBytes(UTF_8));
            log.appender(layout.stage(0).partition(0)).append(name, name);
        }
    }

    private void work() {
        for (int cycle = 0; cycle < 100; cycle++) {
            worker.doWork();
        }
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

    private static final class Time implements Clock {
        long nowMs;
        long wallMs;

        @Override
        public long nowNs() {
            return nowMs * 1_000_000;
        }

        @Override
        public long wallMs() {
            return wallMs;
        }
    }

    private static final class Leader implements Link {
        final Queue<CoordinatorMessage> messages = new ArrayDeque<>();
        final List<WorkerMessage.Frontier> frontiers = new ArrayList<>();

        @Override
        public void sendToAll(WorkerMessage message) {}

        @Override
        public void sendToLeader(WorkerMessage message) {
            if (message instanceof WorkerMessage.Frontiers report) {
                frontiers.addAll(report.frontiers());
            }
        }

        @Override
        public @Nullable CoordinatorMessage poll() {
            return messages.poll();
        }
    }

    /// It has no store, so its checkpoints never complete.
    private static final class HeapState implements StateBackend {
        @Override
        public BinState empty(LaneId lane, int bin) {
            return new MapCells();
        }

        @Override
        public CompletableFuture<List<Restored>> restore(LaneId lane, CheckpointId from, BinSet bins, Urgency urgency) {
            return new CompletableFuture<>();
        }

        @Override
        public void hurry(BinState state) {}

        @Override
        public CompletableFuture<Void> checkpoint(LaneId lane, CheckpointId id, List<Capture> bins) {
            return new CompletableFuture<>();
        }

        @Override
        public void setCopyRate(long bytesPerSecond) {}

        @Override
        public boolean doWork() {
            return false;
        }

        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public @Nullable String trouble() {
            return null;
        }
    }
}
