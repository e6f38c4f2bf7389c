package dev.tidewater.internal.guard;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/// Makes another thread throw, as a debugger does: it suspends the thread, looks at where it is, and has the JVM's tool
/// interface (JVMTI) deliver an error there. Java itself has no way to end a loop that does not cooperate.
///
/// JVMTI takes objects as JNI references. Those are read from a field of the calling thread, which is why this is one.
@SuppressWarnings("restricted")
final class ThreadStopper extends Thread {
    private static final int JNI_VERSION = 0x0015_0000;
    private static final int JVMTI_VERSION = 0x3001_0200;
    /// `can_signal_thread` and `can_suspend`.
    private static final long CAPABILITIES = 1L << 10 | 1L << 20;

    // Places in the function tables of jni.h and jvmti.h.
    private static final int GET_ENV = 6;
    private static final int GET_VERSION = 4;
    private static final int FIND_CLASS = 6;
    private static final int NEW_GLOBAL_REF = 21;
    private static final int DELETE_GLOBAL_REF = 22;
    private static final int GET_OBJECT_CLASS = 31;
    private static final int GET_FIELD_ID = 94;
    private static final int GET_OBJECT_FIELD = 95;
    private static final int GET_STATIC_METHOD_ID = 113;
    private static final int CALL_STATIC_OBJECT_METHOD_A = 116;
    private static final int SUSPEND_THREAD = 4;
    private static final int RESUME_THREAD = 5;
    private static final int STOP_THREAD = 6;
    private static final int ADD_CAPABILITIES = 141;

    /// A method handle rewrites itself during its first hundred or so calls. See [#keep].
    private static final int WARM_UP_CALLS = 300;

    /// Linked only once it is needed.
    private static final class Native {
        /// Every function used here takes at most four words and returns one.
        static final MethodHandle CALL = Linker.nativeLinker()
                .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

        static final long VM = findVm();
    }

    /// Opened only for a real stop, since a JVM that has a tool attached does some things more slowly.
    private static final class Tool {
        static final long JVMTI = openJvmti();
    }

    @SuppressWarnings("UnusedVariable") // Read through JNI.
    private @Nullable Object passed;

    private long jni;
    private long self;
    private long passedField;

    /// A thread whose work may call [#stop].
    ThreadStopper(String name, Runnable work) {
        super(work, name);
        setDaemon(true);
    }

    /// Takes the fraction of a second that the first stop would otherwise wait for.
    void prepare() {
        if (passedField != 0) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            jni = environment(JNI_VERSION);
            for (int i = 0; i < WARM_UP_CALLS; i++) {
                call(jni, GET_VERSION, 0, 0, 0);
            }
            long threads = keep(jni, FIND_CLASS, text(arena, "java/lang/Thread"), 0);
            long current = call(
                    jni,
                    GET_STATIC_METHOD_ID,
                    threads,
                    text(arena, "currentThread"),
                    text(arena, "()Ljava/lang/Thread;"));
            self = keep(jni, CALL_STATIC_OBJECT_METHOD_A, threads, current);
            long type = keep(jni, GET_OBJECT_CLASS, self, 0);
            passedField = call(jni, GET_FIELD_ID, type, text(arena, "passed"), text(arena, "Ljava/lang/Object;"));
        }
    }

    /// Has `target` throw `error` if `isWanted` holds while it is suspended, and returns whether it will. The test must
    /// need no lock and no new class, since the suspended thread may hold either.
    boolean stop(Thread target, Error error, BooleanSupplier isWanted) {
        prepare();
        long thread = referenceTo(target);
        long thrown = referenceTo(error);
        try {
            return stopWhileSuspended(thread, thrown, isWanted);
        } finally {
            call(jni, DELETE_GLOBAL_REF, thread, 0, 0);
            call(jni, DELETE_GLOBAL_REF, thrown, 0, 0);
        }
    }

    private long referenceTo(Object object) {
        passed = object;
        long reference = keep(jni, GET_OBJECT_FIELD, self, passedField);
        passed = null;
        return reference;
    }

    private static boolean stopWhileSuspended(long thread, long thrown, BooleanSupplier isWanted) {
        MemorySegment resume = function(Tool.JVMTI, RESUME_THREAD); // Later the heap may be full.
        if ((int) call(Tool.JVMTI, SUSPEND_THREAD, thread, 0, 0) != 0) {
            return false; // It has ended.
        }
        try {
            return isWanted.getAsBoolean() && (int) call(Tool.JVMTI, STOP_THREAD, thread, thrown, 0) == 0;
        } finally {
            invoke(resume, Tool.JVMTI, thread, 0, 0);
        }
    }

    /// Calls a function that returns a local reference, and makes that global. A local one lasts only until the thread
    /// next returns from a native method, so nothing may come between the two calls.
    private static long keep(long jni, int function, long first, long second) {
        MemorySegment newGlobalRef = function(jni, NEW_GLOBAL_REF);
        return invoke(newGlobalRef, jni, invoke(function(jni, function), jni, first, second, 0), 0, 0);
    }

    private static long findVm() {
        String folder = System.getProperty("os.name").startsWith("Windows") ? "bin" : "lib";
        Path library = Path.of(System.getProperty("java.home"), folder, "server", System.mapLibraryName("jvm"));
        MemorySegment list = SymbolLookup.libraryLookup(library, Arena.global()).findOrThrow("JNI_GetCreatedJavaVMs");
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment vm = arena.allocate(JAVA_LONG);
            check(invoke(list, vm.address(), 1, arena.allocate(JAVA_LONG).address(), 0));
            return vm.get(JAVA_LONG, 0);
        }
    }

    private static long openJvmti() {
        long jvmti = environment(JVMTI_VERSION);
        try (Arena arena = Arena.ofConfined()) {
            long wanted = arena.allocateFrom(JAVA_LONG, CAPABILITIES, 0).address();
            check(call(jvmti, ADD_CAPABILITIES, wanted, 0, 0));
        }
        return jvmti;
    }

    private static long environment(int version) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment environment = arena.allocate(JAVA_LONG);
            check(call(Native.VM, GET_ENV, environment.address(), version, 0));
            return environment.get(JAVA_LONG, 0);
        }
    }

    private static long text(Arena arena, String text) {
        return arena.allocateFrom(text).address();
    }

    private static long call(long environment, int function, long first, long second, long third) {
        return invoke(function(environment, function), environment, first, second, third);
    }

    private static MemorySegment function(long environment, int index) {
        return pointerAt(pointerAt(environment).address() + index * ADDRESS.byteSize());
    }

    private static MemorySegment pointerAt(long address) {
        return MemorySegment.ofAddress(address).reinterpret(ADDRESS.byteSize()).get(ADDRESS, 0);
    }

    private static long invoke(MemorySegment function, long word0, long word1, long word2, long word3) {
        try {
            return (long) Native.CALL.invokeExact(function, word0, word1, word2, word3);
        } catch (OutOfMemoryError e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call the JVM's tool interface", e);
        }
    }

    private static void check(long status) {
        if ((int) status != 0) {
            throw new IllegalStateException("the JVM's tool interface answered with error " + (int) status);
        }
    }
}
