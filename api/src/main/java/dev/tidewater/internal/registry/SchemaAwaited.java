package dev.tidewater.internal.registry;

import org.jspecify.annotations.Nullable;

/// Unwinds a call whose codec lacks a schema. It says nothing about the input, which is run again later. It is an error
/// so that a job's own `catch` is unlikely to stop it.
public final class SchemaAwaited extends Error {
    private static final int MAX_CAUSES = 8;

    /// Takes a phrase such as "schema 7".
    public SchemaAwaited(String what) {
        super(what + " is not known yet", null, false, false);
    }

    /// Whether a call has ended with one, which a library may have wrapped.
    public static boolean isIn(@Nullable Throwable thrown) {
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++, cause = cause.getCause()) {
            if (cause instanceof SchemaAwaited) {
                return true;
            }
        }
        return false;
    }
}
