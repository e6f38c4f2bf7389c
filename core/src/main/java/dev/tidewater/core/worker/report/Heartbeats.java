package dev.tidewater.core.worker.report;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.SilentBrokers;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.HiddenFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Tells the coordinators that a writer is alive, how far it has followed, and what troubles it. A heartbeat goes out
/// at each interval, and at once when the bins that it is ready to take have changed.
public final class Heartbeats {
    /// A broker's answer to an older request does not show that it can still be reached.
    private static final long LATELY_MS = 3_000;
    /// So much of a duty cycle may count as a wait for the log.
    private static final long COUNTED_CYCLE_MS = 50;
    /// A coordinator that has not repeated its notice for so long has Kafka again, or is gone.
    private static final long CUT_OFF_MS = 1_000;

    /// Producers that work commit sooner.
    private static final long LONG_TRANSACTION_MS = 30_000;

    private final WriterContext context;
    private final Link link;
    private final LossWitness witness;
    private final boolean isFirst;
    private final Site site;
    /// When each coordinator last said that it was cut off.
    private final Map<String, Long> cutOffMs = new TreeMap<>();

    private List<BinSet> announcedReady = List.of();
    private @Nullable HiddenFields hidden;
    private boolean isFollowing;
    private long sentMs = Long.MIN_VALUE / 2;
    private long leaderThrottledMs;
    private long throttleHeardMs;
    private long stalledMs;
    /// By how much duty cycles have run over since the last heartbeat.
    private long overrunMs;
    private volatile boolean isLeaving;

    public Heartbeats(WriterContext context, Link link, LossWitness witness, Site site, boolean isFirst) {
        this.site = site;
        this.witness = witness;
        this.context = context;
        this.link = link;
        this.isFirst = isFirst;
    }

    public long dueMs() {
        return sentMs + context.settings().heartbeatMs();
    }

    /// To be called at the end of a duty cycle, which began at `nowMs`.
    public void maybeSend(List<LaneWorker> lanes, long nowMs) {
        List<WorkerMessage.Followed> followed = lanes.stream()
                .map(LaneWorker::followed)
                .filter(Objects::nonNull)
                .toList();
        List<BinSet> ready =
                followed.stream().map(WorkerMessage.Followed::ready).toList();
        isFollowing = !followed.isEmpty();
        if (nowMs >= dueMs() || !ready.equals(announcedReady)) {
            noteStall(nowMs - sentMs);
            sentMs = nowMs;
            announcedReady = ready;
            link.sendToAll(new WorkerMessage.Heartbeat(
                    context.writer(),
                    Formats.NEWEST,
                    link.coordinatorsFormat(),
                    isFirst,
                    isLeaving,
                    stalledMs,
                    context.log().throttledMs(),
                    stalledMs > 0 && context.log().hasHeardAllBrokers(Math.min(stalledMs, LATELY_MS)),
                    stalledMs > 0 && context.log().isQueuingForBroker(),
                    new SilentBrokers(
                            context.log().silentBrokers(), context.log().silentFollowers()),
                    followed,
                    problems(lanes),
                    context.state().suspects(),
                    site,
                    link.unreached(),
                    link.unreachedNames(),
                    cutOff(nowMs),
                    nowMs - throttleHeardMs > CUT_OFF_MS ? 0 : leaderThrottledMs,
                    context.layout().revision()));
        }
        overrunMs += Math.max(0, context.clock().nowMs() - nowMs - COUNTED_CYCLE_MS);
    }

    public void passOn(CoordinatorMessage.CutOff notice, long nowMs) {
        cutOffMs.put(notice.coordinator(), nowMs);
    }

    public void passOn(CoordinatorMessage.Throttled notice, long nowMs) {
        leaderThrottledMs = notice.throttledMs();
        throttleHeardMs = nowMs;
    }

    private List<String> cutOff(long nowMs) {
        cutOffMs.values().removeIf(heardMs -> nowMs - heardMs > CUT_OFF_MS);
        return List.copyOf(cutOffMs.keySet());
    }

    /// A thread that is held up reads no answers, so the time by which a heartbeat is late is not blamed on the log.
    /// Nor are long duty cycles: a request over a new connection needs half a dozen, however quick the broker is.
    private void noteStall(long elapsedMs) {
        long listenedMs =
                Math.clamp(elapsedMs - overrunMs, 0, context.settings().heartbeatMs() * 3 / 2);
        overrunMs = 0;
        stalledMs = Math.min(context.log().stalledMs(), stalledMs + listenedMs);
    }

    private List<WorkerMessage.Problem> problems(List<LaneWorker> lanes) {
        List<WorkerMessage.Problem> problems =
                new ArrayList<>(witness.problems(lanes.stream().flatMap(LaneWorker::expired)));
        String trouble = context.state().trouble();
        if (trouble != null) {
            problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, trouble));
        }
        String unconnected = context.log().connectionFailure();
        if (unconnected != null && stalledMs > context.settings().heartbeatMs()) {
            problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, unconnected));
        }
        for (String address : context.log().silentFollowers()) {
            String text = "it waits for the broker at " + address + ", which does not answer it";
            problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, text));
        }
        for (DeadReplica dead : context.log().awaitedDead()) {
            String text =
                    "the bridge of %s waits for broker %d, which is down and may be the only one with some records. Start that broker, or give the topic a min.insync.replicas of 2 and let the job read its settings"
                            .formatted(dead.topic(), dead.broker());
            problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, text));
        }
        context.log().withheldMs().forEach((partition, heldMs) -> {
            if (heldMs >= LONG_TRANSACTION_MS) {
                String text = "a producer's open transaction holds back the records of " + partition + " until it ends";
                problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, text));
            }
        });
        lanes.forEach(lane -> problems.addAll(lane.problems()));
        if (isFirst) {
            Graph latest = context.versions().latestOr(context.layout().graph());
            hidden = hidden != null && hidden.areOf(latest) ? hidden : new HiddenFields(latest);
            hidden.problems().forEach(text -> problems.add(new WorkerMessage.Problem(null, BinSet.EMPTY, text)));
        }
        return problems;
    }

    /// Whether the writer followed any bin at the last [#maybeSend].
    public boolean isFollowing() {
        return isFollowing;
    }

    /// Any thread may call it.
    public void announceLeaving() {
        isLeaving = true;
    }
}
