package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;

/// The outputs of a [WindowTable]'s rows, worked out before its closing time.
///
/// A row's outputs follow from its key, its total and the program. So each entry has the total that it was made from,
/// and counts only if the row still has those bytes. No checkpoint holds a draft, and no result depends on one.
final class Draft {
    final Program program;

    /// For each row, in the order of closing: the row, its total and its outputs.
    private final ByteWriter bytes = new ByteWriter();

    private final ByteReader in = new ByteReader();
    private final Slice part = new Slice();
    /// The place, in the table's order, of the next row to draft.
    int next;
    /// Whether it takes no more rows.
    boolean isEnded;

    private int heapBytes;
    private int unreadAt;

    Draft(Program program) {
        this.program = program;
    }

    static int entryBytes(Slice total, ByteWriter outputs) {
        return Long.BYTES + total.length() + outputs.length();
    }

    int heapBytes() {
        return heapBytes;
    }

    /// Sizes it once, before the first row.
    void reserve(int size) {
        heapBytes = size;
        bytes.truncate(bytes.reserve(size));
    }

    /// Returns false if it has no room.
    boolean add(int row, Slice total, ByteWriter outputs) {
        if (bytes.length() + entryBytes(total, outputs) > heapBytes) {
            return false;
        }
        bytes.putVarint(row);
        ByteReader.putSized(bytes, total);
        ByteReader.putSized(bytes, part.set(outputs));
        return true;
    }

    /// Points a reader at the outputs of the table's head, if it has them for the total that the row has now.
    boolean findHead(WindowTable table, Slice total, ByteReader outputs) {
        while (unreadAt < bytes.length()) {
            int row = (int)
                    in.reset(bytes.array(), unreadAt, bytes.length() - unreadAt).getVarint();
            if (row != table.head() && !table.isRemoved(row)) {
                return false; // The head is newer than the draft.
            }
            in.getSized(part);
            boolean isSame = part.length() == total.length()
                    && Slice.areEqual(part.array(), part.offset(), total.array(), total.offset(), total.length());
            outputs.reset(in.getSized(part));
            unreadAt = bytes.length() - in.remaining();
            if (row == table.head()) {
                return isSame;
            }
        }
        return false;
    }
}
