package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Those of an [Agenda]'s waiting events that have come in the order in which they apply, as nearly all of a source's
/// do. They lie one after another in the form of a page, and need no object, no search and no sorting. See
/// `journal/agendas-in-blocks.md`.
final class EventQueue {
    private static final long CHUNK_OVERHEAD_BYTES = 96;

    /// About a page of entries. Its bytes are only ever added to, so a view of them stays valid.
    private static final class Chunk {
        final ByteWriter bytes = new ByteWriter();

        @Nullable
        Chunk next;

        @Nullable
        Chunk previous;

        /// Where its first entry that has not been removed starts, and that entry's time.
        int headAt;

        long headMs;

        Slice rest() {
            return new Slice().set(bytes.array(), headAt, bytes.length() - headAt);
        }

        long heapBytes() {
            return CHUNK_OVERHEAD_BYTES + bytes.array().length;
        }
    }

    private final ByteReader in = new ByteReader();
    private @Nullable Chunk first;
    private @Nullable Chunk last;
    private long nextTurn = Turn.NEVER;
    private long heapBytes;

    /// No entry lies after this time, event's lane and offset.
    private long lastMs;

    private long lastLane;
    private long lastOffset;

    /// The [Turn] of its first entry.
    long nextTurn() {
        return nextTurn;
    }

    long heapBytes() {
        return heapBytes;
    }

    /// Returns false, and changes nothing, unless the entry is an event that applies after all that it has.
    boolean offer(long timeMs, Slice entry) {
        if (!Entries.isEvent(entry)) {
            return false;
        }
        long lane = Entries.laneOfEvent(entry);
        long offset = Entries.offsetOfEvent(entry);
        boolean follows = timeMs > lastMs
                || (timeMs == lastMs && lane == lastLane && Long.compareUnsigned(offset, lastOffset) > 0);
        if (last != null && !follows) {
            return false;
        }
        Chunk chunk = last == null || isFull(last, entry) ? addChunk(timeMs) : last;
        heapBytes -= chunk.heapBytes();
        AgendaFormat.writeEntry(chunk.bytes, timeMs, entry);
        heapBytes += chunk.heapBytes();
        lastMs = timeMs;
        lastLane = lane;
        lastOffset = offset;
        return true;
    }

    /// An array grows by doubling, so one that has reached half a page is only filled up.
    private static boolean isFull(Chunk chunk, Slice entry) {
        int room = chunk.bytes.array().length;
        return room > AgendaFormat.PAGE_BYTES / 2 && chunk.bytes.length() + entry.length() + 2 * Long.BYTES > room;
    }

    private Chunk addChunk(long timeMs) {
        Chunk chunk = new Chunk();
        chunk.headMs = timeMs;
        chunk.previous = last;
        if (last == null) {
            first = chunk;
            nextTurn = Turn.ofRecords(timeMs);
        } else {
            last.next = chunk;
            chunk.bytes.truncate(chunk.bytes.reserve(AgendaFormat.PAGE_BYTES));
        }
        last = chunk;
        heapBytes += chunk.heapBytes();
        return chunk;
    }

    /// Takes over the entries of a queue, all of whose times lie before all of its own.
    void prepend(EventQueue earlier) {
        Chunk joint = earlier.last;
        if (joint == null) {
            return;
        }
        joint.next = first;
        if (first == null) {
            last = joint;
            lastMs = earlier.lastMs;
            lastLane = earlier.lastLane;
            lastOffset = earlier.lastOffset;
        } else {
            first.previous = joint;
        }
        first = earlier.first;
        nextTurn = earlier.nextTurn;
        heapBytes += earlier.heapBytes;
    }

    /// Points a slice at its first entry. That view stays valid.
    Slice head(Slice into) {
        Chunk chunk = requireNonNull(first);
        in.reset(chunk.bytes.array(), chunk.headAt, chunk.bytes.length() - chunk.headAt);
        var _ = in.getVarint();
        return in.getBytes((int) in.getVarint(), into);
    }

    /// @param head as [#head] has given it
    void removeHead(Slice head) {
        Chunk chunk = requireNonNull(first);
        chunk.headAt = head.offset() + head.length();
        int left = chunk.bytes.length() - chunk.headAt;
        if (left > 0) {
            chunk.headMs = in.reset(chunk.bytes.array(), chunk.headAt, left).getVarint();
            nextTurn = Turn.ofRecords(chunk.headMs);
        } else {
            unlink(chunk);
        }
    }

    private void unlink(Chunk chunk) {
        if (chunk.previous == null) {
            first = chunk.next;
        } else {
            chunk.previous.next = chunk.next;
        }
        if (chunk.next == null) {
            last = chunk.previous;
        } else {
            chunk.next.previous = chunk.previous;
        }
        heapBytes -= chunk.heapBytes();
        nextTurn = first == null ? Turn.NEVER : Turn.ofRecords(first.headMs);
    }

    /// The first turn of what [#removeLatest] would give, or [Long#MIN_VALUE].
    long latestTurn() {
        return last == null ? Long.MIN_VALUE : Turn.ofRecords(last.headMs);
    }

    /// Removes up to about a page of its latest entries, and returns them in the form of one.
    Slice removeLatest() {
        Chunk chunk = requireNonNull(last);
        unlink(chunk);
        return chunk.rest();
    }

    /// Fills an array, from an index on, with the hashes of its next keys up to a time. Returns where they end.
    int addKeys(long throughMs, Entries parts, int[] keyHashes, int from) {
        Slice entry = new Slice();
        int count = from;
        for (Chunk chunk = first; chunk != null && count < keyHashes.length; chunk = chunk.next) {
            in.reset(chunk.bytes.array(), chunk.headAt, chunk.bytes.length() - chunk.headAt);
            while (in.remaining() > 0 && count < keyHashes.length) {
                if (in.getVarint() > throughMs) {
                    return count;
                }
                parts.read(in.getBytes((int) in.getVarint(), entry));
                keyHashes[count++] = parts.keyHash();
            }
        }
        return count;
    }

    /// Its entries as they are now, in the form of pages. Any thread may read the result, at any later time.
    List<Slice> share() {
        List<Slice> parts = new ArrayList<>();
        for (Chunk chunk = first; chunk != null; chunk = chunk.next) {
            parts.add(chunk.rest());
        }
        return parts;
    }
}
