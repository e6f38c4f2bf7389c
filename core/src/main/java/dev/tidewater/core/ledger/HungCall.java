package dev.tidewater.core.ledger;

import dev.tidewater.core.model.Writer;
import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.internal.guard.InputId;
import org.jspecify.annotations.Nullable;
/// What a process says of the call for which it is replaced.
///
/// @param atMs when, by the log's clock
/// @param timeMs the call's logical time
/// @param input null for a rehearsal or for the adding up of a total, which no input answers for
/// @param keyId see [Rejection#keyId]
/// @param name null if there is no input, and from releases before 0.5.0
/// @param attempt the [StuckInput#attempt] that the call was, or 0 for an ordinary call

public record HungCall(
        Writer writer,
        long atMs,
        int bin,
        long timeMs,
        @Nullable InputId input,
        long keyId,
        @Nullable Name name,
        int attempt,
        Symptom hang) {
    /// The attempt of one that only describes an input which is [StuckInput.Phase#FAILING].
    public static final int NO_HANG = -1;

    /// Tells an operator which input it is. The first fields are those of a [Rejection].
    ///
    /// @param arrival its offset if it is an event of this lane, even one that has waited, and otherwise 0
    public record Name(long offset, String what, String key, long arrival) {}

    /// The stored form of a [Hang].
    public record Symptom(String why, String stack) {
        public static Symptom of(Hang hang) {
            return new Symptom(hang.why(), hang.stack());
        }
    }

    /// Of a call that no input answers for.
    public static HungCall withoutInput(Writer writer, long atMs, int bin, long timeMs, Hang hang) {
        return new HungCall(writer, atMs, bin, timeMs, null, Rejection.NO_KEY_ID, null, 0, Symptom.of(hang));
    }

    public Failure failure() {
        return new Hang(hang.why(), hang.stack()).failure();
    }
}
