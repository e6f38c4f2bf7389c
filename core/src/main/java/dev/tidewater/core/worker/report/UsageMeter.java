package dev.tidewater.core.worker.report;

import dev.tidewater.core.bin.Profiler;
import dev.tidewater.core.message.Account;
import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.StageWait;
import dev.tidewater.core.message.Usage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.core.worker.output.SinkProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Gathers a writer's samples, which say where its time goes, which keys are hot and what its inputs wait for.
public final class UsageMeter {
    /// In each report's period, of the thread's inputs and of its records for each sink.
    private static final int SAMPLES = 256;

    private static final int LEAST_LANE_SAMPLES = 8;

    private record Taken(int stage, Profiler.Sample sample) {}

    private final WriterContext context;
    private final List<LaneWorker> lanes = new ArrayList<>();
    private final Map<Integer, StageMeter> stages = new TreeMap<>();
    private final Map<String, SinkMeter> sinks = new TreeMap<>();
    private final RecentSums<Long> periodsMs = new RecentSums<>();
    private final List<SinkProbe> probes = new ArrayList<>();
    private StageWait backlogCause = StageWait.PROCESSOR;
    private boolean isLogStalled;
    private long lookedMs;

    UsageMeter(WriterContext context) {
        this.context = context;
        this.lookedMs = context.clock().nowMs();
    }

    void add(LaneWorker lane) {
        lanes.add(lane);
        // Rejects have no latency that matters.
        lane.outlet.probes().stream().skip(Stage.REJECTS + 1).forEach(probes::add);
    }

    /// Says why the thread is behind, if it is. It comes with each heartbeat.
    public void setBottleneck(Bottleneck bottleneck) {
        isLogStalled = context.log().stalledMs() > WorkerMessage.Load.LAGGING_MS;
        backlogCause = switch (bottleneck) {
            case PROCESSOR -> StageWait.PROCESSOR;
            case DISK -> StageWait.DISK;
            case NETWORK -> StageWait.INPUT;
        };
    }

    void takeAcknowledged() {
        for (int i = 0; i < probes.size(); i++) {
            for (SinkProbe.Sent sent; (sent = probes.get(i).poll()) != null; ) {
                sinks.computeIfAbsent(probes.get(i).topic, _ -> new SinkMeter())
                        .onAcknowledged(sent, context.presentMs());
            }
        }
    }

    /// Takes what each lane waits for now to have held since the last look.
    void look(List<LaneWorker> active, long nowMs) {
        long presentMs = context.presentMs();
        for (LaneWorker lane : active) {
            Cursor cursor = LoadMeter.slowest(lane);
            if (cursor != null) {
                stage(lane.id.stage())
                        .onLook(
                                lane.id,
                                nowMs - lookedMs,
                                waitOf(lane, cursor, presentMs),
                                presentMs - cursor.frontierMs());
            }
        }
        lookedMs = nowMs;
    }

    private @Nullable StageWait waitOf(LaneWorker lane, Cursor cursor, long presentMs) {
        if (context.state().isFull()) {
            return StageWait.MEMORY;
        }
        if (lane.outlet.isLogCongested()) {
            return StageWait.OUTPUT;
        }
        if (lane.stage.kind() == Stage.Kind.BRIDGE) {
            return lane.bridgeLagMs() > WorkerMessage.Load.LAGGING_MS ? backlogCause : null;
        }
        if (cursor.isBehind() || !cursor.isSettled()) {
            return backlogCause;
        }
        if (cursor.nextDueMs() > presentMs) {
            return null;
        }
        if (cursor.behindMs() > WorkerMessage.Load.LAGGING_MS) {
            return backlogCause;
        }
        // A reader that Kafka does not answer takes itself to be at the end.
        if (isLogStalled) {
            return StageWait.INPUT;
        }
        if (lane.stage.kind() == Stage.Kind.EXCHANGE) {
            return StageWait.EARLIER_STAGE;
        }
        if (context.layout().hasSourceTime(lane.stage)) {
            return StageWait.BRIDGE;
        }
        return cursor.order().waits() ? StageWait.OTHER_LANES : StageWait.INPUT;
    }

    private StageMeter stage(int index) {
        return stages.computeIfAbsent(index, _ -> new StageMeter());
    }

    Usage report(List<Usage.LaneCounts> counts, Account account, long elapsedMs) {
        int quota = Math.max(LEAST_LANE_SAMPLES, SAMPLES / Math.max(1, counts.size()));
        takeSamples(quota, account);
        probes.forEach(probe -> probe.sampling.beginPeriod(quota));
        periodsMs.add(lookedMs, elapsedMs);
        periodsMs.endPeriod();
        double seconds = periodsMs.total() / 1e3;
        stages.values().removeIf(stage -> !stage.endPeriod());
        Map<String, Usage.SinkUsage> bySink = new TreeMap<>();
        sinks.forEach((topic, sink) -> bySink.put(topic, sink.report(seconds)));
        return new Usage(
                counts,
                stages.entrySet().stream()
                        .map(stage -> stage.getValue().report(stage.getKey(), seconds))
                        .toList(),
                bySink);
    }

    /// The samples share out the time that the thread is known to have spent on inputs. So one that the system has
    /// interrupted cannot claim more than that.
    private void takeSamples(int quota, Account account) {
        List<Taken> own = new ArrayList<>();
        for (LaneWorker lane : lanes) {
            int wanted = lane.cursors.sendingCount() == 0 ? LEAST_LANE_SAMPLES : quota;
            for (Profiler.Sample sample : lane.runner.profiler().take(context.clock(), wanted)) {
                Holding holding = lane.holding(lane.stage.binOf(sample.keyHash()));
                if (holding != null && holding.isSending()) {
                    own.add(new Taken(lane.id.stage(), sample));
                }
            }
        }
        long spentUs = Stream.of(Account.Activity.EVENTS, Account.Activity.TIMERS, Account.Activity.LATER_STAGES)
                .mapToLong(activity -> account.spentUs().getOrDefault(activity, 0L))
                .sum();
        long sampledNs = own.stream()
                .mapToLong(taken -> StageMeter.weightedNs(taken.sample()))
                .sum();
        own.forEach(taken -> stage(taken.stage()).add(taken.sample(), 1e3 * spentUs / Math.max(1, sampledNs)));
    }
}
