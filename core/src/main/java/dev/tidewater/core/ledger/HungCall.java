package dev.tidewater.core.ledger;

import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.core.model.Writer;
import org.jspecify.annotations.Nullable;

/// What a process says of the call for which it is replaced.
///
/// @param atMs when, by the log's clock
/// @param timeMs the call's logical time
/// @param input null for a rehearsal, which proves nothing against its input
/// @param lastOfKey the latest rejected input of its key, as far as the writer knew
public record HungCall(
        Writer writer,
        long atMs,
        int bin,
        long timeMs,
        @Nullable InputId input,
        long keyId,
        @Nullable InputId lastOfKey,
        Hang hang) {}
