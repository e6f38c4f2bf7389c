package dev.tidewater.internal.sharing;

import dev.tidewater.internal.graph.Rules;
import java.util.function.Supplier;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/// An object, and what it held at first.
final class Noted {
    final Object object;
    final Anatomy anatomy;
    final @Nullable Object[] parts;

    /// Where a [Utf8] had its text. That array is one of its parts, and is watched as such.
    private final byte @Nullable [] textBytes;

    private final int textLength;
    private @Nullable Supplier<Object> blanks;

    Noted(Object object, Anatomy anatomy) {
        this.object = object;
        this.anatomy = anatomy;
        this.parts = anatomy.partsOf(object);
        textBytes = object instanceof Utf8 text && text.getClass() == Utf8.class ? text.getBytes() : null;
        textLength = textBytes == null ? 0 : ((Utf8) object).getByteLength();
    }

    /// Notes what else decides how it behaves, and takes too long to find out for every event.
    void noteCapacity(int rules) {
        Object table = object;
        while (rules >= Rules.SEVENTH && Views.isWrapper(table)) {
            table = Views.wrappedBy(table);
        }
        blanks = HashTables.blanksLike(table, rules);
    }

    /// For the table that it is or wraps. Earlier rules take the capacity that readers have left it with.
    @Nullable
    Supplier<Object> blanksFor(Object table, int rules) {
        return rules >= Rules.SEVENTH && blanks != null ? blanks : HashTables.blanksLike(table, rules);
    }

    @Nullable
    Object newShell() throws ReflectiveOperationException {
        return blanks == null ? anatomy.shellFor(object) : blanks.get();
    }

    /// @param ignoresCaches whether it is no change that a [Utf8] has remembered its `String` or its hash
    @SuppressWarnings("ReferenceEquality")
    boolean hasChanged(boolean ignoresCaches) {
        if (ignoresCaches && textBytes != null && object instanceof Utf8 text) {
            return text.getBytes() != textBytes || text.getByteLength() != textLength;
        }
        try {
            return anatomy.hasChanged(object, parts);
        } catch (RuntimeException _) {
            return true; // Such as a view of a list that has been added to.
        }
    }
}
