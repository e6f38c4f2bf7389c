package dev.tidewater.broker;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/// Replaces this process by a fresh one with the same command and id. To the cluster that is a crash and a start, but
/// it needs no supervisor.
@SuppressWarnings("restricted")
public final class Restart {
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int STANDARD_ERROR = 2;

    private final String java =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();
    private final List<String> command;

    /// Takes the words as they were given. The JVM's own list has those of `@FILE` in it, which may be secrets.
    public Restart() throws IOException {
        String words = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
        command = List.of(words.substring(0, words.length() - 1).split("\0", -1));
    }

    /// It never returns.
    public void now() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocate(ADDRESS, command.size() + 1);
            for (int i = 0; i < command.size(); i++) {
                words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i), ISO_8859_1));
            }
            MethodHandle execute = function("execv", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
            MethodHandle control = function(
                    "fcntl",
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
                    Linker.Option.firstVariadicArg(2));
            // Otherwise its sockets would stay open, with nobody behind them.
            for (int file : openFiles()) {
                int _ = (int) control.invokeExact(file, F_SETFD, FD_CLOEXEC);
            }
            int _ = (int) execute.invokeExact(arena.allocateFrom(java), words);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the C library", e);
        }
        throw new IllegalStateException("cannot run " + java);
    }

    private static int[] openFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("/dev/fd"))) {
            return files.mapToInt(file -> Integer.parseInt(String.valueOf(file.getFileName())))
                    .filter(file -> file > STANDARD_ERROR)
                    .toArray();
        }
    }

    private static MethodHandle function(String name, FunctionDescriptor signature, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
    }
}
