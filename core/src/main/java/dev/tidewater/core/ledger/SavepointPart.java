package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.LaneLedger.Verdict.notedIf;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.state.CheckpointId;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// The part of a [LaneLedger] that says how far the lane has got with a savepoint.
final class SavepointPart {
    private final OwnershipPart ownership;
    private final LossPart losses;
    private @Nullable Saving saving;

    SavepointPart(OwnershipPart ownership, LossPart losses) {
        this.ownership = ownership;
        this.losses = losses;
    }

    Verdict onOrdered(long by, SaveOrder order) {
        return notedIf(by == ownership.term(), () -> order(order));
    }

    /// Nothing takes a lane past the stop of its rollback.
    private void order(@Nullable SaveOrder asked) {
        Rollback.Stop stop = losses.rewinds().stop();
        SaveOrder order =
                stop == null || (asked != null && stop.allows(asked.stops(), asked.timeMs())) ? asked : stop.pause();
        saving = order == null ? null : Saving.begin(order, ownership.all(), saving);
    }

    Verdict onSaved(LedgerRecord.Saved saved) {
        boolean hasFiles = saved.checkpoint().sequence() > 0;
        if (hasFiles && !ownership.settle(saved.checkpoint())) {
            return Verdict.IGNORED;
        }
        BinSet valid = BinSet.of(saved.parts().stream()
                .flatMapToInt(part -> part.bins().stream()
                        .filter(bin -> ownership.decides(part.generation(), bin)
                                && (!hasFiles || ownership.status(bin).keeps(part.base())))));
        return changeSaving(saved.order(), now -> now.saved(saved.checkpoint(), valid, saved.place(), saved.sent()));
    }

    Verdict onExported(long order, Share share) {
        return changeSaving(order, now -> now.exported(share));
    }

    Verdict onUnsaved(LedgerRecord.Unsaved unsaved) {
        return changeSaving(unsaved.order(), now -> now.isHinderedBy(unsaved) ? now.failed(unsaved) : now);
    }

    private Verdict changeSaving(long order, UnaryOperator<Saving> change) {
        if (saving == null || saving.order().id() != order) {
            return Verdict.IGNORED;
        }
        saving = change.apply(saving);
        return Verdict.NOTED;
    }

    void onRejected(Rejection rejection) {
        saving = saving == null ? null : saving.rejected(rejection);
    }

    /// A savepoint counts output by channel, so one that is under way has to begin again.
    void onRewired() {
        if (saving != null && !saving.order().stops()) {
            saving = saving.failed(
                    new LedgerRecord.Unsaved(saving.order().id(), BinSet.EMPTY, OutgrownException.REASON, true));
        }
    }

    void onTookOver() {
        saving = null;
    }

    /// The [LossPart] must have seen the record.
    void onResumed(int format) {
        // An acceptance ends any resize, also one that the cluster's ledger has lost.
        if (losses.rewinds().stop() != null
                || (format >= Formats.SIXTH && saving != null && saving.order().pauses())) {
            saving = null;
            order(null);
        } else if (saving != null) {
            saving = saving.failed(
                    new LedgerRecord.Unsaved(saving.order().id(), BinSet.EMPTY, "a loss has been accepted", true));
        }
    }

    /// Adds the checkpoints that have yet to be exported.
    void retain(Map<CheckpointId, BinSet> live) {
        if (saving != null) {
            saving.toExport().forEach(stored -> live.put(stored.checkpoint(), stored.bins()));
        }
    }

    @Nullable
    Saving saving() {
        return saving;
    }

    void load(Snapshot snapshot) {
        saving = snapshot.saving();
    }
}
