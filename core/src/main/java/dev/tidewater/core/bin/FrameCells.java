package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.Guard;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// A key's cells as one input sees them: the bin's, under the input's own writes, which wait for [#commit].
///
/// A cell's name is its state's number, the key with its length, and for a map the entry. A read that was foreseen,
/// and a write to the cell that was read last, need no name at all.
final class FrameCells {
    /// An input that reads more than this leaves what it has read to the collector.
    private static final int MAX_FOUND_BYTES = 1 << 20;

    /// Searching so many writes costs less than an index of them.
    static final int FEW_WRITES = 8;

    /// Its entry and then its value are among the [#written] bytes.
    private static final class Write {
        int state;
        int entryAt;
        int valueAt;
        int end;
        boolean removes;
        int place;
    }

    /// Takes the entry and then the value of each write.
    final ByteWriter written = new ByteWriter();

    /// What the last [#read] found: a copy, which a codec may borrow until the input ends.
    final Slice value = new Slice();

    private final ChangeRoom room;
    private final Slice key;
    /// Of the cell that is named.
    private final ByteWriter entry = new ByteWriter();

    private final ByteWriter name = new ByteWriter();
    private final Slice nameBytes = new Slice();
    private final Slice content = new Slice();
    private ByteWriter found = new ByteWriter();
    private Write[] writes = {};
    private int count;
    /// A bit for the low bits of each state that has been written.
    private long writtenStates;
    /// Of the writes, once there are more than a few.
    private @Nullable HashChains index;

    private @Nullable WaitedCells waited;
    private @Nullable BinState cells;

    /// Of the cell that is named.
    private int state;

    private int place;

    /// @param key views each input's in turn
    FrameCells(Guard guard, Slice key) {
        this.key = key;
        this.room = new ChangeRoom(guard);
    }

    /// The cells of the bin that the input belongs to.
    BinState bin() {
        return requireNonNull(cells);
    }

    /// Gives back the memory that it has grown to. The input has to begin again.
    void release() {
        count = 0;
        writes = new Write[0];
        index = null;
        waited = null;
        written.release();
        name.release();
        entry.release();
    }

    /// See [Buffers].
    void trim() {
        count = 0;
        index = null;
        waited = null;
        if (writes.length > Buffers.KEPT_ITEMS) {
            writes = new Write[0];
        }
        Buffers.trim(written);
        Buffers.trim(found);
        Buffers.trim(name);
        Buffers.trim(entry);
        Buffers.trim(value);
        Buffers.trim(content);
        Buffers.trim(nameBytes);
    }

    @SuppressWarnings("ReferenceEquality")
    void begin(BinState binCells) {
        if (cells != binCells) {
            cells = binCells;
        }
        count = 0;
        writtenStates = 0;
        if (index != null || waited != null) {
            index = null;
            waited = null;
        }
        place = BinState.NOWHERE;
        room.begin();
        written.truncate(0);
        found.truncate(0);
    }

    /// Writes a cell's name up to its entry.
    static void writeName(ByteWriter out, int state, Slice key) {
        out.putInt(state);
        ByteReader.putSized(out, key);
    }

    /// Starts to name a cell of a state. The caller appends any entry to the result.
    ByteWriter name(int number) {
        state = number;
        place = BinState.NOWHERE;
        entry.truncate(0);
        return entry;
    }

    /// Reads the cell that is named into [#value], if it is one that was foreseen. Otherwise [#read] has to follow.
    boolean readForeseen() {
        BinState bin = requireNonNull(cells);
        ByteWriter into = found;
        int at = into.length();
        if (at > MAX_FOUND_BYTES || (writtenStates & (1L << state)) != 0 || !bin.getForeseen(state, key, entry, into)) {
            return false;
        }
        place = bin.lastPlace();
        value.set(into.array(), at, into.length() - at);
        return true;
    }

    /// Reads the cell that is named into [#value].
    BinState.Lookup read() {
        return read(false);
    }

    /// @param waits whether it is read by [BinState#getNow]
    BinState.Lookup read(boolean waits) {
        if (found.length() > MAX_FOUND_BYTES) {
            found = new ByteWriter();
        }
        int at = found.length();
        BinState.Lookup lookup = readInto(found, waits);
        value.set(found.array(), at, found.length() - at);
        return lookup;
    }

    private BinState.Lookup readInto(ByteWriter into, boolean waits) {
        Write write = (writtenStates & (1L << state)) == 0 ? null : lastWrite();
        if (write != null) {
            into.putBytes(written.array(), write.valueAt, write.end - write.valueAt);
            return write.removes ? BinState.Lookup.ABSENT : BinState.Lookup.FOUND;
        }
        BinState bin = requireNonNull(cells);
        setName(state, entry.array(), 0, entry.length());
        if (waits) {
            waited = waited == null ? new WaitedCells() : waited;
            BinState.Lookup lookup = waited.read(bin, nameBytes, into);
            place = waited.place;
            return lookup;
        }
        BinState.Lookup lookup = bin.get(nameBytes, into);
        place = bin.lastPlace();
        return lookup;
    }

    /// The last write to the cell that is named, if any.
    private @Nullable Write lastWrite() {
        if (count > FEW_WRITES) {
            return lookUpWrite();
        }
        for (int i = count - 1; i >= 0; i--) {
            if (isNamed(writes[i])) {
                return writes[i];
            }
        }
        return null;
    }

    /// The same among many.
    private @Nullable Write lookUpWrite() {
        index = index == null ? new HashChains() : index;
        while (index.size() < count) {
            Write write = writes[index.size()];
            index.add(write.state + KeyHash.of(written.array(), write.entryAt, write.valueAt - write.entryAt));
        }
        int hash = state + KeyHash.of(entry.array(), 0, entry.length());
        for (int i = index.last(hash); i != HashChains.NONE; i = index.before(i)) {
            if (isNamed(writes[i])) {
                return writes[i];
            }
        }
        return null;
    }

    private boolean isNamed(Write write) {
        return write.state == state
                && write.valueAt - write.entryAt == entry.length()
                && Slice.areEqual(written.array(), write.entryAt, entry.array(), 0, entry.length());
    }

    /// Refuses a cell of this key whose entry and value have so many bytes.
    void checkSize(int bytes) {
        int size = Math.max(key.length(), 0) + bytes;
        if (size > Graph.MAX_RECORD_BYTES / 2) {
            Effects.checkSize(Integer.BYTES + ByteWriter.varintBytes(key.length() + 1L) + size);
        }
    }

    /// Writes or removes a cell. Its entry starts at `from` in the written bytes, and its value is the rest.
    void write(int number, int from, int valueAt, boolean removes) {
        checkSize(written.length() - from);
        if (count == writes.length) {
            writes = Arrays.copyOf(writes, Math.max(4, 2 * count));
            Arrays.setAll(writes, i -> i < count ? writes[i] : new Write());
        }
        Write write = writes[count++];
        writtenStates |= 1L << number;
        write.state = number;
        write.entryAt = from;
        write.valueAt = valueAt;
        write.end = written.length();
        write.removes = removes;
        write.place = isNamed(write) ? place : BinState.NOWHERE;
        if (room.isFull(count, written.length())) {
            dropReplaced();
        }
    }

    private void dropReplaced() {
        // A buffer's own hash is the same for many numbers.
        record Cell(int state, int hash, ByteBuffer entry) {}
        byte[] bytes = written.array();
        Set<Cell> later = new HashSet<>();
        BitSet standing = new BitSet(count);
        for (int i = count - 1; i >= 0; i--) {
            Write write = writes[i];
            int size = write.valueAt - write.entryAt;
            int hash = KeyHash.of(bytes, write.entryAt, size);
            standing.set(i, later.add(new Cell(write.state, hash, ByteBuffer.wrap(bytes, write.entryAt, size))));
        }
        int length = 0;
        count = 0;
        for (int i = standing.nextSetBit(0); i >= 0; i = standing.nextSetBit(i + 1)) {
            Write write = writes[i];
            writes[i] = writes[count];
            writes[count++] = write;
            int shift = write.entryAt - length;
            System.arraycopy(bytes, write.entryAt, bytes, length, write.end - write.entryAt);
            write.entryAt -= shift;
            write.valueAt -= shift;
            write.end -= shift;
            length = write.end;
        }
        written.truncate(length);
        index = null;
        room.judge(count, length);
    }

    void commit() {
        BinState bin = requireNonNull(cells);
        for (int i = 0; i < count; i++) {
            Write write = writes[i];
            content.set(written.array(), write.valueAt, write.end - write.valueAt);
            if (write.removes) {
                bin.remove(nameOf(write));
            } else if (!bin.overwrite(write.place, content)) {
                bin.put(nameOf(write), content);
            }
        }
    }

    private Slice nameOf(Write write) {
        return setName(write.state, written.array(), write.entryAt, write.valueAt - write.entryAt);
    }

    private Slice setName(int number, byte[] entryBytes, int from, int length) {
        name.truncate(0);
        writeName(name, number, key);
        name.putBytes(entryBytes, from, length);
        return nameBytes.set(name);
    }
}
