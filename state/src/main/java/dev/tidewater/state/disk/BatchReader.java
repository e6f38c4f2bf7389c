package dev.tidewater.state.disk;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tidewater.state.memory.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/// Hands Linux many small reads of a directory's files in one call (`io_submit`), past the page cache. A thread then
/// sleeps once for them all, where a read of its own costs it three times the processor time. Thread-safe.
///
/// It promises nothing: a read that it leaves undone, for whatever reason, has to be made the ordinary way.
final class BatchReader {
    /// The numbers of system calls, and `O_DIRECT`.
    private record Platform(int setup, int destroy, int submit, int getEvents, int openAt, int close, int direct) {}

    /// The kernel's queue for one batch at a time, and the memory that it reads into.
    private record Context(long id, long buffer) {}

    private static final Map<String, Platform> PLATFORMS = Map.of(
            "Linux amd64", new Platform(206, 207, 209, 208, 257, 3, 0x4000),
            "Linux aarch64", new Platform(0, 1, 2, 4, 56, 57, 0x10000));
    private static final int O_CLOEXEC = 0x80000;
    private static final int MAX_OPEN_FILES = 1024;
    /// Larger reads gain nothing here, and would make the buffer large.
    private static final long MAX_SPAN_BYTES = 16 << 10;

    /// `struct iocb` and `struct io_event`, which both start with a tag of the caller's.
    private static final int REQUEST_BYTES = 64;

    private static final int REQUEST_FILE = 20;
    private static final int REQUEST_BUFFER = 24;
    private static final int REQUEST_LENGTH = 32;
    private static final int REQUEST_OFFSET = 40;
    private static final int EVENT_BYTES = 32;
    private static final int EVENT_RESULT = 16;

    private static final MethodHandle SYSCALL = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));

    private final Platform platform;
    private final Path directory;
    private final Map<String, Integer> files = new ConcurrentHashMap<>();
    /// Shared from looking a descriptor up until the kernel has taken it. Otherwise it could by then be another file's.
    private final ReadWriteLock descriptors = new ReentrantReadWriteLock();

    private final Deque<Context> idleContexts = new ArrayDeque<>();

    private BatchReader(Platform platform, Path directory) {
        this.platform = platform;
        this.directory = directory.toAbsolutePath();
    }

    /// Null on other systems.
    static @Nullable BatchReader of(Path directory) {
        Platform platform = PLATFORMS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        return platform == null ? null : new BatchReader(platform, directory);
    }

    /// Takes at most [Disk#MAX_READS].
    void read(List<Disk.Read> wanted) {
        List<Disk.Read> reads =
                wanted.stream().filter(read -> span(read) <= MAX_SPAN_BYTES).toList();
        Context context = reads.isEmpty() ? null : takeContext();
        if (context == null) {
            return;
        }
        if (files.size() > MAX_OPEN_FILES) {
            files.keySet().stream().limit(Disk.MAX_READS).toList().forEach(this::forget);
        }
        int count = reads.size();
        long[] buffers = new long[count + 1];
        buffers[0] = context.buffer();
        try (Arena arena = Arena.ofConfined()) {
            for (int i = 0; i < count; i++) {
                buffers[i + 1] = buffers[i] + span(reads.get(i));
            }
            MemorySegment events = arena.allocate((long) count * EVENT_BYTES, Long.BYTES);
            long submitted = submit(context.id(), reads, buffers, arena);
            // The buffer must outlive every read, and waiting fails only when a signal interrupts it.
            for (long ended = 0; ended < submitted; ) {
                long left = submitted - ended;
                ended += Math.max(
                        0,
                        call(platform.getEvents(), context.id(), left, left, events.address() + ended * EVENT_BYTES));
            }
            for (long event = 0; event < submitted * EVENT_BYTES; event += EVENT_BYTES) {
                int i = (int) events.get(JAVA_LONG, event);
                Disk.Read read = reads.get(i);
                long skipped = read.offset - DirectIo.roundDown(read.offset);
                if (events.get(JAVA_LONG, event + EVENT_RESULT) >= skipped + read.into.length) {
                    MemorySegment.copy(Memory.ALL, JAVA_BYTE, buffers[i] + skipped, read.into, 0, read.into.length);
                    read.done = true;
                }
            }
        }
        giveContext(context);
    }

    /// Closes a file, whose room on the disk is not free until then.
    void forget(String name) {
        Integer file;
        descriptors.writeLock().lock();
        try {
            file = files.remove(name);
        } finally {
            descriptors.writeLock().unlock();
        }
        if (file != null) {
            call(platform.close(), file, 0, 0, 0);
        }
    }

    synchronized void close() {
        List.copyOf(files.keySet()).forEach(this::forget);
        for (Context context : idleContexts) {
            call(platform.destroy(), context.id(), 0, 0, 0);
            Memory.free(context.buffer());
        }
        idleContexts.clear();
    }

    /// Returns how many of the first reads the kernel has taken.
    private long submit(long context, List<Disk.Read> reads, long[] buffers, Arena arena) {
        MemorySegment requests = arena.allocate((long) reads.size() * REQUEST_BYTES, Long.BYTES);
        MemorySegment pointers = arena.allocate(JAVA_LONG, reads.size());
        descriptors.readLock().lock();
        try {
            for (int i = 0; i < reads.size(); i++) {
                Disk.Read read = reads.get(i);
                long request = (long) i * REQUEST_BYTES;
                Integer file = files.computeIfAbsent(read.name, name -> open(name, arena));
                requests.set(JAVA_LONG, request, i);
                requests.set(JAVA_INT, request + REQUEST_FILE, file == null ? -1 : file);
                requests.set(JAVA_LONG, request + REQUEST_BUFFER, buffers[i]);
                requests.set(JAVA_LONG, request + REQUEST_LENGTH, span(read));
                requests.set(JAVA_LONG, request + REQUEST_OFFSET, DirectIo.roundDown(read.offset));
                pointers.setAtIndex(JAVA_LONG, i, requests.address() + request);
            }
            return Math.max(0, call(platform.submit(), context, reads.size(), pointers.address(), 0));
        } finally {
            descriptors.readLock().unlock();
        }
    }

    private @Nullable Integer open(String name, Arena arena) {
        long path = arena.allocateFrom(directory.resolve(name).toString()).address();
        long file = call(platform.openAt(), 0, path, platform.direct() | O_CLOEXEC, 0);
        return file < 0 ? null : (int) file;
    }

    /// Null if the system has none to give.
    private synchronized @Nullable Context takeContext() {
        if (!idleContexts.isEmpty()) {
            return idleContexts.removeFirst();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment id = arena.allocate(JAVA_LONG);
            return call(platform.setup(), Disk.MAX_READS, id.address(), 0, 0) < 0
                    ? null
                    : new Context(
                            id.get(JAVA_LONG, 0),
                            Memory.allocate(DirectIo.BLOCK_BYTES, Disk.MAX_READS * MAX_SPAN_BYTES));
        }
    }

    private synchronized void giveContext(Context context) {
        idleContexts.addFirst(context);
    }

    private static long span(Disk.Read read) {
        return DirectIo.roundUp(read.offset + read.into.length) - DirectIo.roundDown(read.offset);
    }

    private static long call(int number, long first, long second, long third, long fourth) {
        try {
            return (long) SYSCALL.invokeExact((long) number, first, second, third, fourth, 0L);
        } catch (Throwable e) {
            throw new LinkageError("cannot call the C library", e);
        }
    }
}
