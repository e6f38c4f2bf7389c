package dev.tidewater.core.table;

import dev.tidewater.api.TableView;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.SetBack;
import dev.tidewater.internal.table.TableVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Gives one writer the shared tables of any time that its inputs ask for.
///
/// It usually has one [TableSpan], which follows the log's end and so runs ahead of the events. A replay from before
/// that gets a span of its own, until it has caught up.
public final class TableCache implements AutoCloseable {
    private static final long ROUND_MS = 1_000;

    /// The most memory that one span's old versions take.
    private static final long MOST_SPAN_BYTES = 16 << 20;

    /// Views' values are kept for at most so many versions, and for no longer than two rounds without use.
    private static final int MOST_HELD = 8;

    private final Log log;
    private final Partition partition;
    private final long spanBytes;

    /// Oldest first.
    private final List<TableSpan> spans = new ArrayList<>();

    /// With the round of their last use, least recent first.
    private final SequencedMap<TableVersion, Long> held = new LinkedHashMap<>();

    private Consumer<Runnable> background = Runnable::run;
    private @Nullable List<SetBack> setBacks;
    private List<TableView<?>> viewsInUse = List.of();

    /// A time that no span will bring, or -1.
    private long missedMs = -1;

    /// In this round, the log has been found to lack the times before this one.
    private long goneBeforeMs;

    private @Nullable String gap;
    private long round;
    private long roundEndsMs = Long.MIN_VALUE;

    /// The last answer, and the times for which it holds.
    private @Nullable TableVersion last;

    private long lastFromMs;
    private long lastUntilMs;

    public TableCache(Log log, Partition partition, long budgetBytes) {
        this.log = log;
        this.partition = partition;
        this.spanBytes = Math.min(budgetBytes, MOST_SPAN_BYTES);
    }

    /// Says where views are computed ahead. Until then, that is on this thread.
    public void setBackground(Consumer<Runnable> given) {
        background = given;
    }

    /// See [TableFold#TableFold]. It reads nothing until it has been told.
    public void heedSetBacks(List<SetBack> all) {
        setBacks = all;
    }

    /// The tables of a time, or null if the caller has to ask again later. It may be called from job code.
    public @Nullable TableVersion at(long timeMs) {
        return lastFromMs <= timeMs && timeMs < lastUntilMs ? last : find(Math.max(0, timeMs));
    }

    private @Nullable TableVersion find(long timeMs) {
        TableSpan span = spanFor(timeMs);
        if (span == null) {
            missedMs = timeMs < goneBeforeMs ? missedMs : timeMs;
            return null;
        }
        TableVersion version = span.ask(timeMs);
        if (version != null) {
            hold(version);
            last = version;
            lastFromMs = timeMs;
            lastUntilMs = span.endOfVersionAt(timeMs);
        }
        return version;
    }

    /// Of two spans that have met, the older gets all questions, and so the other falls out of use.
    private @Nullable TableSpan spanFor(long timeMs) {
        TableSpan nearest = null;
        for (TableSpan span : spans) {
            if (span.has(timeMs)) {
                return span;
            }
            if (span.willHave(timeMs) && (nearest == null || span.untilMs() > nearest.untilMs())) {
                nearest = span;
            }
        }
        return nearest;
    }

    private void hold(TableVersion version) {
        held.putLast(version, round);
        if (held.size() > MOST_HELD) {
            held.pollFirstEntry().getKey().release();
        }
    }

    /// Does a bounded amount of reading, and returns whether it got anywhere.
    public boolean doWork(long nowMs, long presentMs) {
        boolean worked = false;
        if (missedMs >= 0 && setBacks != null) {
            spans.add(new TableSpan(new TableLogReader(log, partition, setBacks, missedMs), missedMs, spanBytes));
            missedMs = -1;
        }
        for (int i = spans.size() - 1; i >= 0; i--) {
            worked |= advance(spans.get(i));
        }
        if (nowMs >= roundEndsMs) {
            roundEndsMs = nowMs + ROUND_MS;
            endRound();
            prepare(presentMs);
        } else if (worked) {
            prepare(presentMs);
        }
        return worked;
    }

    private boolean advance(TableSpan span) {
        try {
            boolean worked = span.advance();
            if (span.hasMissed()) {
                giveUp(span, span.fromMs(), "it begins at " + Instant.ofEpochMilli(span.fromMs()));
            }
            return worked;
        } catch (TrimmedException _) {
            drop(span);
        } catch (LogGapException e) {
            giveUp(span, Long.MAX_VALUE, e.getMessage());
        }
        return true;
    }

    private void giveUp(TableSpan span, long beforeMs, @Nullable String why) {
        goneBeforeMs = beforeMs;
        gap = "inputs wait for shared tables that %s does not hold: %s".formatted(partition, why);
        drop(span);
    }

    private void drop(TableSpan span) {
        spans.remove(span);
        span.close();
    }

    private void endRound() {
        round++;
        lastUntilMs = 0;
        goneBeforeMs = 0;
        spans.forEach(TableSpan::endRound);
        for (TableSpan span : List.copyOf(spans).reversed()) {
            if (!span.isInUse()
                    && spans.stream().anyMatch(other -> !other.equals(span) && other.untilMs() >= span.untilMs())) {
                drop(span);
            }
        }
        List<TableView<?>> read = held.keySet().stream()
                .flatMap(version -> version.takeRead().stream())
                .distinct()
                .toList();
        viewsInUse = read.isEmpty() ? viewsInUse : read;
        while (!held.isEmpty() && held.firstEntry().getValue() < round - 2) {
            held.pollFirstEntry().getKey().release();
        }
    }

    private void prepare(long presentMs) {
        upcoming(presentMs).forEach(version -> {
            hold(version);
            viewsInUse.forEach(view -> version.prepare(view, background));
        });
    }

    private Stream<TableVersion> upcoming(long presentMs) {
        return spans.stream().max(Comparator.comparingLong(TableSpan::untilMs)).stream()
                .flatMap(span -> span.upcoming(presentMs));
    }

    /// What the job's owner should be told now.
    public List<String> takeFlaws(long presentMs) {
        Stream<String> ofLog = Stream.ofNullable(gap);
        gap = null;
        return Stream.concat(ofLog, upcoming(presentMs).limit(1).flatMap(TableVersion::flaws))
                .toList();
    }

    /// The least time that is being asked for and lies beyond all that the log holds, or [Long#MAX_VALUE].
    public long unsettledMs() {
        return spans.stream().mapToLong(TableSpan::unsettledMs).min().orElse(Long.MAX_VALUE);
    }

    /// How many readers it has open.
    int spans() {
        return spans.size();
    }

    @Override
    public void close() {
        spans.forEach(TableSpan::close);
        spans.clear();
    }
}
