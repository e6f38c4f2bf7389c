package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Kept;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What all lanes go on from after an acceptance.

sealed interface Basis permits PointBasis, KeptBasis {
    /// The restore point to which bins go back, if any do.
    @Nullable
    RestorePoint point();

    /// Gives a lane its checkpoints, and a bridge its progress.
    Footing footing(LaneId lane, Footing present);

    /// See [dev.tidewater.core.ledger.Rollback#passed].
    @Nullable
    Offsets passed(LaneId lane);

    /// An offset of a lane that has lost records. None before it has come since, and no output that the point vouches
    /// for follows from a later one that is left.
    long intactTo(Partition lane);

    /// Null unless state is kept.
    default @Nullable Kept kept(LaneId lane) {
        return null;
    }

    /// Null unless the replay [Damage#stops].
    Rollback.@Nullable Stop stop(LaneId lane);

    /// See [Outcome#givenUp].
    default List<Partition> givenUp() {
        return List.of();
    }

    /// See [Outcome#unreplaced].
    default List<Outcome.Unreplaced> unreplaced() {
        return List.of();
    }

    /// Whether a lane's replay gives again all of its output that a sink may have lost.
    boolean remakesAll(LaneId lane, Partition sink);

    /// An offset before which a replay gives all of a sink's records again, or 0.
    long vouchedTo(Stage stage, Partition sink);
}
