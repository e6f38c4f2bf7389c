package dev.tidewater.tools;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A Java agent that lets [FaultAgents] step the wall clock of one node or slow its disk, for Kafka's code too.
/// It is copied into a jar by itself, so it may have no nested class and use only the JDK.
public final class FaultAgent implements ClassFileTransformer {
    /// Places in a node's file, for the milliseconds by which its clock is ahead and that each call to its disk takes.
    static final int CLOCK_AHEAD = 0;

    static final int DISK_DELAY = Long.BYTES;

    /// And for those during which its disk answers nothing, at the start of each [#STALL_PERIOD_MS].
    static final int DISK_STALL = 2 * Long.BYTES;

    static final long STALL_PERIOD_MS = 4_000;

    private static final int FILE_BYTES = 3 * Long.BYTES;
    private static final String READING = "currentTimeMillis";

    /// Kafka appends to its logs through the second.
    private static final Set<String> FILES =
            Set.of("java/nio/channels/FileChannel", "java/nio/channels/GatheringByteChannel");

    private static final Set<String> DISK_CALLS = Set.of("read", "write", "force");

    /// It reads cold cells in batches, past any channel.
    private static final String BATCH_READER = "dev/tidewater/state/disk/BatchReader";

    private static volatile ByteBuffer faults = ByteBuffer.allocate(FILE_BYTES);

    FaultAgent() {}

    /// Runs before the node does.
    ///
    /// @param folder has a file with the name of the node's working directory
    public static void premain(String folder, Instrumentation jvm) throws IOException {
        faults = map(Path.of(folder).resolve(Path.of("").toAbsolutePath().getFileName()));
        jvm.addTransformer(new FaultAgent());
    }

    static ByteBuffer map(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
        }
    }

    public static long currentTimeMillis() {
        return System.currentTimeMillis() + faults.getLong(CLOCK_AHEAD);
    }

    public static void awaitDisk() {
        sleep(faults.getLong(DISK_DELAY));
        awaitStall();
    }

    public static void awaitStall() {
        sleep(faults.getLong(DISK_STALL) - System.currentTimeMillis() % STALL_PERIOD_MS);
    }

    private static void sleep(long delayMs) {
        try {
            if (delayMs > 0) {
                Thread.sleep(delayMs);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public byte @Nullable [] transform(
            @Nullable ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] bytes) {
        if (!ClassLoader.getSystemClassLoader().equals(loader)
                || Stream.concat(Stream.of(READING, BATCH_READER), FILES.stream())
                        .noneMatch(new String(bytes, ISO_8859_1)::contains)) {
            return null;
        }
        ClassFile files = ClassFile.of();
        return files.transformClass(
                files.parse(bytes),
                ClassTransform.transformingMethodBodies(
                        method -> method.code().stream()
                                .flatMap(CodeModel::elementStream)
                                .anyMatch(element -> readsClock(element)
                                        || refersToClock(element)
                                        || usesDisk(element)
                                        || readsBatch(element)),
                        FaultAgent::redirect));
    }

    private static boolean readsClock(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.owner().name().equalsString("java/lang/System")
                && call.name().equalsString(READING);
    }

    /// Whether it makes the method reference `System::currentTimeMillis`.
    private static boolean refersToClock(CodeElement element) {
        return element instanceof InvokeDynamicInstruction site
                && site.bootstrapArgs().contains(readingOf(System.class));
    }

    private static ConstantDesc readingOf(Class<?> owner) {
        return MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC, ClassDesc.of(owner.getName()), READING, MethodTypeDesc.of(CD_long));
    }

    private static boolean usesDisk(CodeElement element) {
        return element instanceof InvokeInstruction call
                && FILES.contains(call.owner().asInternalName())
                && DISK_CALLS.contains(call.name().stringValue());
    }

    private static boolean readsBatch(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.owner().name().equalsString(BATCH_READER)
                && call.name().equalsString("read");
    }

    private static void redirect(CodeBuilder code, CodeElement element) {
        if (readsBatch(element)) {
            code.invokestatic(ClassDesc.of(FaultAgent.class.getName()), "awaitStall", MethodTypeDesc.of(CD_void));
        }
        if (usesDisk(element)) {
            code.invokestatic(ClassDesc.of(FaultAgent.class.getName()), "awaitDisk", MethodTypeDesc.of(CD_void));
        }
        if (readsClock(element)) {
            code.invokestatic(ClassDesc.of(FaultAgent.class.getName()), READING, MethodTypeDesc.of(CD_long));
        } else if (element instanceof InvokeDynamicInstruction site && refersToClock(site)) {
            code.invokedynamic(DynamicCallSiteDesc.of(
                    site.bootstrapMethod(),
                    site.name().stringValue(),
                    site.typeSymbol(),
                    site.bootstrapArgs().stream()
                            .map(arg -> arg.equals(readingOf(System.class)) ? readingOf(FaultAgent.class) : arg)
                            .toArray(ConstantDesc[]::new)));
        } else {
            code.with(element);
        }
    }
}
