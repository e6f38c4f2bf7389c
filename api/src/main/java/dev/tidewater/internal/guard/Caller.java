package dev.tidewater.internal.guard;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/// A thread that runs job code.
///
/// @param status where Linux describes it, or null on another system
record Caller(Thread thread, @Nullable Path status) {
    static Caller current() {
        try {
            return new Caller(
                    Thread.currentThread(), Path.of("/proc/thread-self/stat").toRealPath());
        } catch (IOException _) {
            return new Caller(Thread.currentThread(), null);
        }
    }

    /// Whether it runs or waits for a processor. Java also calls a thread runnable that waits in native code, or for
    /// a class.
    boolean wantsProcessor() {
        if (status == null) {
            return thread.getState() == Thread.State.RUNNABLE;
        }
        try {
            String text = Files.readString(status);
            return text.startsWith(") R", text.lastIndexOf(')'));
        } catch (IOException _) {
            return true; // It has ended.
        }
    }
}
