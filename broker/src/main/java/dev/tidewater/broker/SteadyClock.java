package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_long;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.concurrent.atomic.AtomicLong;
import kafka.coordinator.transaction.TransactionMarkerRequestCompletionHandler;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.coordinator.group.GroupCoordinator;
import org.apache.kafka.storage.internals.log.LogConfig;

/// Gives Kafka a clock that follows the machine's forward, and runs on when that one is set back.
///
/// Kafka measures its backoffs and its controllers' timeouts by the wall clock, so after a step back their ends could
/// be days away. The logs and the coordinators of transactions and groups keep the machine's clock, since they store
/// dates and compare them with other brokers'. See `journal/bugs/clocks-3.md`.
public final class SteadyClock {
    private static final ClassDesc SELF = ClassDesc.of(SteadyClock.class.getName());

    private record MachineTime() implements Time {
        @Override
        public long milliseconds() {
            return System.currentTimeMillis();
        }

        @Override
        public long nanoseconds() {
            return System.nanoTime();
        }

        @Override
        public void sleep(long ms) {
            Time.SYSTEM.sleep(ms);
        }
    }

    /// The most by which the wall clock has been ahead of the monotonic one.
    private static final AtomicLong LEAD_MS = new AtomicLong(Long.MIN_VALUE);

    private SteadyClock() {}

    static void install() throws IOException, IllegalAccessException {
        KafkaPatch.install(
                Time.class,
                "SystemTime",
                new KafkaPatch(
                        "milliseconds",
                        KafkaPatch.calls(ClassDesc.of(System.class.getName()), "currentTimeMillis"),
                        1,
                        code -> code.invokestatic(SELF, "nowMs", MethodTypeDesc.of(CD_long))));
        keepMachineTime(LogConfig.class, "LogManager");
        keepMachineTime(TransactionMarkerRequestCompletionHandler.class, "TransactionCoordinator");
        keepMachineTime(TransactionMarkerRequestCompletionHandler.class, "TransactionStateManager");
        keepMachineTime(GroupCoordinator.class, "GroupCoordinatorService$Builder");
    }

    /// Replaces the clock that a class stores, and hands on to its parts.
    private static void keepMachineTime(Class<?> neighbour, String className)
            throws IOException, IllegalAccessException {
        ClassDesc time = ClassDesc.of(Time.class.getName());
        KafkaPatch.install(
                neighbour,
                className,
                new KafkaPatch(
                        "",
                        element -> element instanceof FieldInstruction field
                                && field.opcode() == Opcode.PUTFIELD
                                && field.name().equalsString("time"),
                        1,
                        code -> code.pop()
                                .invokestatic(SELF, "machineTime", MethodTypeDesc.of(time))
                                .putfield(ClassDesc.of(neighbour.getPackageName(), className), "time", time)));
    }

    /// Kafka calls it for the parts that keep the machine's clock.
    public static Time machineTime() {
        return new MachineTime();
    }

    /// Kafka calls it in place of [System#currentTimeMillis]. The wall clock is read first, so that a pause between the
    /// two readings cannot look like a step forward.
    public static long nowMs() {
        return at(System.currentTimeMillis());
    }

    static long at(long wallMs) {
        long monotonicMs = NANOSECONDS.toMillis(System.nanoTime());
        long knownMs = LEAD_MS.get();
        long leadMs = wallMs - monotonicMs;
        return monotonicMs + (leadMs > knownMs ? LEAD_MS.accumulateAndGet(leadMs, Math::max) : knownMs);
    }
}
