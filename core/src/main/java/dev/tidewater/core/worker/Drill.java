package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.ledger.Transfer;
import dev.tidewater.core.log.HeapLog;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.holding.Agreement;
import dev.tidewater.core.worker.holding.Holding;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/// Has two writers stand by for the bins of a small job, move them and take them over, on a log in memory.
///
/// The JVM loads and links code when it first runs. In a handoff that would take tens of milliseconds, while the bins'
/// output waits. The drill has so few events that the compiler learns nothing from its job or its log. See
/// `journal/first-moves.md`.
public final class Drill implements Clock {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final BinSet BINS = BinSet.of(0, 1);
    private static final long TERM = 1;
    private static final long STEP_MS = 250;
    private static final int MOST_STEPS = 100;

    /// Answers each event with its key's previous one.
    private record Previous() implements Job, KeyedFunction<String, String, String> {
        private static final ValueState<String> LAST = new ValueState<>("last", Codecs.strings());

        @Override
        public String name() {
            return "drill";
        }

        @Override
        public void define(Flow flow, Params params) {
            KeyedStream<String, String> answers = flow.source(
                            "in", Codecs.strings(), Codecs.strings(), Partitioning.JAVA)
                    .process("previous", this);
            answers.sink("out", Codecs.strings());
            answers.keyBy("again", answer -> answer, Codecs.strings(), Codecs.strings())
                    .sink("later", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(LAST);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            context.emit(requireNonNullElse(context.get(LAST), value));
            context.put(LAST, value);
        }
    }

    private final Layout layout =
            new Layout(Flow.graphOf(new Previous(), Map.of()), new JobSpec(1, BINS.size(), 1, 1, "drill", Map.of()));
    private final Log log = new HeapLog(this::wallMs, (_, _) -> true);
    private final Runnable background;
    private long nowMs = TimeUnit.DAYS.toMillis(1);
    private int generation;
    private boolean isOnCourse = true;

    /// @param background does the work that the writers' states have left for other threads
    public Drill(Runnable background) {
        this.background = background;
    }

    /// Returns whether all went as planned, which takes a disk that works.
    ///
    /// The states are of the writers 1 and 2. They have an empty store, and this as their clock.
    public boolean run(StateBackend first, StateBackend second) {
        record(new LedgerRecord.Term(TERM));
        record(new LedgerRecord.FormatRaised(Formats.NEWEST));
        try (LoneWorker one = start(1, first);
                LoneWorker other = start(2, second)) {
            assign(BINS, one);
            workUntil(one, holding -> holding.checkpointOffset() > 0);
            record(new LedgerRecord.Follow(TERM, BINS, other.writer));
            standBy(other, one);
            BINS.stream().forEach(bin -> move(bin, one, other));
            standBy(one, other);
            takeOver(other, one);
        }
        return isOnCourse;
    }

    private LoneWorker start(long id, StateBackend state) {
        Writer writer = new Writer(id, "drill-" + id, 0);
        LoneWorker party = new LoneWorker(writer, layout, _ -> null, LANE, log, state, this, new Logbook(List.of()));
        party.await(BinSet.EMPTY);
        return party;
    }

    private void standBy(LoneWorker standby, LoneWorker owner) {
        standby.await(BinSet.EMPTY);
        workUntil(standby, holding -> holding.agreement() == Agreement.AGREES, owner);
    }

    /// The bin leaves the others' cursor, and joins another, on both sides.
    private void move(int bin, LoneWorker from, LoneWorker to) {
        to.await(BinSet.of(bin));
        workUntil(to, holding -> holding.copy() != null && holding.copy().cursor.timeMs() == nowMs, from);
        assign(BinSet.of(bin), to);
        workUntil(to, holding -> holding.number != bin || holding.isSending(), from);
        long startMs = nowMs;
        workUntil(to, holding -> holding.frontierMs() > startMs + 4 * STEP_MS, from);
    }

    private void takeOver(LoneWorker from, LoneWorker to) {
        record(new LedgerRecord.Evicted(TERM, from.writer.id(), "drill"));
        assign(BINS, to);
        List<Long> ends = log.endOffsets(layout.stage(0).sinks(0)).join();
        record(new LedgerRecord.Fenced(from.writer.id(), ends, null, true));
        workUntil(to, Holding::isSending);
        record(new LedgerRecord.Fenced(from.writer.id(), ends));
        // This log acknowledges at once, so no release has needed one.
        record(new LedgerRecord.Delivered(generation, BinSet.EMPTY, List.of()));
        workUntil(to, holding -> requireNonNull(holding.ownership()).isCompared());
    }

    private void assign(BinSet bins, LoneWorker to) {
        Tenure tenure = new Tenure(++generation, to.writer, Tenure.AT_ONCE);
        record(new LedgerRecord.Assign(TERM, bins, tenure, new Transfer.Cause(1, generation, nowMs)));
    }

    private void record(LedgerRecord record) {
        LedgerCodec.append(log.appender(layout.ledger(LANE)), record);
    }

    private void workUntil(LoneWorker party, Predicate<Holding> isDone, LoneWorker... others) {
        for (int step = 0; isOnCourse && party.worker.holdings().filter(isDone).count() < BINS.size(); step++) {
            isOnCourse = step < MOST_STEPS;
            nowMs += STEP_MS;
            Slice event = Slice.of(Long.toString(nowMs % 7).getBytes(UTF_8));
            log.appender(layout.stage(0).partition(0)).append(event, event);
            work(party);
            List.of(others).forEach(this::work);
        }
    }

    private void work(LoneWorker party) {
        for (int cycle = 0; cycle < MOST_STEPS; cycle++) {
            background.run();
            if (!party.worker.doWork()) {
                return;
            }
        }
    }

    @Override
    public long nowNs() {
        return TimeUnit.MILLISECONDS.toNanos(nowMs);
    }

    @Override
    public long wallMs() {
        return nowMs;
    }
}
