package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.lane.LaneWorker;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.schedule.Scheduler;
import dev.tidewater.core.worker.schedule.Share;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tells the leader how far a writer has got in each lane, and what its thread waits for.
public final class HeadwayMeter {
    private final WriterContext context;
    private final Alarm alarm = new Alarm();
    /// The lanes whose own bins have been held up by Kafka or the store, and have yet to catch up.
    private final Set<LaneId> excused = new HashSet<>();

    /// They stand behind all that it had sent by the last report.
    private List<AckBarrier> sent = List.of();

    private long reportedNs;
    private long sleptAtNs;
    /// The longest that the present sleep should take, or 0 while the thread is awake.
    private long allowedNs;

    private boolean awaitsDisk;
    private long diskNs;
    private long idleNs;
    private long oversleptNs;
    private long threadNs;
    private long cycleNs;

    /// The longest time between the starts of two duty cycles, apart from the sleep that the thread had asked for.
    private long longestGapNs;

    public HeadwayMeter(WriterContext context) {
        this.context = context;
        this.reportedNs = context.clock().nowNs();
        this.cycleNs = reportedNs;
        this.sleptAtNs = reportedNs;
        this.threadNs = context.clock().threadNs();
    }

    public void onSleep(long longestNs, List<LaneWorker> lanes) {
        sleptAtNs = context.clock().nowNs();
        allowedNs = longestNs;
        awaitsDisk = context.state().isFull() || hasBegunWork(lanes);
    }

    /// A thread that sleeps in the midst of a record, or with timers due, waits for cells.
    private static boolean hasBegunWork(List<LaneWorker> lanes) {
        for (LaneWorker lane : lanes) {
            for (Cursor cursor : lane.cursors.all()) {
                if (!cursor.isStandby() && !cursor.isSettled() && !cursor.isStuck()) {
                    return true;
                }
            }
        }
        return false;
    }

    public void onCycle() {
        long nowNs = context.clock().nowNs();
        long sleptNs = Math.min(nowNs - sleptAtNs, allowedNs);
        longestGapNs = Math.max(longestGapNs, nowNs - cycleNs - sleptNs);
        cycleNs = nowNs;
        if (allowedNs > 0) {
            oversleptNs += nowNs - sleptAtNs - sleptNs;
            diskNs += awaitsDisk ? sleptNs : 0;
            idleNs += awaitsDisk ? 0 : sleptNs;
            allowedNs = 0;
        }
    }

    /// A report goes with each heartbeat, unless the [Alarm] has just had one made.
    public boolean isDue(List<LaneWorker> lanes, boolean hasHeartbeat) {
        long spanNs = context.clock().nowNs() - reportedNs;
        boolean isEarly = alarm.isLookDue(spanNs / 1_000)
                && alarm.look(effort(lanes, spanNs, context.clock().threadNs() - threadNs));
        return isEarly || (hasHeartbeat && spanNs / 1_000 >= Alarm.LOOK_US);
    }

    /// Whether the thread has only just come to its limit.
    public boolean isAlarmed() {
        return alarm.isRinging();
    }

    /// Whether that is because of its events, and not of its machine.
    public boolean isInSurge() {
        return alarm.ringsForEvents();
    }

    public WorkerMessage.Headway take(List<LaneWorker> lanes) {
        long spanNs = context.clock().nowNs() - reportedNs;
        long ranNs = context.clock().threadNs() - threadNs;
        WorkerMessage.Headway headway = new WorkerMessage.Headway(
                context.writer().id(),
                lanes.stream()
                        .filter(lane -> lane.stage.kind() != Stage.Kind.BRIDGE)
                        .map(this::reached)
                        .toList(),
                bottleneck(spanNs),
                pauseMs(spanNs, ranNs),
                awaitsLog(lanes),
                effort(lanes, spanNs, ranNs));
        context.scheduler().forgetUse();
        alarm.onReport();
        reportedNs += spanNs;
        threadNs += ranNs;
        longestGapNs = 0;
        diskNs = 0;
        idleNs = 0;
        oversleptNs = 0;
        return headway;
    }

    private boolean awaitsLog(List<LaneWorker> lanes) {
        boolean awaits = !sent.stream().allMatch(AckBarrier::hasPassed);
        sent = lanes.stream().map(lane -> lane.outlet.appendedBarrier()).toList();
        return awaits;
    }

    private Effort effort(List<LaneWorker> lanes, long spanNs, long ranNs) {
        Scheduler scheduler = context.scheduler();
        Scheduler.Use events = scheduler.use(Share.EVENTS);
        Scheduler.Use background = scheduler.use(Share.LATER_STAGES, Share.TIMERS, Share.DRAFTS);
        Scheduler.Use passing = scheduler.use(Share.LOADS, Share.REPLAYS, Share.FOLLOWERS);
        Scheduler.Use standbys = scheduler.use(Share.HEDGES, Share.STANDBYS);
        long ownNs = Math.max(0, spanNs - idleNs - standbys.ns());
        double stretch = ownNs / (double) Math.max(1, events.ns() + background.ns() + passing.ns());
        long deniedNs = Math.max(0, spanNs - idleNs - diskNs - ranNs);
        return new Effort(
                spanNs / 1_000,
                (long) (events.ns() * stretch / 1_000),
                (long) (background.ns() * stretch / 1_000),
                events.items() + background.items(),
                events.items(),
                standbys.ns() / 1_000,
                standbys.items(),
                deniedNs / 1_000,
                Math.min(oversleptNs, deniedNs) / 1_000,
                diskNs / 1_000,
                lanes.stream()
                        .filter(lane -> lane.stage.kind() == Stage.Kind.SOURCE)
                        .flatMap(lane -> own(lane).stream())
                        .mapToLong(Cursor::behindMs)
                        .reduce(0, Math::max));
    }

    private static List<Cursor> own(LaneWorker lane) {
        return lane.cursors.all().stream()
                .filter(cursor -> !cursor.sending().isEmpty() && !cursor.isReplaying() && !cursor.isStuck())
                .toList();
    }

    private WorkerMessage.Reached reached(LaneWorker lane) {
        List<Cursor> cursors = lane.cursors.all();
        List<Cursor> own = own(lane);
        if (lane.outlet.isLogCongested()
                || lane.outlet.isFull()
                || own.stream().anyMatch(cursor -> cursor.problem() != null)) {
            excused.add(lane.id);
        } else if (own.stream().allMatch(cursor -> cursor.isAtEnd() && cursor.isSettled())) {
            excused.remove(lane.id);
        }
        return new WorkerMessage.Reached(
                lane.id,
                cursors.stream().mapToLong(Cursor::position).max().orElse(0),
                cursors.stream().mapToLong(Cursor::timeMs).max().orElse(0),
                excused.contains(lane.id) ? null : leastMs(own.stream()),
                leastMs(cursors.stream()
                        .filter(cursor -> !cursor.following().isEmpty() && cursor.isKeepingUp() && !cursor.isStuck())));
    }

    /// An owner puts a crowd of timers off for the sake of its events, which a standby never does. That is no delay.
    private static @Nullable Long leastMs(Stream<Cursor> cursors) {
        return cursors.map(cursor -> cursor.isDeferring() ? cursor.timeMs() : cursor.frontierMs())
                .min(Long::compare)
                .orElse(null);
    }

    /// A long duty cycle is a pause only as far as the thread did not use the processor in that time.
    private long pauseMs(long spanNs, long ranNs) {
        long awakeNs = spanNs - diskNs - idleNs - oversleptNs;
        return Math.min(longestGapNs, oversleptNs + Math.max(0, awakeNs - ranNs)) / 1_000_000;
    }

    /// A thread that hardly sleeps, or is not woken in time, lacks the processor.
    private Bottleneck bottleneck(long spanNs) {
        long fifthNs = spanNs / 5;
        Bottleneck awaited = diskNs > idleNs ? Bottleneck.DISK : Bottleneck.NETWORK;
        return oversleptNs > fifthNs || diskNs + idleNs < fifthNs ? Bottleneck.PROCESSOR : awaited;
    }
}
