package dev.tidewater.core.bin;

import dev.tidewater.core.model.RejectReason;

/// What a check says about a record that is not run.
public sealed interface Admission {
    enum Plain implements Admission {
        ACCEPTED,
        /// It has to be checked again, as if a cell were cold.
        COLD
    }

    record Rejected(RejectReason kind, String reason) implements Admission {}
}
