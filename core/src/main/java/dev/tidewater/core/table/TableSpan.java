package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableVersion;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The versions of a stretch of time, and the reader that extends it. Old versions go as new ones come, but never one
/// that may still be asked for. A span that is full of those stops reading.
final class TableSpan implements AutoCloseable {
    /// Most replays begin within this time of the present, and then need no reader of their own.
    private static final long KEPT_MS = 600_000;

    /// Views are computed ahead for so many versions.
    private static final int PREPARED = 3;

    private record Version(TableVersion tables, long bytes) {}

    private final TableLogReader reader;
    private final long budgetBytes;
    private final long wantedMs;
    private final NavigableMap<Long, Version> versions = new TreeMap<>();
    private long untilMs;
    private long bytes;

    /// The least times that were asked for in this round and in the last.
    private long askedMs;

    private long askedBeforeMs = Long.MAX_VALUE;
    private long lastAskedMs;

    TableSpan(TableLogReader reader, long wantedMs, long budgetBytes) {
        this.reader = reader;
        this.wantedMs = wantedMs;
        this.askedMs = wantedMs;
        this.budgetBytes = budgetBytes;
    }

    long fromMs() {
        return versions.isEmpty() ? wantedMs : versions.firstKey();
    }

    long untilMs() {
        return untilMs;
    }

    boolean has(long timeMs) {
        return fromMs() <= timeMs && timeMs < untilMs;
    }

    /// Whether reading on will bring a time that it does not have yet.
    boolean willHave(long timeMs) {
        return fromMs() <= timeMs && !isFull();
    }

    /// Whether the log turned out to begin after the time that it was opened for.
    boolean hasMissed() {
        return neededMs() <= wantedMs && wantedMs < fromMs();
    }

    /// Notes that a time is needed, and gives its version if that has been read.
    @Nullable
    TableVersion ask(long timeMs) {
        askedMs = Math.min(askedMs, timeMs);
        lastAskedMs = timeMs;
        return has(timeMs) ? requireNonNull(versions.floorEntry(timeMs)).getValue().tables : null;
    }

    /// The end of what is known of the version of a time that it has.
    long endOfVersionAt(long timeMs) {
        return requireNonNullElse(versions.higherKey(timeMs), untilMs);
    }

    /// Returns whether it got anywhere.
    boolean advance() {
        return !isFull() && reader.advance((fold, _) -> take(fold));
    }

    private boolean take(TableFold fold) {
        Map<String, Rows> rows = fold.state().rows();
        Map<String, Rows> before = versions.isEmpty()
                ? rows
                : versions.lastEntry().getValue().tables.tables();
        if (versions.isEmpty() || !rows.equals(before)) {
            Version next = new Version(new TableVersion(rows), bytesAdded(before, rows));
            Version replaced = versions.put(fold.fromMs(), next);
            bytes += next.bytes - (replaced == null ? 0 : replaced.bytes);
        }
        untilMs = fold.state().untilMs();
        dropOld();
        return !isFull();
    }

    private static long bytesAdded(Map<String, Rows> before, Map<String, Rows> after) {
        return after.values().stream()
                .filter(rows -> !before.containsValue(rows))
                .mapToLong(Rows::ownBytes)
                .sum();
    }

    private void dropOld() {
        while (versions.size() > 1) {
            long endMs = endOfVersionAt(versions.firstKey());
            if (endMs > neededMs() || (!isFull() && endMs > untilMs - KEPT_MS)) {
                return;
            }
            bytes -= versions.pollFirstEntry().getValue().bytes;
        }
    }

    private boolean isFull() {
        return bytes > budgetBytes && versions.size() > 2 * PREPARED;
    }

    private long neededMs() {
        return Math.min(askedMs, askedBeforeMs);
    }

    /// See [TableCache#unsettledMs].
    long unsettledMs() {
        return neededMs() >= untilMs && reader.atEnd() ? neededMs() : Long.MAX_VALUE;
    }

    boolean isInUse() {
        return neededMs() != Long.MAX_VALUE;
    }

    void endRound() {
        askedBeforeMs = askedMs;
        askedMs = Long.MAX_VALUE;
        dropOld();
    }

    /// The versions that are likely to be asked for next.
    Stream<TableVersion> upcoming(long presentMs) {
        Long first = versions.floorKey(isInUse() ? lastAskedMs : presentMs);
        return versions.tailMap(requireNonNullElse(first, Long.MIN_VALUE)).values().stream()
                .limit(PREPARED)
                .map(Version::tables);
    }

    @Override
    public void close() {
        reader.close();
    }
}
