package dev.tidewater.api.guard;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How a call of job code has failed, and whose doing that is.
public record Failure(Blame blame, Throwable thrown) {
    private static final int MAX_TEXT_CHARS = 500;
    private static final int MAX_CAUSES = 8;
    private static final int FRAMES = 16;
    /// An input that runs out of memory is blamed only if the heap is no fuller than this without it.
    private static final double ROOMY_HEAP = 0.5;

    private static final Object HEAP_TRIAL = new Object();

    public enum Blame {
        /// The input's, and it fails in this way on every machine, so all reject it without a word between them.
        CERTAIN,
        /// The input's, but another process might get through it. All must agree before any rejects it.
        LIKELY,
        /// The machine's. The input is never rejected for it.
        MACHINE
    }

    /// Judges what a call threw within the usual limits. That may take another call, so `call` has to start by undoing
    /// the last. Returns null if that succeeded, as one does that only needed more stack than its thread had left.
    public static @Nullable Failure of(@Nullable Throwable first, Guard guard, Runnable call, Runnable release) {
        boolean needsStack = first != null && has(first, StackOverflowError.class::isInstance);
        return judge(needsStack ? guard.runWithin(Limits.USUAL, call) : first, Limits.USUAL, guard, call, release);
    }

    /// Makes a call within generous limits. No machine has more stack than that, so an overflow is certain.
    public static @Nullable Failure ofGenerous(Guard guard, Runnable call, Runnable release) {
        Throwable thrown = guard.runWithin(Limits.GENEROUS, call);
        return thrown != null && has(thrown, StackOverflowError.class::isInstance)
                ? new Failure(Blame.CERTAIN, thrown)
                : judge(thrown, Limits.GENEROUS, guard, call, release);
    }

    /// @param release drops what the engine holds of the failed call's effects
    private static @Nullable Failure judge(
            @Nullable Throwable thrown, Limits limits, Guard guard, Runnable call, Runnable release) {
        if (thrown == null || !has(thrown, Failure::isOfHeap)) {
            return thrown == null ? null : new Failure(blameFor(thrown), thrown);
        }
        // One at a time, so that an input is not blamed for the memory that another took.
        synchronized (HEAP_TRIAL) {
            release.run();
            if (Heap.liveShare() > ROOMY_HEAP) {
                return new Failure(Blame.MACHINE, thrown);
            }
            Throwable again = guard.runWithin(limits, call);
            if (again != null && has(again, Failure::isOfHeap)) {
                release.run();
                return new Failure(Heap.liveShare() > ROOMY_HEAP ? Blame.MACHINE : Blame.LIKELY, again);
            }
            return again == null ? null : new Failure(blameFor(again), again);
        }
    }

    private static Blame blameFor(Throwable thrown) {
        if (has(thrown, Failure::isOfMachine)) {
            return Blame.MACHINE;
        }
        boolean isOrdinary = thrown instanceof Exception || thrown instanceof AssertionError;
        return isOrdinary
                        && !has(thrown, cause -> cause instanceof StackOverflowError || cause instanceof LimitExceeded)
                ? Blame.CERTAIN
                : Blame.LIKELY;
    }

    private static boolean isOfHeap(Throwable thrown) {
        return thrown instanceof LimitExceeded.OfHeap || (thrown instanceof OutOfMemoryError && !isOfMachine(thrown));
    }

    private static boolean isOfMachine(Throwable thrown) {
        return switch (thrown) {
            case OutOfMemoryError _ -> says(thrown, "Metaspace", "class space", "native thread", "direct buffer");
            // A class whose initialiser once ran out of room is broken for the life of this process.
            case ExceptionInInitializerError _ -> says(thrown, "OutOfMemoryError", "StackOverflowError", "OfHeap");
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
        return thrown instanceof LimitExceeded.OfHang hang
                ? hang.stack
                : textOf(causesOf(thrown).getLast().getStackTrace());
    }

    /// Whether to try the input again may cost the process.
    public boolean isHang() {
        return thrown instanceof LimitExceeded.OfHang;
    }

    /// Whether the call was stopped in a wait, for which another input's work may be to blame.
    public boolean isStoppedWait() {
        return thrown instanceof LimitExceeded.OfWait;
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
