package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Stretch;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.wire.OutputPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Reads a sink's partition to find out which of the records that an acceptance has listed are abandoned.
final class ReplacementAudit {
    private static final int RECORDS_AT_ONCE = 4_096;

    private record BinId(int stage, int bin) {}

    /// What it has found of one bin.
    private static final class Tally {
        final OutputCount count;
        final int generation;
        final List<OutputCount.Abandoned> runs = new ArrayList<>();
        /// No record from before the rollback has this ordinal or a higher one.
        long oldTo;

        Tally(OutputCount count, int generation) {
            this.count = count;
            this.generation = generation;
        }

        void abandon(long from, long to) {
            if (from < oldTo) {
                boolean goesOn = !runs.isEmpty() && runs.getLast().toOrdinal() == from;
                runs.add(new OutputCount.Abandoned(
                        generation, goesOn ? runs.removeLast().fromOrdinal() : from, to));
            }
        }
    }

    private final Log log;
    private final int acceptance;
    private final Outcome.Sent listed;
    private final Map<BinId, Tally> tallies = new LinkedHashMap<>();
    private final CompletableFuture<Long> end;
    private @Nullable Stretch stretch;
    private boolean hasOld;
    private boolean hasGivenUp;

    /// @param generations by the count of each of the partition's bins, its lane's last one before the rollback
    ReplacementAudit(Log log, int acceptance, Outcome.Sent listed, Map<OutputCount, Integer> generations) {
        this.log = log;
        this.acceptance = acceptance;
        this.listed = listed;
        generations.forEach(
                (each, generation) -> tallies.put(new BinId(each.stage(), each.bin()), new Tally(each, generation)));
        this.end = log.provenEnd(listed.sink());
    }

    /// Returns whether it is over. If all listed records have expired, it reads no later ones.
    boolean advance() {
        hasGivenUp |= end.isCompletedExceptionally();
        if (hasGivenUp || !end.isDone()) {
            return hasGivenUp;
        }
        long listedTo = Math.min(listed.offsets().to(), end.resultNow());
        if (stretch == null) {
            stretch = new Stretch(
                    log, listed.sink(), new Offsets(Math.min(listed.offsets().from(), listedTo), listedTo));
        }
        try {
            stretch.read(RECORDS_AT_ONCE, this::note);
        } catch (LogGapException _) {
            hasGivenUp = true;
        }
        if (stretch.isDone() && hasOld && stretch.from() < listedTo) {
            stretch = new Stretch(log, listed.sink(), new Offsets(listedTo, end.resultNow()));
        }
        return hasGivenUp || stretch.isDone();
    }

    private void note(LogRecord record) {
        OutputPosition at = OutputPosition.of(record);
        Tally tally = at == null ? null : tallies.get(new BinId(at.stage(), at.bin()));
        if (at == null || tally == null) {
            return;
        }
        OutputCount count = tally.count;
        if (!new OutputStart(count.incarnation(), count.fromOffset(), count.fromMs()).includes(record.offset(), at)) {
            return;
        }
        if (at.generation() > tally.generation) {
            if (at.ordinal() < count.count()) {
                tally.abandon(at.ordinal(), at.ordinal() + 1);
            }
        } else {
            hasOld = true;
            tally.oldTo = Math.max(tally.oldTo, at.ordinal() + 1);
            hasGivenUp |= at.ordinal() >= count.count() && at.timeMs() >= count.reachedMs();
        }
    }

    /// Ends it, and returns null if the replay had not come to every record, or the sink could not be read.
    Logbook.@Nullable Replaced finish() {
        close();
        tallies.values().forEach(tally -> tally.abandon(tally.count.count(), tally.oldTo));
        return hasGivenUp
                ? null
                : new Logbook.Replaced(
                        acceptance,
                        listed.sink(),
                        tallies.values().stream()
                                .filter(tally -> !tally.runs.isEmpty())
                                .map(tally ->
                                        new Logbook.Replaced.OfBin(tally.count.stage(), tally.count.bin(), tally.runs))
                                .toList());
    }

    void close() {
        if (stretch != null) {
            stretch.close();
        }
    }
}
