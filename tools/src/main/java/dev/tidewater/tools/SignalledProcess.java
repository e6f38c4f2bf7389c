package dev.tidewater.tools;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.tidewater.node.local.LocalCluster;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/// A process that is stopped and resumed by signals. One that has ended gets none, since its id may be another's by
/// now.
public record SignalledProcess(ProcessHandle process) implements Machine {
    private static final int SIGCONT = 18;
    private static final int SIGSTOP = 19;
    private static final MethodHandle KILL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

    public static SignalledProcess of(long pid) {
        return new SignalledProcess(ProcessHandle.of(pid).orElseThrow());
    }

    public static SignalledProcess of(LocalCluster nodes, String name) {
        return of(nodes.nodes().stream()
                .filter(node -> node.name().equals(name))
                .findAny()
                .orElseThrow()
                .pid());
    }

    @Override
    public void stop() {
        signal(SIGSTOP);
    }

    @Override
    public void resume() {
        signal(SIGCONT);
    }

    private void signal(int number) {
        if (!process.isAlive()) {
            return;
        }
        try {
            var _ = (int) KILL.invokeExact((int) process.pid(), number);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
