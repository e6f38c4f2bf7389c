package dev.tidewater.core.ledger;

import dev.tidewater.api.guard.InputId;
import org.jspecify.annotations.Nullable;

/// The decision that an input is rejected, whatever the job's code would make of it on another replay.
///
/// @param offset of the event in this lane, or [#NO_OFFSET] for a timer or an exchange's record
/// @param what the input, in words for an operator
/// @param key the start of its key, as text
/// @param stack where the job's code was, one frame on each line; only the latest decisions keep it
public record Rejection(
        int bin,
        InputId input,
        long offset,
        String what,
        String key,
        String reason,
        @Nullable String stack) {
    public static final long NO_OFFSET = -1;

    Rejection withoutStack() {
        return new Rejection(bin, input, offset, what, key, reason, null);
    }
}
