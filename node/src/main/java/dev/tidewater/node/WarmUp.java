package dev.tidewater.node;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Json;
import dev.tidewater.node.link.FrontierFrames;
import dev.tidewater.node.worker.DrillGround;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/// Writes and reads one of each message and ledger record. The first of a kind costs tens of milliseconds of class
/// loading and introspection, which would otherwise stall an event loop in the middle of the first move. For the same
/// reason, a worker then practises a move.
public final class WarmUp {
    private static final List<Class<?>> FAMILIES =
            List.of(WorkerMessage.class, CoordinatorMessage.class, LedgerRecord.class);
    private static final Map<Class<?>, Object> PLAIN = Map.ofEntries(
            Map.entry(long.class, 1L),
            Map.entry(Long.class, 1L),
            Map.entry(int.class, 1),
            Map.entry(Integer.class, 1),
            Map.entry(double.class, 0.5),
            Map.entry(Double.class, 0.5),
            Map.entry(Float.class, 0.5f),
            Map.entry(boolean.class, true),
            Map.entry(String.class, "text"),
            Map.entry(ByteBuffer.class, ByteBuffer.allocate(1)),
            Map.entry(UUID.class, new UUID(1, 1)),
            Map.entry(BinSet.class, BinSet.of(1, 2, 4)));

    private WarmUp() {}

    static void run(Role role, Path data) {
        for (Class<?> family : FAMILIES) {
            samples(family).forEach(sample -> Json.read(Json.write(sample), family));
        }
        if (role == Role.WORKER) {
            var _ = FrontierFrames.write((WorkerMessage.Frontiers) sample(WorkerMessage.Frontiers.class));
            var _ = DrillGround.run(data.resolve("drill"));
        }
    }

    /// One instance of each member of a sealed family of records.
    static List<Object> samples(Class<?> family) {
        return Arrays.stream(family.getPermittedSubclasses())
                .map(WarmUp::sample)
                .toList();
    }

    private static Object sample(Type type) {
        if (type instanceof ParameterizedType generic) {
            Object first = sample(generic.getActualTypeArguments()[0]);
            if (generic.getRawType().equals(Map.class)) {
                return Map.of(first, sample(generic.getActualTypeArguments()[1]));
            }
            return generic.getRawType().equals(Set.class) ? Set.of(first) : List.of(first);
        }
        Class<?> raw = (Class<?>) type;
        Object plain = PLAIN.get(raw);
        if (plain != null) {
            return plain;
        }
        return raw.isEnum() ? raw.getEnumConstants()[0] : sampleRecord(raw);
    }

    private static Object sampleRecord(Class<?> type) {
        if (!type.isRecord()) {
            throw new IllegalStateException("add a sample of " + type);
        }
        List<RecordComponent> parts = List.of(type.getRecordComponents());
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(
                    parts.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return constructor.newInstance(parts.stream()
                    .map(part -> part.getType().equals(type) ? null : sample(part.getGenericType()))
                    .toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot make a sample of " + type, e);
        }
    }
}
