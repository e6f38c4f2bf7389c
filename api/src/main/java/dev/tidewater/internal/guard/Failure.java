package dev.tidewater.internal.guard;

import static java.util.stream.Collectors.joining;

import dev.tidewater.internal.registry.SchemaAwaited;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How a call of job code has failed, and what follows from that.
public record Failure(Kind kind, Throwable thrown) {
    private static final int MAX_TEXT_CHARS = 500;
    private static final int MAX_CAUSES = 8;
    private static final int FRAMES = 16;

    public enum Kind {
        /// The input fails in this way on every machine, so all reject it without a word between them.
        CERTAIN,
        /// It is the input's doing, but another process might get through it. All must agree before any rejects it.
        LIKELY,
        /// It is the machine's doing. The input is never rejected for it.
        MACHINE,
        /// It is a [Hang], which says nothing about whose doing it is. Only an operator has the input rejected.
        STUCK
    }

    /// Judges what a call threw within the usual limits. That may take another call, so `call` has to start by undoing
    /// the last. Returns null if that succeeded, as one does that only needed more stack than its thread had left.
    public static @Nullable Failure of(@Nullable Throwable first, Guard guard, Runnable call) {
        boolean needsStack = first != null && has(first, StackOverflowError.class::isInstance);
        Throwable thrown = needsStack ? guard.runWithin(Limits.USUAL, call) : first;
        return thrown == null ? null : new Failure(kindOf(thrown), thrown);
    }

    /// Makes a call within the generous limits, for so long. No machine has more stack, so an overflow is certain.
    public static @Nullable Failure ofGenerous(Duration time, Guard guard, Runnable call) {
        Throwable thrown = guard.runWithin(Limits.GENEROUS.withTime(time), call);
        if (thrown == null) {
            return null;
        }
        return new Failure(has(thrown, StackOverflowError.class::isInstance) ? Kind.CERTAIN : kindOf(thrown), thrown);
    }

    /// The failure for an exception that every machine would have. Any other is thrown again.
    public static Failure certainOrThrow(RuntimeException thrown) {
        if (kindOf(thrown) != Kind.CERTAIN) {
            throw thrown;
        }
        return new Failure(Kind.CERTAIN, thrown);
    }

    private static Kind kindOf(Throwable thrown) {
        if (hangOf(thrown) != null) {
            return Kind.STUCK;
        }
        if (has(thrown, Failure::isOfMachine)) {
            return Kind.MACHINE;
        }
        boolean isOrdinary = thrown instanceof Exception || thrown instanceof AssertionError;
        return isOrdinary
                        && !has(thrown, cause -> cause instanceof StackOverflowError || cause instanceof LimitExceeded)
                ? Kind.CERTAIN
                : Kind.LIKELY;
    }

    /// Null unless a call that ended with this had run out of time or heap. Every cold cell comes this way.
    static @Nullable Hang hangOf(Throwable thrown) {
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++, cause = cause.getCause()) {
            if (cause instanceof LimitExceeded.Stuck stuck) {
                return new Hang(stuck.why, textOf(stuck.getStackTrace()));
            }
            if (cause instanceof OutOfMemoryError && says(cause, "Java heap space", "GC overhead")) {
                return new Hang("it found the heap full", textOf(cause.getStackTrace()));
            }
        }
        return null;
    }

    private static boolean isOfMachine(Throwable thrown) {
        return switch (thrown) {
            case OutOfMemoryError _ -> says(thrown, "Metaspace", "class space", "native thread", "direct buffer");
            // A class whose initialiser once ran out of room is broken for the life of this process.
            case ExceptionInInitializerError _ ->
                says(thrown, "OutOfMemoryError", "StackOverflowError", "LimitExceeded");
            case LimitExceeded.Tainted _, SchemaAwaited _ -> true;
            // The disk failed under a mapped file, or under the job's jar.
            case InternalError _ -> says(thrown, "unsafe memory access");
            case ClassNotFoundException _ -> thrown.getCause() instanceof IOException;
            default -> false;
        };
    }

    private static boolean says(Throwable thrown, String... words) {
        return Stream.of(words).anyMatch(textOf(thrown)::contains);
    }

    private static boolean has(Throwable thrown, Predicate<Throwable> kind) {
        return causesOf(thrown).stream().anyMatch(kind);
    }

    private static List<Throwable> causesOf(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                .toList();
    }

    /// One line, for the reject's header.
    public String reason() {
        if (thrown instanceof LimitExceeded) {
            return String.valueOf(thrown.getMessage());
        }
        Throwable cause = thrown.getCause();
        boolean saysNothing = thrown instanceof ExceptionInInitializerError && thrown.getMessage() == null;
        return saysNothing && cause != null ? textOf(thrown) + ": " + textOf(cause) : textOf(thrown);
    }

    /// The innermost frames of the first cause, one on each line.
    public String stack() {
        return textOf(causesOf(thrown).getLast().getStackTrace());
    }

    static String textOf(StackTraceElement[] stack) {
        return Arrays.stream(stack)
                .limit(FRAMES)
                .map(StackTraceElement::toString)
                .collect(joining("\n"));
    }

    /// A throwable's own text is job code too.
    private static String textOf(Throwable thrown) {
        try {
            String text = thrown.toString();
            return text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS));
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            return thrown.getClass().getName();
        }
    }
}
