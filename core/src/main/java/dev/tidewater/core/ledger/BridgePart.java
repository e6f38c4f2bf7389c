package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.LaneLedger.Verdict.notedIf;

import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.wire.FerryFence;
import java.util.Objects;

/// The part of a [LaneLedger] that says how far a bridge has copied the partitions that the lane merges.
final class BridgePart {
    private final JobSpec spec;
    private final LossPart losses;
    private Progress bridged = Progress.NONE;

    BridgePart(JobSpec spec, LossPart losses) {
        this.spec = spec;
        this.losses = losses;
    }

    Verdict onBridged(Progress progress, int rollback, int format) {
        boolean isFencedOff = FerryFence.isDue(spec, format)
                && !progress.fenced()
                && !progress.offsets().isEmpty();
        return notedIf(
                rollback == losses.rewinds().rollbackNumber() && !isFencedOff, () -> bridged = bridged.plus(progress));
    }

    void restartAt(Progress progress) {
        bridged = progress;
    }

    Progress bridged() {
        return bridged;
    }

    void load(Snapshot snapshot) {
        bridged = Objects.requireNonNullElse(snapshot.bridged(), Progress.NONE);
    }
}
