package dev.tidewater.api.fields;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.nio.ByteBuffer;
import java.util.Set;

/// Stores the values of one declared type. None of them is null: a [Slot] deals with that.
interface Storer {
    /// Appends a value that lies inside `depth` others.
    ///
    /// @throws IllegalArgumentException if the value would not come back as it is
    void write(Object value, ByteWriter out, int depth);

    Object read(ByteBuffer in, int depth);

    /// Whether all that it writes is sure to be read back as it was, since none of the job's code has a say.
    ///
    /// @param seen the slots that are being asked already
    default boolean isFaithful(Set<Slot> seen) {
        return false;
    }

    /// Describes what it stores.
    ///
    /// @param seen the ids of the types that have been spelled out
    Form form(Set<String> seen);
}
