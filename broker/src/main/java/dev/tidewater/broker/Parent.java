package dev.tidewater.broker;

/// Ties a process to the one that started it, so that a demo or test leaves nothing behind even if it is killed.
public final class Parent {
    private static final String PROPERTY = "tidewater.parent";

    private Parent() {}

    /// The JVM flag that ties a child to this process.
    public static String flag() {
        return "-D" + PROPERTY + "=" + ProcessHandle.current().pid();
    }

    /// If this process was given the flag, halts it soon after its parent ends.
    public static void watch() {
        Long pid = Long.getLong(PROPERTY);
        if (pid != null) {
            Thread.startVirtualThread(() -> {
                ProcessHandle.of(pid).ifPresent(parent -> parent.onExit().join());
                Runtime.getRuntime().halt(1);
            });
        }
    }
}
