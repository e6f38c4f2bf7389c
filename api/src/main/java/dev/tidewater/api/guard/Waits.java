package dev.tidewater.api.guard;

import java.io.IOException;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tells a call that waits where no error reaches it from one that waits for the machine, or for another input's call.
final class Waits {
    /// The log's reader or the jar's disk may be stuck, or the watchdog may be collecting garbage.
    private static final Set<String> OF_MACHINE =
            Set.of("java.io.PrintStream", "java.lang.ClassLoader", "java.lang.Runtime");

    private Waits() {}

    /// Where Linux describes the calling thread.
    static @Nullable Path statusOfThisThread() {
        try {
            return Path.of("/proc/thread-self/stat").toRealPath();
        } catch (IOException _) {
            return null;
        }
    }

    /// Whether a guard's call sleeps in native code, or waits for a monitor, on its own account.
    static boolean isBlocked(Guard guard, ThreadMXBean threads) {
        long self = guard.thread.threadId();
        ThreadInfo info = threads.getThreadInfo(self);
        if (info == null || !(info.isInNative() || info.getThreadState() == Thread.State.BLOCKED)) {
            return false;
        }
        return isAsleep(guard.status) && !waitsForOthers(self, threads);
    }

    /// And is neither waiting for a processor nor for a disk.
    private static boolean isAsleep(@Nullable Path status) {
        try {
            String text = status == null ? ") S" : Files.readString(status);
            return text.startsWith(") S", text.lastIndexOf(')'));
        } catch (IOException _) {
            return false;
        }
    }

    /// Follows the owners of the locks. In a deadlock that includes it, a call waits for itself.
    private static boolean waitsForOthers(long self, ThreadMXBean threads) {
        Set<Long> seen = new HashSet<>();
        boolean meetsCall = false;
        long id = self;
        for (ThreadInfo info;
                id > 0 && seen.add(id) && (info = threads.getThreadInfo(id, Integer.MAX_VALUE)) != null; ) {
            if (Stream.of(info.getStackTrace())
                    .map(StackTraceElement::getClassName)
                    .anyMatch(Waits::isOfMachine)) {
                return true;
            }
            meetsCall |= id != self && Watchdog.isWatching(id);
            id = info.getLockOwnerId();
        }
        return meetsCall && id != self;
    }

    private static boolean isOfMachine(String className) {
        return OF_MACHINE.contains(className) || className.startsWith(CallWatch.STATE);
    }
}
