package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.state.Retained;

/// What one prefix of a lane's ledger needs: checkpoints, and the input from the oldest of them on.
public record RecoveryNeeds(Retained checkpoints, long inputFrom) {}
