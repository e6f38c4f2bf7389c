package dev.tidewater.core.ledger;

import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Takeover;
import org.jspecify.annotations.Nullable;

/// The part of a [LaneLedger] that says whether the lane has taken the output over from the layout before a resize.
final class ResizePart {
    private final Splice splice;
    private final @Nullable Resizing resizing;
    private @Nullable Takeover takeover;

    /// @param resizing null unless the lane's stage comes from a resize
    ResizePart(Splice splice, @Nullable Resizing resizing) {
        this.splice = splice;
        this.resizing = resizing;
    }

    void onTookOver(Takeover agreed) {
        takeover = agreed;
        splice.heed(agreed);
    }

    boolean awaitsTakeover() {
        return takeover == null && resizing != null;
    }

    @Nullable
    Takeover takeover() {
        return takeover == null && resizing != null ? resizing.takeover() : takeover;
    }

    Splice splice() {
        return splice;
    }

    boolean mayReplayFormerLayout(OwnershipPart ownership) {
        return resizing != null
                && ownership.groups().stream()
                        .map(group -> group.status().previous())
                        .anyMatch(start -> splice.isBefore(start.offset()) || splice.isSilentAt(start.timeMs()));
    }

    /// Null unless the ledger itself has it.
    @Nullable
    Takeover store() {
        return takeover;
    }

    void load(Snapshot snapshot) {
        takeover = snapshot.takeover();
        splice.heed(takeover);
    }
}
