package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.verify.Finding.Kind;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// A bin's output in a compacted sink. Each record has to equal the reference's with its ordinal. One may be missing
/// only if it has left a vacant offset, and if it is a tombstone or its key has a later record.
///
/// After a rollback a bin sends all again from some ordinal on, so earlier records are held until that is known.
/// No key may then end with another value than the reference's last.
final class CompactedOutput implements BinOutput {
    /// @param vacancies how many of the sink's earlier offsets have no record
    private record Found(Emission record, long vacancies, boolean mayBeAbandoned) {}

    private record Fault(Kind kind, Emission at, String detail) {}

    private final Partition sink;
    private final Rollbacks rollbacks;
    private final LongSupplier vacancies;
    private final Deque<Emission> due = new ArrayDeque<>(2);
    private final Deque<Found> found = new ArrayDeque<>(2);

    /// The missing values whose keys have had no later record so far.
    private final Map<ByteBuffer, Emission> unreplaced = new LinkedHashMap<>();

    /// After a rollback, the keys whose last record so far was restored or may be abandoned.
    private final Map<ByteBuffer, Emission> doubtful = new LinkedHashMap<>();

    private final Map<ByteBuffer, Emission> lastDue = new HashMap<>();
    private final boolean isWhole;
    private @Nullable Fault fault;
    private long expected;
    private long matched;
    private long usedVacancies;
    private long lastOrdinal = -1;
    private long lastRollbacksSince;

    /// @param vacancies counts the offsets without a record, as far as the sink has been read
    /// @param isWhole whether the reference gives all that the sink has ever had
    CompactedOutput(Partition sink, Rollbacks rollbacks, LongSupplier vacancies, boolean isWhole) {
        this.isWhole = isWhole;
        this.sink = sink;
        this.rollbacks = rollbacks;
        this.vacancies = vacancies;
    }

    @Override
    public void expect(byte @Nullable [] key, byte @Nullable [] value, Headers headers, long timeMs) {
        if (fault == null) {
            due.add(new Emission(key, value, headers, timeMs, expected++, -1));
            if (!rollbacks.isEmpty()) {
                lastDue.put(keyOf(due.getLast()), due.getLast());
            }
            compareIfFinal();
        }
    }

    @Override
    public void find(Emission record, int generation) {
        long since = rollbacks.since(generation);
        if (since == lastRollbacksSince && record.ordinal() <= lastOrdinal) {
            fail(Kind.DOUBLED, record, record + " comes after #" + lastOrdinal);
        }
        if (fault == null) {
            while (!found.isEmpty() && found.getLast().record().ordinal() >= record.ordinal()) {
                found.removeLast();
            }
            found.add(new Found(record, vacancies.getAsLong(), rollbacks.list(sink, record.offset(), generation)));
            doubtful.compute(keyOf(record), (_, _) -> found.getLast().mayBeAbandoned() ? record : null);
            lastOrdinal = record.ordinal();
            lastRollbacksSince = since;
            compareIfFinal();
        }
    }

    /// Takes in a record that is to give its key a former value again.
    void findRestored(Emission record) {
        if (rollbacks.isEmpty()) {
            fail(Kind.SURPLUS, record, "no loss has been accepted, found the restored " + record);
        }
        doubtful.put(keyOf(record), record);
    }

    /// Takes in a record of a layout that has been undone, which must not leave its key with a wrong value.
    void findUndone(Emission record) {
        doubtful.put(keyOf(record), record);
    }

    private boolean isRightLast(Emission record) {
        Emission last = lastDue.get(keyOf(record));
        return last == null
                ? record.value() == null || !isWhole
                : Arrays.equals(last.value(), record.value())
                        && (last.value() == null || last.headers().equals(record.headers()));
    }

    private void compareIfFinal() {
        if (lastRollbacksSince == 0) {
            compare();
        }
    }

    private void compare() {
        while (!due.isEmpty() && !found.isEmpty()) {
            Emission wanted = due.remove();
            if (wanted.ordinal() < found.element().record().ordinal()) {
                miss(wanted, found.element().vacancies());
                continue;
            }
            Found got = found.remove();
            if (wanted.sameAs(got.record())) {
                usedVacancies = Math.max(usedVacancies, got.vacancies());
                unreplaced.remove(keyOf(wanted));
                matched++;
            } else if (got.mayBeAbandoned()) {
                missReplacement(wanted);
            } else {
                fail(Kind.ALTERED, wanted, "expected " + wanted + ", found " + got.record());
            }
        }
    }

    private void miss(Emission wanted, long vacanciesBeforeNext) {
        if (usedVacancies++ >= vacanciesBeforeNext) {
            fail(Kind.LOST, wanted, wanted + " never came");
        }
        missReplacement(wanted);
    }

    /// Its vacant offset may lie anywhere after the abandoned record.
    private void missReplacement(Emission wanted) {
        unreplaced.remove(keyOf(wanted));
        if (wanted.value() != null) {
            unreplaced.put(keyOf(wanted), wanted);
        }
    }

    private static ByteBuffer keyOf(Emission record) {
        return ByteBuffer.wrap(requireNonNullElse(record.key(), new byte[0]));
    }

    private void fail(Kind kind, Emission at, String detail) {
        fault = fault == null ? new Fault(kind, at, detail) : fault;
    }

    @Override
    public long matched() {
        return matched;
    }

    @Override
    public boolean isWaiting() {
        return fault == null && (lacksLast() || !doubtful.values().stream().allMatch(this::isRightLast));
    }

    /// It passes over tombstones that may be gone.
    private boolean lacksLast() {
        long room = vacancies.getAsLong()
                - (found.isEmpty() ? usedVacancies : found.getLast().vacancies());
        return due.reversed().stream()
                .filter(wanted -> wanted.value() != null || expected - wanted.ordinal() > room)
                .limit(1)
                .anyMatch(last -> found.reversed().stream()
                        .map(Found::record)
                        .noneMatch(got -> got.ordinal() == last.ordinal() && got.sameAs(last)));
    }

    @Override
    public Optional<Finding> judge(String where, Predicate<Emission> beyondEnd) {
        compare();
        due.forEach(wanted -> miss(wanted, vacancies.getAsLong()));
        for (Found rest : found) {
            if (!beyondEnd.test(rest.record()) && !rest.mayBeAbandoned()) {
                fail(Kind.SURPLUS, rest.record(), "nothing was due, found " + rest.record());
            } else {
                unreplaced.remove(keyOf(rest.record()));
            }
        }
        doubtful.forEach((key, last) -> {
            unreplaced.remove(key);
            if (!isRightLast(last)) {
                fail(Kind.ALTERED, last, last + " stays the last of its key, in place of " + lastDue.get(key));
            }
        });
        unreplaced.values().stream()
                .findFirst()
                .ifPresent(last -> fail(Kind.LOST, last, last + " is missing, and is the last of its key"));
        return Optional.ofNullable(fault)
                .map(first -> new Finding(first.kind(), first.at().timeMs(), where, first.detail()));
    }
}
