package dev.tidewater.core.coordinator.runtime;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The leader's part in keeping time. It gives the workers their vote in its [AgreedClock], tells them the outcome,
/// rules on the stamps that they cannot confirm, and names the clocks that are outvoted.
///
/// All nodes and one broker may share a machine, so a majority proves little. While nothing shows which of two times
/// is right, it tells none and rules on nothing. The clock that is then set right was the wrong one.
public final class Timekeeper {
    /// A worker that has sent no reading for this long has no vote.
    private static final long READING_LIFE_MS = 5_000;
    /// Writers ask again, so a lane that takes no appends need not have a ruling queued for each time.
    private static final int MAX_UNACKNOWLEDGED = 16;

    /// How often the votes are counted while each worker sends one reading. Few workers are thus counted at each.
    private static final int COUNTS_PER_ROUND = 16;

    private static final long PROBE_MS = 1_000;

    /// For so long after a broker's clock was seen to be set right, no ruling gets ahead of the writers' corrections.
    private static final long CORRECTING_MS = 1_000;

    private record Reading(long wallMs, long heardMs) {
        long at(long nowMs) {
            return wallMs + nowMs - heardMs;
        }
    }

    /// A time for which it has not been sure.
    ///
    /// @param brokersMs by their ids, what the brokers' clocks first showed in it, less the monotonic clock
    /// @param probed for each lane, how many appends are acknowledged once its broker has voted
    private record Dispute(long sinceMs, Map<Integer, Long> brokersMs, Map<LaneId, Long> probed) {}

    private final Layout layout;
    private final Signer signer;
    private final Log log;
    private final Outbox outbox;
    private final Clock own;
    private final AgreedClock.Peers workers;
    private final AgreedClock agreed;
    private final Map<String, Reading> readings = new TreeMap<>();
    private int uncounted;
    private long countedMs;
    private final Every probes = new Every(PROBE_MS);
    private @Nullable Long contestedSinceMs;

    /// The time that a leader last told, less the monotonic clock.
    private @Nullable Long courseMs;

    private boolean hasTold;
    private @Nullable Dispute dispute;
    private CoordinatorMessage.@Nullable MendedClock mended;

    public Timekeeper(Layout layout, Log log, Outbox outbox, Clock own, AgreedClock.Peers workers) {
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        this.log = log;
        this.outbox = outbox;
        this.own = own;
        this.workers = workers;
        this.agreed = new AgreedClock(own, log, workers);
    }

    public AgreedClock clock() {
        return agreed;
    }

    /// All that a standby does with a reading.
    public void countVote(WorkerMessage.ClockReading reading) {
        hasTold = false;
        dispute = null;
        count(reading);
    }

    private void count(WorkerMessage.ClockReading reading) {
        long nowMs = own.nowMs();
        if (!hasTold && reading.agreedMs() != 0) {
            courseMs = reading.agreedMs() - nowMs;
        }
        readings.put(reading.writer().worker(), new Reading(reading.wallMs(), nowMs));
        if (++uncounted * COUNTS_PER_ROUND >= readings.size()
                || nowMs - countedMs > READING_LIFE_MS / COUNTS_PER_ROUND) {
            uncounted = 0;
            countedMs = nowMs;
            readings.values().removeIf(each -> nowMs - each.heardMs() > READING_LIFE_MS);
            workers.onTold(voteOfWorkers(nowMs), nowMs);
        }
    }

    /// Their median. Of two in the middle, it is the earlier unless only the later keeps the agreed time.
    private long voteOfWorkers(long nowMs) {
        long[] sorted = readings.values().stream()
                .mapToLong(each -> each.at(nowMs))
                .sorted()
                .toArray();
        long earlierMs = sorted[(sorted.length - 1) / 2];
        long laterMs = sorted[sorted.length / 2];
        long presentMs = agreed.wallMs();
        return AgreedClock.agree(laterMs, presentMs) && !AgreedClock.agree(earlierMs, presentMs) ? laterMs : earlierMs;
    }

    /// Whether the agreed time may date records for good.
    public boolean knowsTime() {
        long presentMs = agreed.wallMs();
        return (hasTold && dispute == null && isOnCourse(presentMs)) || !agreed.mayBeOneMachines(presentMs);
    }

    private boolean isOnCourse(long timeMs) {
        return courseMs != null && AgreedClock.agree(timeMs, courseMs + own.nowMs());
    }

    /// Whether more than one machine's clock speaks for a time.
    private boolean isProven(long presentMs, boolean hasBrokerSteppedBack) {
        long heard = agreed.brokersMs().count();
        if (heard == 0 || !agreed.mayBeOneMachines(presentMs)) {
            return true;
        }
        if (agreed.brokersAt(presentMs) == 0) {
            return isOnCourse(presentMs)
                    || (hasBrokerSteppedBack && agreed.brokersMs().allMatch(brokerMs -> brokerMs < presentMs));
        }
        if (!agreed.brokersMs().allMatch(agreed::mayBeOneMachines)) {
            return false;
        }
        if (courseMs == null) {
            return !agreed.isContested() || haveBrokersVoted();
        }
        return isOnCourse(presentMs) || (agreed.brokersAt(courseMs + own.nowMs()) == 0 && haveBrokersVoted());
    }

    private boolean haveBrokersVoted() {
        return dispute != null
                && (own.nowMs() - dispute.sinceMs() > READING_LIFE_MS
                        || dispute.probed().entrySet().stream()
                                .allMatch(each -> appenderOf(each.getKey()).acknowledged() >= each.getValue()));
    }

    /// After a step of all clocks, the workers' readings come one by one. And if several workers lose against this
    /// machine and one broker, only other brokers can say who is right.
    private boolean haveWorkersYielded() {
        if (!agreed.isContested()) {
            contestedSinceMs = null;
            return true;
        }
        long nowMs = own.nowMs();
        contestedSinceMs = Objects.requireNonNullElse(contestedSinceMs, nowMs);
        long workersMs = agreed.peersMs(0);
        return AgreedClock.agree(workersMs, agreed.wallMs())
                ? nowMs - contestedSinceMs > READING_LIFE_MS
                : readings.values().stream()
                                .filter(each -> AgreedClock.agree(each.at(nowMs), workersMs))
                                .count()
                        < 2;
    }

    /// Has each broker that leads a source's lane stamp a record, and so vote.
    private void probe() {
        long nowMs = own.nowMs();
        List<LaneId> lanes = layout.lanes().stream()
                .filter(lane -> layout.goesByStamps(layout.stage(lane.stage())))
                .toList();
        if (probes.isDue(nowMs) || dispute == null) {
            lanes.forEach(lane -> append(new Control.Tick(), lane));
        }
        Dispute open = dispute != null ? dispute : new Dispute(nowMs, new TreeMap<>(), new TreeMap<>());
        dispute = open;
        lanes.forEach(lane -> open.probed().putIfAbsent(lane, appenderOf(lane).appended()));
        log.clockOffsetsMs()
                .forEach((id, offsetMs) -> open.brokersMs().putIfAbsent(id, own.wallMs() + offsetMs - nowMs));
    }

    private void noteMendedClock(Dispute ended, long presentMs) {
        log.clockOffsetsMs().forEach((id, offsetMs) -> {
            long brokerMs = own.wallMs() + offsetMs;
            Long startMs = ended.brokersMs().get(id);
            if (startMs != null
                    && AgreedClock.agree(brokerMs, presentMs)
                    && !AgreedClock.agree(brokerMs, startMs + own.nowMs())) {
                mended = new CoordinatorMessage.MendedClock(startMs + own.nowMs() - brokerMs, presentMs);
            }
        });
    }

    private Appender appenderOf(LaneId lane) {
        return log.appender(layout.stage(lane.stage()).partition(lane.index()));
    }

    private void append(Control control, LaneId lane) {
        Appender appender = appenderOf(lane);
        if (appender.appended() - appender.acknowledged() < MAX_UNACKNOWLEDGED) {
            control.appendTo(appender, signer, lane);
        }
    }

    public void onReading(WorkerMessage.ClockReading reading) {
        count(reading);
        long presentMs = agreed.wallMs();
        if (!haveWorkersYielded() || !isProven(presentMs, reading.steppedBack())) {
            probe();
            return;
        }
        if (dispute != null) {
            // A step of all clocks mends none.
            if (courseMs == null || isOnCourse(presentMs)) {
                noteMendedClock(dispute, presentMs);
            }
            dispute = null;
        }
        hasTold = true;
        courseMs = presentMs - own.nowMs();
        outbox.send(reading.writer().id(), new CoordinatorMessage.AgreedTime(presentMs, mended));
        if (mended == null || Math.abs(presentMs - mended.atMs()) >= CORRECTING_MS) {
            for (WorkerMessage.Doubt doubt : reading.doubts()) {
                append(new Control.Ruling(presentMs, doubt.beforeOffset()), doubt.lane());
            }
        }
    }

    public Stream<String> problems() {
        long presentMs = agreed.wallMs();
        Map<String, Long> timesMs = new TreeMap<>(Map.of("the leader", own.wallMs()));
        log.clockOffsetsMs().forEach((id, offsetMs) -> timesMs.put("broker " + id, own.wallMs() + offsetMs));
        readings.forEach((worker, reading) -> timesMs.put(worker, reading.at(own.nowMs())));
        String advice = dispute == null
                ? "set it right"
                : "nothing shows which side is wrong, so input may wait until you set that side right";
        return timesMs.entrySet().stream()
                .filter(each -> !AgreedClock.agree(each.getValue(), presentMs))
                .map(each -> "the clock of %s is %d s %s the other clocks; %s"
                        .formatted(
                                each.getKey(),
                                Math.round(Math.abs(each.getValue() - presentMs) / 1000.0),
                                each.getValue() > presentMs ? "ahead of" : "behind",
                                advice));
    }
}
