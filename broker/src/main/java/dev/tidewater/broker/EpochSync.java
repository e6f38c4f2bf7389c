package dev.tidewater.broker;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.ScheduledFuture;
import org.apache.kafka.server.util.Scheduler;
import org.jspecify.annotations.Nullable;

/// Has Kafka write a log's file of epochs at once when it trims or cuts the log, and not in the background. [Headers]
/// and [Segments] check the log against that file, and would take a sound one for damaged if a crash left it behind.
public enum EpochSync implements Scheduler {
    AT_ONCE;

    private static final ClassDesc SELF = ClassDesc.of(EpochSync.class.getName());
    private static final ClassDesc EPOCHS =
            ClassDesc.of("org.apache.kafka.storage.internals.epoch.LeaderEpochFileCache");
    private static final MethodTypeDesc CONSTRUCTOR = MethodTypeDesc.of(
            ConstantDescs.CD_void,
            ClassDesc.of("org.apache.kafka.common.TopicPartition"),
            ClassDesc.of("org.apache.kafka.storage.internals.checkpoint.LeaderEpochCheckpointFile"),
            ClassDesc.of(Scheduler.class.getName()));

    /// For `UnifiedLog`. It replaces the scheduler with which a log's epochs are made.
    static final KafkaPatch PATCH = new KafkaPatch(
            "createLeaderEpochCache",
            EpochSync::makesEpochs,
            1,
            code -> code.pop()
                    .getstatic(SELF, AT_ONCE.name(), SELF)
                    .invokespecial(EPOCHS, ConstantDescs.INIT_NAME, CONSTRUCTOR));

    private static boolean makesEpochs(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.opcode() == Opcode.INVOKESPECIAL
                && call.owner().asSymbol().equals(EPOCHS)
                && call.typeSymbol().equals(CONSTRUCTOR);
    }

    /// The one caller asks for no delay and no period, and ignores the result.
    @Override
    public @Nullable ScheduledFuture<?> schedule(String name, Runnable task, long delayMs, long periodMs) {
        task.run();
        return null;
    }

    @Override
    public void startup() {}

    @Override
    public void shutdown() {}

    @Override
    public void resizeThreadPool(int newSize) {}
}
