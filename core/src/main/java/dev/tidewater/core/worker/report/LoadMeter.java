package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.Account;
import dev.tidewater.core.message.Account.Buffer;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.core.worker.output.AckBarrier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/// Measures a writer's load and latency, for the planner and the pacing of moves.
public final class LoadMeter {
    static final long REPORT_MS = 1_000;
    private static final long DETAIL_MS = 3_000;
    /// Bounds what a writer with very many bins sends, and for how long writing one report holds its thread.
    private static final int DETAILED_BINS_PER_REPORT = 2_048;
    private static final long SAMPLE_MS = 4;
    private static final int MAX_SAMPLES = 1024;
    private static final long LONGEST_LATENCY_MS = 3_600_000;

    /// Output caused by an event that the log stamped at `timeMs`, and that was applied at `appliedMs`.
    private record Sample(long timeMs, long appliedMs, AckBarrier sent) {}

    private record Progress(Cursor sampled, long position, long timeMs, long awaitedRecords) {
        Progress(Cursor cursor) {
            this(cursor, cursor.position(), cursor.timeMs(), cursor.awaitedRecords());
        }

        /// A lane that waits applies nothing until its time moves. That alone is not enough: the first frontier after a
        /// silence has a time from before it, and releases no event.
        boolean isPassedBy(Cursor cursor) {
            return cursor.order().waits()
                    ? cursor.timeMs() != timeMs && cursor.awaitedRecords() != awaitedRecords
                    : cursor.position() != position;
        }

        /// When the event that has passed it was stamped. What another cursor has last released may be long ago.
        long eventMs(Cursor cursor) {
            return cursor.order().waits() && cursor.equals(sampled) ? cursor.firstReleasedMs() : cursor.timeMs();
        }
    }

    public final UsageMeter usage;

    private final WriterContext context;
    private final LagMeter lagMeter = new LagMeter();
    private final Histogram latencyMs = new Histogram(LONGEST_LATENCY_MS, 2);
    private final Histogram applyMs = new Histogram(LONGEST_LATENCY_MS, 2);
    private final Histogram sendMs = new Histogram(LONGEST_LATENCY_MS, 2);
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final Map<LaneId, Progress> sampledThrough = new HashMap<>();
    private long sampledMs = Long.MIN_VALUE / 2;
    private long reportedMs;
    private long busyNs;

    private final BinCensus census = new BinCensus();
    private boolean isCounting;
    private long countedMs;
    private long busyNsSinceDetail;
    private double eventsPerSecond;
    private long stateBytes;
    private final ArrayDeque<BinCensus.Piece> detail = new ArrayDeque<>();
    private long detailedMs;
    private int detailedBins;

    public LoadMeter(WriterContext context) {
        this.context = context;
        this.usage = new UsageMeter(context);
        this.reportedMs = context.clock().nowMs();
        this.countedMs = reportedMs;
        this.detailedMs = reportedMs;
    }

    /// For a lane that holds no bins yet.
    public void add(LaneWorker lane) {
        sampledThrough.remove(lane.id);
        census.add(lane);
        usage.add(lane);
    }

    public void addBusy(long ns) {
        busyNs += ns;
        busyNsSinceDetail += ns;
    }

    /// Follows the latest record of each source lane until its output is acknowledged. In a lane that waits, that is
    /// the oldest of those that its latest frontier has released.
    public void sample(Collection<LaneWorker> lanes, long nowMs) {
        usage.takeAcknowledged();
        while (!samples.isEmpty() && samples.getFirst().sent().hasPassed()) {
            Sample sample = samples.removeFirst();
            long presentMs = context.presentMs();
            record(latencyMs, presentMs - sample.timeMs());
            record(applyMs, sample.appliedMs() - sample.timeMs());
            record(sendMs, presentMs - sample.appliedMs());
        }
        if (nowMs - sampledMs < SAMPLE_MS || samples.size() >= MAX_SAMPLES) {
            return;
        }
        for (LaneWorker lane : lanes) {
            Cursor slowest = lane.stage.kind() == Stage.Kind.SOURCE ? slowest(lane) : null;
            if (slowest == null) {
                sampledThrough.remove(lane.id);
                continue;
            }
            // What a lane had when this writer got it may be from before a silence.
            Progress last = sampledThrough.get(lane.id);
            if (last == null) {
                sampledThrough.put(lane.id, new Progress(slowest));
            } else if (SourceOrder.isDate(last.eventMs(slowest)) && last.isPassedBy(slowest)) {
                sampledThrough.put(lane.id, new Progress(slowest));
                samples.add(new Sample(last.eventMs(slowest), context.presentMs(), lane.outlet.promptBarrier()));
                sampledMs = nowMs;
            }
        }
    }

    private static void record(Histogram histogram, long ms) {
        histogram.recordValue(Math.clamp(ms, 0, LONGEST_LATENCY_MS));
    }

    private static long takeP99Us(Histogram histogram) {
        long us = histogram.getValueAtPercentile(99) * 1000;
        histogram.reset();
        return us;
    }

    static @Nullable Cursor slowest(LaneWorker lane) {
        Cursor slowest = null;
        for (Cursor cursor : lane.cursors.all()) {
            if (!cursor.sending().isEmpty()
                    && !cursor.isStuck()
                    && (slowest == null || cursor.position() < slowest.position())) {
                slowest = cursor;
            }
        }
        return slowest;
    }

    /// The last second's figures, once a second, and otherwise null.
    public WorkerMessage.@Nullable Load report(List<LaneWorker> lanes, long nowMs) {
        usage.look(lanes, nowMs);
        long elapsedMs = nowMs - reportedMs;
        isCounting |= elapsedMs >= REPORT_MS && (detail.isEmpty() || nowMs - countedMs >= DETAIL_MS);
        if (isCounting && census.advance()) {
            takeInCensus(nowMs);
            isCounting = false;
        }
        if (elapsedMs < REPORT_MS) {
            return null;
        }
        LagMeter.Lags lags = lagMeter.measure(lanes, context.log().withheldMs(), context.presentMs(), elapsedMs);
        Account account = context.account()
                .take(
                        takeP99Us(applyMs),
                        takeP99Us(sendMs),
                        context.state().storeTotals(),
                        context.log().takeCosts(),
                        bufferBytes());
        WorkerMessage.Load load = new WorkerMessage.Load(
                context.writer().id(),
                Math.min(1, busyNs / 1e6 / elapsedMs),
                eventsPerSecond,
                stateBytes,
                latencyMs.getValueAtPercentile(50) * 1000,
                takeP99Us(latencyMs),
                lags.ownMs(),
                lags.stagesMs(),
                context.state().diskBytes(),
                account,
                takeDetail(),
                usage.report(census.counts(), account, elapsedMs));
        busyNs = 0;
        reportedMs = nowMs;
        return load;
    }

    private Map<Buffer, Long> bufferBytes() {
        return new EnumMap<>(Map.of(
                Buffer.AGENDAS, context.agendas().usedBytes(),
                Buffer.HELD_OUTPUT, context.held().usedBytes(),
                Buffer.UNACKNOWLEDGED_OUTPUT, context.unacknowledged().usedBytes(),
                Buffer.FETCHED_INPUT, context.log().fetchedBytes(),
                Buffer.COLD_READS, context.state().coldReadBytes()));
    }

    private @Nullable List<WorkerMessage.LaneLoad> takeDetail() {
        List<WorkerMessage.LaneLoad> some = new ArrayList<>();
        for (int left = DETAILED_BINS_PER_REPORT; left > 0 && !detail.isEmpty(); ) {
            left -= detail.getFirst().bins();
            some.add(detail.removeFirst().figures().get());
        }
        return some.isEmpty() && detailedBins > 0 ? null : some;
    }

    private void takeInCensus(long nowMs) {
        float seconds = Math.max(1, nowMs - countedMs) / 1e3f;
        eventsPerSecond = census.takeSourceEvents() / (double) seconds;
        stateBytes = census.stateBytes();
        int bins = census.ownedBins();
        if (detail.isEmpty() && (bins != detailedBins || nowMs - detailedMs >= DETAIL_MS)) {
            detail.addAll(census.takeDetail(
                    Math.max(1, nowMs - detailedMs) / 1e3f, busyNsSinceDetail, DETAILED_BINS_PER_REPORT));
            busyNsSinceDetail = 0;
            detailedMs = nowMs;
            detailedBins = bins;
        }
        countedMs = nowMs;
    }
}
