package dev.tidewater.tools.verify;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.verify.Finding.Kind;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The output of a bin that has gone back to a restore point. The last record under each ordinal stands if the bin's
/// count covers it, and has to equal the reference's. Every other record has to be listed as perhaps abandoned,
/// or be repeated to keep the order.
///
/// It holds the side that is ahead, and the listed records, since a later one may replace them.
final class StandingOutput implements BinOutput {
    /// What consumers are told: so many records stand, and no further one from before the time does.
    record Count(long records, long reachedMs) {}

    private record Fault(Kind kind, Emission at, String detail) {}

    /// One ordinal.
    private static final class Slot {
        @Nullable
        Emission due;

        @Nullable
        Emission found;

        long rollbacksSince;
        boolean isListed;
        boolean mayRepeat;

        boolean isRight() {
            return due != null && found != null && due.sameAs(found);
        }
    }

    private final Partition sink;
    private final Rollbacks rollbacks;
    private final Map<Long, Slot> open = new TreeMap<>();
    private Count count = new Count(0, 0);
    private @Nullable Fault fault;
    private long expected;
    private long matched;
    private long lastOrdinal = -1;
    private long lastRollbacksSince;
    private long highestOrdinal = -1;
    /// By offset, the ordinals that came behind a higher one, and that no lower one has followed.
    private final NavigableMap<Long, Long> late = new TreeMap<>();

    StandingOutput(Partition sink, Rollbacks rollbacks) {
        this.sink = sink;
        this.rollbacks = rollbacks;
    }

    @Override
    public void expect(byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs) {
        long ordinal = expected++;
        if (fault == null) {
            Slot slot = open.computeIfAbsent(ordinal, _ -> new Slot());
            slot.due = new Emission(key, value, headers, timeMs, ordinal, -1);
            compare(ordinal, slot);
        }
    }

    @Override
    public void find(Emission record, int generation) {
        long since = rollbacks.since(generation);
        fault = fault == null ? faultInSending(record, since) : fault;
        if (fault == null) {
            noteOrder(record);
            lastOrdinal = record.ordinal();
            lastRollbacksSince = since;
            Slot slot = open.computeIfAbsent(record.ordinal(), _ -> new Slot());
            matched -= slot.isRight() ? 1 : 0;
            slot.found = record;
            slot.rollbacksSince = since;
            slot.isListed = rollbacks.list(sink, record.offset(), generation);
            slot.mayRepeat = rollbacks.mayRepeat(sink, record.offset(), generation);
            compare(record.ordinal(), slot);
        }
    }

    private void noteOrder(Emission record) {
        highestOrdinal = Math.max(highestOrdinal, record.ordinal());
        if (record.ordinal() < highestOrdinal) {
            while (!late.isEmpty() && late.lastEntry().getValue() >= record.ordinal()) {
                late.pollLastEntry();
            }
            late.put(record.offset(), record.ordinal());
        }
    }

    /// Whether an earlier output has come behind a record, which may then be sent again to keep the order.
    private boolean isOvertaken(Emission found) {
        Map.Entry<Long, Long> lowest = late.higherEntry(found.offset());
        return lowest != null && lowest.getValue() < found.ordinal();
    }

    private @Nullable Fault faultInSending(Emission record, long since) {
        Slot slot = open.get(record.ordinal());
        if (slot == null && record.ordinal() < expected) {
            return new Fault(Kind.DOUBLED, record, record + " has the ordinal of a record that stands");
        }
        if (slot != null && slot.found != null) {
            if ((slot.found.sameAs(record) && !isOvertaken(slot.found)) || slot.rollbacksSince == since) {
                return new Fault(Kind.DOUBLED, record, record + " repeats " + slot.found);
            }
            if (!slot.isListed && !(slot.mayRepeat && slot.found.sameAs(record))) {
                return new Fault(Kind.UNLISTED, slot.found, slot.found + " is replaced by " + record);
            }
        }
        return since == lastRollbacksSince && record.ordinal() < lastOrdinal
                ? new Fault(Kind.REORDERED, record, record + " comes after #" + lastOrdinal)
                : null;
    }

    private void compare(long ordinal, Slot slot) {
        if (slot.isRight()) {
            matched++;
            if (!slot.isListed && !slot.mayRepeat) {
                open.remove(ordinal);
            }
        }
    }

    void onCount(Count told) {
        count = told;
    }

    @Override
    public long matched() {
        return matched;
    }

    @Override
    public boolean isWaiting() {
        return fault == null
                && matched < expected
                && open.values().stream()
                        .anyMatch(slot -> slot.due != null && (slot.found == null || slot.isListed) && !slot.isRight());
    }

    @Override
    public Optional<Finding> judge(String where, Predicate<Emission> beyondEnd) {
        return Stream.concat(
                        Stream.ofNullable(fault),
                        open.values().stream().flatMap(slot -> Stream.ofNullable(faultIn(slot, beyondEnd))))
                .findFirst()
                .map(first -> new Finding(first.kind(), first.at().timeMs(), where, first.detail()));
    }

    private @Nullable Fault faultIn(Slot slot, Predicate<Emission> beyondEnd) {
        Emission due = slot.due;
        Emission found = slot.found;
        if (found == null) {
            return due == null ? null : new Fault(Kind.LOST, due, due + " never came");
        }
        boolean isCounted = found.ordinal() < count.records();
        if (due != null) {
            if (!slot.isRight()) {
                return new Fault(Kind.ALTERED, due, "expected " + due + ", found " + found);
            }
            return !isCounted && found.timeMs() < count.reachedMs()
                    ? new Fault(Kind.LOST, due, found + " is right, but the bin's count abandons it")
                    : null;
        }
        if (beyondEnd.test(found) || (slot.isListed && !isCounted)) {
            return null;
        }
        Kind kind = isCounted || slot.rollbacksSince == 0 ? Kind.SURPLUS : Kind.UNLISTED;
        return new Fault(kind, found, "nothing was due, found " + found);
    }
}
