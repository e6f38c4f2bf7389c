package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import org.jspecify.annotations.Nullable;

/// A place in the order of one time's agenda entries. It never lies between two repeats.
///
/// @param rank that of timers, or a record's by [RecordOrder]
/// @param start the first bytes of an entry, or none if only the kind is known
record Floor(long rank, Slice start) implements Comparable<Floor> {
    static final Floor OF_TIMERS = new Floor(Long.MIN_VALUE, Slice.of(new byte[0]));
    static final Floor OF_RECORDS = new Floor(Long.MIN_VALUE + 1, OF_TIMERS.start);

    /// The place just before an entry and its repeats. It shares the entry's bytes.
    static Floor of(Slice entry, @Nullable RecordOrder order) {
        return new Floor(rankOf(entry, order), Entries.identityOf(entry));
    }

    private static long rankOf(Slice entry, @Nullable RecordOrder order) {
        if (Entries.isTimer(entry)) {
            return OF_TIMERS.rank;
        }
        return order == null ? 0 : order.rankOf(entry);
    }

    Floor copy() {
        return new Floor(rank, Slice.of(start.toArray()));
    }

    boolean isExact() {
        return start.length() > 0;
    }

    boolean isAmongTimers() {
        return rank == OF_TIMERS.rank;
    }

    boolean isAbove(Slice entry, @Nullable RecordOrder order) {
        return compareTo(new Floor(rankOf(entry, order), entry)) > 0;
    }

    @Override
    public int compareTo(Floor other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : Entries.compare(start, other.start);
    }
}
