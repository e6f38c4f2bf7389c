package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.wire.Control;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// A place in a lane, with the bins that have applied exactly the records before it.
///
/// Bins loaded from a checkpoint start on a cursor of their own, so that their catching up and their cold reads hold
/// up no others. Warm cursors merge when they meet.
///
/// Millions of timers can fall due in one millisecond. While a source's cursor is level with the present, it lets
/// events pass them and works them off in between. No channel's order changes, so this need not be deterministic.
final class Cursor implements AutoCloseable {
    private static final byte[] CONTROL_HEADER = Control.HEADER.getBytes(UTF_8);
    /// Passing over a record costs about this much less than applying one.
    private static final int SKIPS_PER_ITEM = 16;

    private static final int BYTES_PER_SKIP = 128;
    /// Events pass timers only if they are fresher than this. In a backlog, that would be work for nothing.
    private static final long FRESH_MS = 1_000;

    private static final long LONGEST_DEFERRAL_MS = 5_000;
    /// Timers are sorted this long before their time, so that a key's can be found at once.
    private static final long PREPARE_MS = 1_000;

    private static final int BINS_CHECKED_PER_SLICE = 16;
    /// An exchange's records come from every writer, and are of no use until a frontier follows them.
    private static final long EXCHANGE_GATHER_MS = 4;

    /// Hears of the handoff records that a cursor meets.
    interface Listener {
        void onHandoff(Cursor cursor, Control.Handoff handoff);
    }

    private record Alarm(long timeMs, Holding holding) implements Comparable<Alarm> {
        @Override
        public int compareTo(Alarm other) {
            return timeMs != other.timeMs
                    ? Long.compare(timeMs, other.timeMs)
                    : Integer.compare(holding.number, other.holding.number);
        }
    }

    private final Host host;
    private final LaneId lane;
    private final Stage stage;
    private final BinRunner runner;
    private final Upgrades upgrades;
    private final Listener listener;
    private final Prefetcher prefetcher;
    private final Lookahead lookahead;
    private final Detour detour;
    private final @Nullable Holding[] byNumber;
    private final Set<Holding> members = new LinkedHashSet<>();
    private final PriorityQueue<Alarm> alarms = new PriorityQueue<>();

    /// While work is due: each value that [#untouchedMs] has taken, with the offset of the record that brought it.
    private final TreeMap<Long, Long> triggers = new TreeMap<>();

    private @Nullable LogReader reader;
    private long position;
    /// The lane's time: in a source the largest timestamp, and in an exchange the largest frontier, so far.
    private long timeMs;
    /// Its bins have applied everything before this time. It lags [#timeMs] only while due work is being done.
    private long frontierMs;
    /// Whether the record at the position has begun to take effect.
    private boolean isMidRecord;

    private int budget;
    private boolean mayDefer;
    private int preparing;
    private boolean isWarm;
    private @Nullable String gap;
    private final BitSet sendingBits = new BitSet();
    private final BitSet followingBits = new BitSet();
    private @Nullable BinSet sending;

    Cursor(Host host, LaneId lane, BinRunner runner, Listener listener, Checkpoint start) {
        this.host = host;
        this.lane = lane;
        this.stage = host.layout().stage(lane.stage());
        this.runner = runner;
        this.upgrades = new Upgrades(host, runner, start.versions());
        this.listener = listener;
        this.byNumber = new Holding[stage.binsPerLane()];
        this.prefetcher = host.state().prefetcher();
        this.lookahead = new Lookahead(prefetcher, keyHash -> byNumber[stage.binOf(keyHash)] != null);
        this.detour = new Detour(runner, upgrades, lookahead, byNumber, this::applyAt);
        this.position = start.offset();
        this.timeMs = start.timeMs();
        this.frontierMs = start.timeMs();
    }

    /// Applies records before `limit`, for up to `items` of them and their timers. Returns whether it got anywhere.
    boolean advance(long limit, int items) {
        if (gap != null) {
            return false;
        }
        if (reader == null) {
            reader = host.log().read(stage.partition(lane.index()), position, Log.Isolation.COMMITTED);
            reader.gather(stage.kind() == Stage.Kind.EXCHANGE ? EXCHANGE_GATHER_MS : 0);
        }
        budget = items * SKIPS_PER_ITEM;
        mayDefer = stage.kind() == Stage.Kind.SOURCE
                && host.clock().wallMs() - timeMs < FRESH_MS
                && timeMs - frontierMs < LONGEST_DEFERRAL_MS;
        try {
            read(reader, limit);
        } catch (LogGapException e) {
            gap = e.getMessage();
        }
        boolean worked = budget < items * SKIPS_PER_ITEM;
        if (mayDefer || !isMidRecord) {
            // While events are waiting too, the timers that they may pass get less.
            int spare = Math.ceilDiv(items, mayDefer && budget <= 0 && !isMidRecord ? 8 : 2) * SKIPS_PER_ITEM;
            budget = spare;
            worked |= (applyDue() && mayDefer && prepare()) || budget < spare;
        }
        return worked;
    }

    /// Sorts a few of the timers that are about to fall due, and returns whether there were any.
    private boolean prepare() {
        for (int i = 0; i < BINS_CHECKED_PER_SLICE; i++) {
            Holding holding = byNumber[preparing];
            if (holding != null && binOf(holding).prepareThrough(timeMs + PREPARE_MS) > 0) {
                return true;
            }
            preparing = (preparing + 1) % byNumber.length;
        }
        return false;
    }

    private void read(LogReader records, long limit) {
        while (budget > 0) {
            if (stage.kind() == Stage.Kind.SOURCE) {
                lookahead.keepAhead(records);
            }
            LogRecord record = records.peek();
            position = record == null ? records.position() : record.offset();
            if (record == null || position >= limit) {
                return;
            }
            isMidRecord = true;
            if (!apply(records, record)) {
                return;
            }
            isMidRecord = false;
            position++;
            records.advance();
            if (position == detour.appliedThrough() + 1) {
                return; // It is settled here, which a checkpoint may be waiting for.
            }
        }
    }

    /// Takes the record as far as the budget and warm cells allow, and returns whether it is done. It can be resumed.
    private boolean apply(LogReader records, LogRecord record) {
        Control control = null;
        if (record.key().isNull() && record.header(CONTROL_HEADER) != null) {
            control = Control.read(record.value(), host.signer(), lane);
        }
        long toMs = timeMs;
        if (stage.kind() != Stage.Kind.EXCHANGE) {
            toMs = Math.max(toMs, record.timestampMs());
        } else if (control instanceof Control.Frontier(long passedMs)) {
            toMs = Math.max(toMs, passedMs);
        }
        if (!upgrades.isLoadedThrough(toMs)) {
            return false;
        }
        moveTime(toMs);
        if (!mayDefer && !applyDue()) {
            return false;
        }
        if (control instanceof Control.Handoff handoff) {
            listener.onHandoff(this, handoff);
        } else if (control instanceof Control.Upgrade(JobVersion version)) {
            upgrades.add(version.notBefore(untouchedMs()));
        }
        Holding holding = control == null ? byNumber[runner.binOf(record.key())] : null;
        if (holding != null && !Detour.hasApplied(holding, record) && !applyTo(holding, records, record)) {
            setAlarm(holding);
            return false;
        }
        budget -= 1 + Math.max(record.value().length(), 0) / BYTES_PER_SKIP;
        return true;
    }

    private void moveTime(long toMs) {
        if (toMs > timeMs) {
            timeMs = toMs;
            if (triggers.isEmpty() && nextDueMs() >= untouchedMs()) {
                frontierMs = timeMs;
            } else {
                triggers.put(untouchedMs(), position);
            }
        }
    }

    private boolean applyTo(Holding holding, LogReader records, LogRecord record) {
        Bin bin = binOf(holding);
        if (bin.nextDueMs() < untouchedMs()) {
            if (runner.applyAhead(bin, record, timeMs)) {
                countEvent(holding);
                return true;
            }
            if (!applyDue(holding)) {
                return false;
            }
        }
        if (applyAt(holding, record, timeMs)) {
            return true;
        }
        detour.take(records, holding, position, timeMs);
        return false;
    }

    private boolean applyAt(Holding holding, LogRecord record, long atMs) {
        prefetcher.beginKey(Lookahead.hashOf(record.key()));
        boolean applied = runner.apply(binOf(holding), holding.number, record, atMs);
        prefetcher.endKey();
        if (applied) {
            countEvent(holding);
        }
        return applied;
    }

    private void countEvent(Holding holding) {
        holding.events++;
        charge(holding, 1);
    }

    /// Works off what is due, as far as the budget and warm cells allow, and returns whether all of it is done.
    private boolean applyDue() {
        if (frontierMs == timeMs) {
            return true;
        }
        for (Alarm alarm; (alarm = nextAlarm()) != null && alarm.timeMs() < untouchedMs(); ) {
            if (!applyDue(alarm.holding())) {
                return false;
            }
        }
        triggers.clear();
        frontierMs = timeMs;
        return true;
    }

    /// Works off some of one bin's due timers before the others', and returns whether it has none left.
    boolean applyDueFirst(Holding holding, int items) {
        budget = items * SKIPS_PER_ITEM;
        return binOf(holding).nextDueMs() >= untouchedMs() || applyDue(holding);
    }

    private boolean applyDue(Holding holding) {
        Bin bin = binOf(holding);
        while (bin.nextDueMs() < untouchedMs()) {
            long trigger = triggers.higherEntry(bin.nextDueMs()).getValue();
            int done = budget > 0 ? runner.applyDue(bin, trigger, Math.ceilDiv(budget, SKIPS_PER_ITEM)) : 0;
            if (done == 0) {
                return false;
            }
            charge(holding, done);
        }
        holding.alarmMs = Long.MAX_VALUE;
        setAlarm(holding);
        return true;
    }

    private void charge(Holding holding, int items) {
        holding.items += items;
        budget -= items * SKIPS_PER_ITEM;
        setAlarm(holding);
    }

    private void setAlarm(Holding holding) {
        long dueMs = binOf(holding).nextDueMs();
        if (dueMs < holding.alarmMs) {
            holding.alarmMs = dueMs;
            alarms.add(new Alarm(dueMs, holding));
        }
    }

    /// The first alarm that still stands. An alarm lapses when its bin leaves or sets another.
    private @Nullable Alarm nextAlarm() {
        for (Alarm alarm; (alarm = alarms.peek()) != null; alarms.remove()) {
            if (alarm.holding().alarmMs == alarm.timeMs() && members.contains(alarm.holding())) {
                return alarm;
            }
        }
        return null;
    }

    private static Bin binOf(Holding holding) {
        return requireNonNull(holding.copy).bin;
    }

    void add(Holding holding) {
        requireNonNull(holding.copy).cursor = this;
        byNumber[holding.number] = holding;
        members.add(holding);
        holding.alarmMs = Long.MAX_VALUE;
        setAlarm(holding);
        ownershipChanged(holding);
    }

    void remove(Holding holding) {
        byNumber[holding.number] = null;
        members.remove(holding);
        ownershipChanged(holding);
    }

    /// Takes over the bins of a cursor that has applied the same records.
    void absorb(Cursor other) {
        if (timeMs != other.timeMs) { // One has begun the record that both stand at, and the other has not.
            timeMs = Math.max(timeMs, other.timeMs);
            triggers.put(untouchedMs(), Math.max(position, other.position));
        }
        frontierMs = Math.min(frontierMs, other.frontierMs);
        isMidRecord |= other.isMidRecord;
        detour.absorb(other.detour);
        triggers.putAll(other.triggers);
        upgrades.absorb(other.upgrades);
        other.members.forEach(this::add);
        List.copyOf(other.members).forEach(other::remove);
    }

    Collection<Holding> members() {
        return members;
    }

    /// The bins whose output this writer is sending.
    BinSet sending() {
        if (sending == null) {
            sending = BinSet.copyOf(sendingBits);
        }
        return sending;
    }

    /// The bins in which this writer has no started tenure.
    BinSet following() {
        return BinSet.copyOf(followingBits);
    }

    void ownershipChanged(Holding holding) {
        boolean isMember = byNumber[holding.number] != null;
        sendingBits.set(holding.number, isMember && holding.isSending());
        followingBits.set(holding.number, isMember && holding.ownership == null);
        sending = null;
    }

    /// Checks whether all of its bins have become warm.
    void checkWarmth() {
        isWarm = isWarm
                || members.stream().allMatch(holding -> binOf(holding).cells().isWarm());
    }

    boolean isWarm() {
        return isWarm;
    }

    /// The offset of the first record that its bins have not applied in full.
    long position() {
        return position;
    }

    /// Whether its bins reflect exactly the records before the position, with no timer left over.
    boolean isSettled() {
        return !isMidRecord && frontierMs == timeMs && position > detour.appliedThrough();
    }

    /// Whether events are passing timers that are due.
    boolean isDeferring() {
        return mayDefer && frontierMs < timeMs;
    }

    long timeMs() {
        return timeMs;
    }

    /// Its bins have produced everything before this time for a channel.
    long frontierMs(int channel) {
        return runner.isTimed(channel) ? frontierMs : timeMs;
    }

    long frontierMs() {
        return frontierMs;
    }

    /// The first time of which nothing is due yet. A source's timers fire at their time, and an exchange's after it.
    long untouchedMs() {
        return stage.kind() == Stage.Kind.EXCHANGE ? timeMs : timeMs + 1;
    }

    /// The time of its bins' first timer or waiting record, or [Long#MAX_VALUE].
    long nextDueMs() {
        Alarm alarm = nextAlarm();
        return alarm == null ? Long.MAX_VALUE : alarm.timeMs();
    }

    boolean isAtEnd() {
        return reader != null && reader.atEnd();
    }

    /// The versions that a checkpoint taken here has to record.
    List<JobVersion> versions() {
        return upgrades.from(timeMs);
    }

    /// Why it cannot go on for now, or null.
    @Nullable
    String problem() {
        return gap != null ? gap : upgrades.problem();
    }

    /// Why the lane cannot be read from here, or null.
    @Nullable
    String gap() {
        return gap;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
        }
    }
}
