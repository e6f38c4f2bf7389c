package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Context;
import dev.tidewater.core.log.Slice;
import java.io.IOException;
import java.io.InputStream;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// One operator of a stage, for all lanes and threads. It keeps nothing between calls: what changes is in the
/// [Frame].
///
/// A final subclass is only a pattern. Each operator gets a copy of its own as a hidden class, whose static fields
/// the compiler takes for constants. So the job's functions and codecs are inlined as if the stage had been written
/// by hand. A pattern can have no lambda and no nested class, since those would not be copied.
abstract class OperatorLink {
    /// Drops every value.
    static final OperatorLink NONE = new OperatorLink() {
        @Override
        void accept(Frame frame, Object key, Object value) {}
    };

    /// A stage's source or exchange. It passes values on as they are.
    abstract static class Root extends OperatorLink {
        /// Decodes the frame's key and a value, and passes them on.
        abstract void decodeAndPass(Frame frame, Slice value);

        /// Every call of job code begins here.
        abstract Object decodeKey(Frame frame);
    }

    /// A keyed function.
    abstract static class Keyed extends OperatorLink {
        abstract void onTimer(Frame frame, Object key, long tag);

        /// What the function sees during one call.
        abstract Context<Object, Object> contextOf(Frame frame, Object key);
    }

    /// [FixedWindows] that are kept as rows.
    abstract static class Windowing extends OperatorLink {
        /// Adds a total that a sender has made to the window with this start.
        abstract void merge(Frame frame, long startMs, byte[] total);

        /// Emits the result of a row that closes at the frame's time.
        abstract void close(Frame frame, Object key, long startMs, Slice total);
    }

    abstract void accept(Frame frame, Object key, Object value);

    /// A copy of a pattern, which is named so that it is not loaded: it has no constants of its own.
    static OperatorLink copyOf(String pattern, @Nullable Object... constants) {
        try (InputStream in = requireNonNull(OperatorLink.class.getResourceAsStream(pattern + ".class"), pattern)) {
            return (OperatorLink) MethodHandles.lookup()
                    .defineHiddenClassWithClassData(in.readAllBytes(), Arrays.asList(constants), true)
                    .lookupClass()
                    .getDeclaredConstructor()
                    .newInstance();
        } catch (IOException | ReflectiveOperationException e) {
            throw new LinkageError("cannot copy " + pattern, e);
        }
    }

    /// One of the constants that a copy was given.
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The field that takes it names its type.
    static <T> T constant(MethodHandles.Lookup copy, int index) {
        try {
            return (T) MethodHandles.classDataAt(copy, ConstantDescs.DEFAULT_NAME, Object.class, index);
        } catch (IllegalAccessException e) {
            throw new LinkageError("not a copy of a pattern", e);
        }
    }
}
