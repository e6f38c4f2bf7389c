package dev.tidewater.core.worker.lane;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.worker.checkpoint.StandbyRenewal;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import java.util.BitSet;
import java.util.function.BiPredicate;

/// Sums up for the leader how far a writer is with the bins that it follows in one lane.
final class FollowerReport {
    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Cursors cursors;
    private final StandbyRenewal renewal;
    /// Only a new pin, checkpoint or copy can make a bin outdated.
    private final BitSet unsurveyed;

    private long missingBytes;
    private BinSet outdated = BinSet.EMPTY;

    FollowerReport(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            Cursors cursors,
            StandbyRenewal renewal,
            BinChanges changes) {
        this.unsurveyed = changes.watch(BinChanges.Kind.HOLDING, BinChanges.Kind.LEDGER);
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.cursors = cursors;
        this.renewal = renewal;
    }

    /// Finds what takes a look at each bin.
    void survey() {
        missingBytes = cursors.all().stream().mapToLong(Cursor::missingBytes).sum() + renewal.missingBytes();
        outdated.stream().forEach(unsurveyed::set);
        outdated = BinSet.EMPTY;
        BinSet due = renewal.due();
        for (Cursor cursor : cursors.all()) {
            if (cursor.isStandby() && !due.isEmpty()) {
                outdated = outdated.union(cursor.unassigned().intersect(due));
            }
            if (!cursor.isKeepingUp()) {
                BinSet bins = cursor.unassigned().intersect(BinSet.copyOf(unsurveyed));
                outdated = outdated.union(startedTooEarly(cursor, bins)).union(overtaken(cursor, bins));
                if (cursor.isWarm()) {
                    bins.stream().forEach(unsurveyed::clear);
                }
            }
        }
    }

    /// The bins whose pin was old already when they were loaded, and has since been followed by a newer checkpoint.
    /// The time that loading takes does not count, or a large bin would start again and again.
    private BinSet startedTooEarly(Cursor cursor, BinSet bins) {
        return where(
                bins,
                (pin, current) -> cursor.position() < current.offset()
                        && pin.takenMs() > 0
                        && current.takenMs() - pin.takenMs() > Holding.SHORT_REPLAY_MS + 2 * cursor.ageMs());
    }

    private BinSet overtaken(Cursor cursor, BinSet bins) {
        return !cursor.isStandby() || !cursor.isWarm()
                ? BinSet.EMPTY
                : BinSet.of(bins.stream()
                        .filter(bin -> requireNonNull(cursor.member(bin))
                                .gainsByLoading(ledger.status(bin).current())));
    }

    private BinSet where(BinSet bins, BiPredicate<Checkpoint, Checkpoint> pinAndCurrent) {
        return BinSet.of(bins.stream().filter(bin -> {
            BinStatus status = ledger.status(bin);
            Checkpoint pin = status.pins().get(context.writer().id());
            return pin != null && pinAndCurrent.test(pin, status.current());
        }));
    }

    /// @param heldBins how many the writer holds, with those that are not on a cursor yet
    /// @param mayBeReady whether bins that are level need nothing more
    WorkerMessage.Followed take(int heldBins, boolean mayBeReady) {
        BinSet ready = BinSet.EMPTY;
        BinSet warm = BinSet.EMPTY;
        long behindMs = 0;
        long standbyBehindMs = 0;
        int loadedBins = 0;
        boolean areCopied = true;
        for (Cursor cursor : cursors.all()) {
            BinSet following = cursor.following();
            loadedBins += cursor.members().size();
            boolean isLevel = cursor.isLevel() || (cursor.isStuck() && isOwnerStuck(following));
            ready = isLevel && mayBeReady && !cursor.isStandby() ? ready.union(following) : ready;
            warm = isLevel || cursor.isKeepingUp() ? warm.union(following) : warm;
            if (cursor.isStuck()) {
                continue;
            }
            if (cursor.isStandby()) {
                standbyBehindMs = Math.max(standbyBehindMs, cursor.isWarm() ? cursor.behindMs() : 0);
            } else if (!following.isEmpty()) {
                areCopied &= cursor.isWarm();
                behindMs = Math.max(behindMs, cursor.behindMs());
            }
        }
        return new WorkerMessage.Followed(
                lane,
                ready,
                missingBytes,
                warm,
                outdated,
                areCopied && loadedBins == heldBins ? behindMs : null,
                standbyBehindMs);
    }

    /// Once the owner has got past a stuck input, a copy that stands there falls behind.
    private boolean isOwnerStuck(BinSet bins) {
        return ledger.stuck().open().anyMatch(input -> bins.contains(input.bin()));
    }
}
