package dev.tidewater.node.local;

/// Hooks that clean up after Ctrl-C.
public final class ShutdownHooks {
    private ShutdownHooks() {}

    /// Withdraws a hook whose work is over.
    public static void remove(Thread hook) {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException shuttingDown) {
            // The hook is running, and the JVM waits for it.
        }
    }
}
