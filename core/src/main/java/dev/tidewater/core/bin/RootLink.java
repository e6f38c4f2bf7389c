package dev.tidewater.core.bin;

import static java.lang.invoke.MethodHandles.lookup;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.internal.graph.JobEnvironment;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Decodes an input. It is a pattern; see [OperatorLink].
final class RootLink extends OperatorLink.Root {
    private static final ClassLoader LOADER = constant(lookup(), 0);
    private static final Codec<Object> KEYS = constant(lookup(), 1);
    private static final Codec<Object> VALUES = constant(lookup(), 2);
    private static final @Nullable Function<Object, Object> TOMBSTONE = constant(lookup(), 3);
    private static final OperatorLink NEXT = constant(lookup(), 4);

    @Override
    void accept(Frame frame, Object key, Object value) {
        NEXT.accept(frame, key, value);
    }

    @Override
    void decodeAndPass(Frame frame, Slice value) {
        Object key = decodeKey(frame);
        NEXT.accept(frame, key, requireNonNull(decodeValue(frame, key, value), "a value is null"));
    }

    /// The thread keeps the job's loader for the calls that follow.
    @Override
    Object decodeKey(Frame frame) {
        JobEnvironment.switchTo(LOADER);
        Slice key = frame.keyBytes;
        try {
            return KEYS.decode(key.array(), key.offset(), key.length());
        } catch (RuntimeException e) {
            frame.blame(RejectReason.UNREADABLE_KEY);
            throw e;
        }
    }

    private static Object decodeValue(Frame frame, Object key, Slice value) {
        if (TOMBSTONE != null && value.isNull()) {
            return TOMBSTONE.apply(key);
        }
        try {
            return VALUES.decode(value.array(), value.offset(), value.length());
        } catch (RuntimeException e) {
            frame.blame(RejectReason.UNREADABLE_VALUE);
            throw e;
        }
    }
}
