package dev.tidewater.api;

import java.nio.ByteBuffer;
import java.util.List;

/// The timers of a key's removed values with a time to live. No timer can be taken back, so later values take them
/// over, and a key has no more of them than it has lately had values at once. See `journal/bugs/expiry-2.md`.
///
/// They form a stack, whose top is the shelf's marked ticket. Each one's note, in place of a state's name and an entry,
/// has an empty name and its links, so that it can leave from anywhere when it fires.
record SpareTimers(Shelf<List<byte[]>> notes) {
    /// @param dueByMs its timer fires no later, unless an upgrade has shortened the time to live
    private record Spare(long dueByMs, long below, long above) {
        static Spare of(List<byte[]> note) {
            ByteBuffer in = ByteBuffer.wrap(note.getLast());
            return new Spare(in.getLong(), in.getLong(), in.getLong());
        }

        List<byte[]> toNote() {
            ByteBuffer out = ByteBuffer.allocate(3 * Long.BYTES);
            return List.of(
                    new byte[0],
                    out.putLong(dueByMs).putLong(below).putLong(above).array());
        }
    }

    static boolean isSpare(List<byte[]> note) {
        return note.getFirst().length == 0;
    }

    void add(Context<?, ?> context, long ticket, long dueByMs) {
        long top = notes.marked(context);
        notes.put(context, ticket, new Spare(dueByMs, top, Shelf.NO_TICKET).toNote());
        setAbove(context, top, ticket);
        notes.mark(context, ticket);
    }

    /// The ticket of one that fires by a time, or [Shelf#NO_TICKET]. The caller replaces its note.
    long take(Context<?, ?> context, long dueMs) {
        long top = notes.marked(context);
        if (top == Shelf.NO_TICKET || get(context, top).dueByMs() > dueMs) {
            return Shelf.NO_TICKET;
        }
        unlink(context, top);
        return top;
    }

    /// Takes one out of the stack, and leaves its note.
    void unlink(Context<?, ?> context, long ticket) {
        Spare spare = get(context, ticket);
        setAbove(context, spare.below(), spare.above());
        if (spare.above() == Shelf.NO_TICKET) {
            notes.mark(context, spare.below());
        } else {
            Spare upper = get(context, spare.above());
            notes.put(context, spare.above(), new Spare(upper.dueByMs(), spare.below(), upper.above()).toNote());
        }
    }

    private void setAbove(Context<?, ?> context, long ticket, long above) {
        if (ticket != Shelf.NO_TICKET) {
            Spare spare = get(context, ticket);
            notes.put(context, ticket, new Spare(spare.dueByMs(), spare.below(), above).toNote());
        }
    }

    private Spare get(Context<?, ?> context, long ticket) {
        return Spare.of(notes.get(context, ticket));
    }
}
