package dev.tidewater.core.bridge;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.BridgeTime.OwnTimestamps;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.progress.LateRecords;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.wire.Origin.Timing;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.internal.graph.Bridging;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The time to which a [Ferry] has taken its lanes, and the times that it writes on its copies.
final class BridgeClock {
    static final long MOST_AHEAD_MS = OwnTimestamps.MOST_AHEAD.toMillis();

    final AppendOrder appendOrder = new AppendOrder();

    final ChangeOrder changeOrder;
    private final Rollback.@Nullable Ceiling setBack;
    private long timeMs;
    private LateRecords late;

    private Timing timing = Timing.OWN_OR_ARRIVAL;
    private boolean isDeclared;
    private boolean isTable;
    private long latenessMs;
    private long delayMs;
    private long presentMs;
    private long ownMs;

    BridgeClock(Progress start, Rewinds rewinds) {
        this.setBack = rewinds.rollbacks().reversed().stream()
                .flatMap(rollback -> Stream.ofNullable(rollback.ceiling()))
                .findFirst()
                .orElse(null);
        this.changeOrder = new ChangeOrder(start.waiting());
        this.timeMs = start.timeMs();
        this.late = start.lateRecords();
    }

    void beginTurn(Bridging bridging, long newPresentMs) {
        BridgeTime declared = bridging.time();
        isDeclared = bridging.declaredTime() != null;
        isTable = bridging.isTable();
        presentMs = newPresentMs;
        delayMs = bridging.delayMs();
        latenessMs = declared instanceof OwnTimestamps own ? own.lateness().toMillis() - delayMs : 0;
        timing = timingOf(declared);
        if (timeMs > presentMs + SourceTime.SKEW_MS) {
            timeMs = 0; // A clock is or was wrong, and the lanes have not followed it.
        }
    }

    private static Timing timingOf(BridgeTime declared) {
        return switch (declared) {
            case BridgeTime.Arrival _ -> Timing.AFTER_ARRIVAL;
            case OwnTimestamps own ->
                own.late() == BridgeTime.Late.REJECT ? Timing.OWN_OR_REJECTED : Timing.OWN_OR_ARRIVAL;
        };
    }

    Timing timing() {
        return timing;
    }

    /// Whether copies wait in their bins, and only frontier records move the lanes' time.
    boolean sorts() {
        return !goesByArrival();
    }

    boolean goesByArrival() {
        return timing == Timing.AFTER_ARRIVAL;
    }

    void onOwnClock(long wallMs) {
        ownMs = wallMs;
    }

    /// A present that two clocks have reached. The agreed one follows a broker that is only a few seconds ahead, which
    /// would make prompt records late.
    long earliestPresentMs() {
        return AgreedClock.agree(ownMs, presentMs) ? Math.min(ownMs, presentMs) : presentMs;
    }

    long presentMs() {
        return presentMs;
    }

    /// How far time has to stay behind the clock. A keyed table's delay can make that negative.
    long latenessMs() {
        return latenessMs;
    }

    /// The time that the copy of a record with this timestamp would have if it were made now.
    long timeOf(long stampMs) {
        if (goesByArrival()) {
            return passedMs();
        }
        return stampMs > SourceOrder.FIRST_MS && stampMs <= presentMs + MOST_AHEAD_MS ? stampMs : 0;
    }

    /// The same for the next record that is copied.
    long date(int partition, LogRecord record, TableStamps stamps) {
        if (!isDeclared && sorts() && record.isStampedByBroker()) {
            return appendOrder.date(partition, record.timestampMs(), passedMs(), presentMs);
        }
        if (isChange(record, stamps) && record.isStampedByBroker()) {
            return appendOrder.dateChange(
                    partition, unleaptMs(partition, record), stampOf(partition, record, stamps), presentMs);
        }
        long copyMs = timeOf(stampOf(partition, record, stamps));
        if (!sorts()) {
            advanceTo(copyMs);
        }
        return copyMs;
    }

    /// Whether it is a keyed table's record that waits for its time.
    boolean isChange(LogRecord record, TableStamps stamps) {
        return isTable && sorts() && record.offset() >= stamps.loadedBefore();
    }

    long stampOf(int partition, LogRecord record, TableStamps stamps) {
        return stamps.of(record.offset(), unleaptMs(partition, record), delayMs);
    }

    /// While a table is copied again after time was set back, the changes from the leap count before the leap's input.
    private long unleaptMs(int partition, LogRecord record) {
        Rollback.Jump jump = setBack != null && timeMs < setBack.timeMs() ? setBack.jump() : null;
        return jump == null ? record.timestampMs() : jump.unleaptMs(partition, record.offset(), record.timestampMs());
    }

    /// For a copy that is to wait for this time.
    void countIfLate(long copyMs) {
        if (copyMs <= timeMs) {
            late = late.plus(new LateRecords(1, copyMs == 0 ? 0 : presentMs - copyMs));
        }
    }

    /// Takes the time of an entry of the [ArrivalLog], as far as that can be right.
    void onArrivals(long entryMs) {
        advanceTo(Math.min(entryMs, presentMs + SourceTime.SKEW_MS));
    }

    void advanceTo(long toMs) {
        timeMs = Math.max(timeMs, toMs);
    }

    /// 0 until time has begun.
    long timeMs() {
        return timeMs;
    }

    /// No record can count at an earlier time, or wait for this one.
    long passedMs() {
        return Math.max(timeMs, SourceOrder.FIRST_MS);
    }

    /// See [Progress#waitingMs].
    Map<Integer, Long> waitingMs() {
        Map<Integer, Long> all = appendOrder.waitingAt(timeMs);
        changeOrder.latestMs().forEach((partition, copyMs) -> all.merge(partition, copyMs, Math::max));
        all.values().removeIf(copyMs -> copyMs <= timeMs);
        return all;
    }

    /// See [Progress#late].
    @Nullable
    LateRecords late() {
        return late.count() == 0 ? null : late;
    }
}
