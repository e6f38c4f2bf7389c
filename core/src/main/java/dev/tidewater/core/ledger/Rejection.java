package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.internal.guard.InputId;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The decision that an input is rejected, whatever the job's code would make of it on another replay.
///
/// @param offset of the event in this lane, or [#NO_OFFSET] for a timer or an exchange's record
/// @param what the input, in words for an operator
/// @param key the start of its key, as text
/// @param keyId a digest of the whole key, or [#NO_KEY_ID] if the decision says nothing about the key's earlier inputs
/// @param stack where the job's code was, one frame on each line; only the latest decisions keep it
public record Rejection(
        int bin,
        InputId input,
        long offset,
        String what,
        String key,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long keyId,
        String reason,
        @Nullable String stack) {
    public static final long NO_OFFSET = -1;
    public static final long NO_KEY_ID = 0;

    /// One line, with the stack indented beneath it. The reason may quote the input.
    public String forLog() {
        return Stream.concat(
                        Stream.of(what + " with the key " + key + ": " + reason),
                        stack == null ? Stream.empty() : stack.lines())
                .map(UsersText::line)
                .collect(Collectors.joining("\n\t"));
    }

    Rejection withoutStack() {
        return new Rejection(bin, input, offset, what, key, keyId, reason, null);
    }

    Rejection withoutKeyId() {
        return new Rejection(bin, input, offset, what, key, NO_KEY_ID, reason, stack);
    }
}
