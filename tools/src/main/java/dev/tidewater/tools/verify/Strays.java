package dev.tidewater.tools.verify;

import org.jspecify.annotations.Nullable;

/// The records of one partition that must be copied to one lane, in order.
interface Strays extends AutoCloseable {
    /// Null after the last, and from then on [#end] is known.
    Notes.@Nullable Stray peek();

    void advance();

    /// The offset up to which the partition is checked.
    long end();

    @Override
    void close();

    /// Those that the first pass has noted.
    record Spooled(Notes.In<Notes.Stray> notes) implements Strays {
        @Override
        public Notes.@Nullable Stray peek() {
            return notes.peek();
        }

        @Override
        public void advance() {
            notes.advance();
        }

        @Override
        public long end() {
            return notes.end().offset();
        }

        @Override
        public void close() {
            notes.close();
        }
    }
}
