package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.input.EventBlock;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.core.worker.holding.Holding;

/// Keeps a source's next records in an [EventBlock], and tells a [Prefetcher] their keys, a few at a time.
final class Lookahead {
    static final int MAX_RECORDS = 1024;
    private static final int USUAL_RECORDS = 4 * Prefetcher.MAX_EXPECTED;

    private final LaneInput input;
    private final EventBlock block;
    private final CursorMembers members;
    private final Prefetcher prefetcher;
    private final int usualRecords;
    private final int[] keyHashes = new int[Prefetcher.MAX_EXPECTED];

    /// The block's record that it has come to, and the first whose key it has not told.
    private int place;

    private int told;
    private int done;

    Lookahead(LaneInput input, EventBlock block, CursorMembers members, Prefetcher prefetcher, int sliceItems) {
        this.input = input;
        this.block = block;
        this.members = members;
        this.prefetcher = prefetcher;
        this.usualRecords = Math.min(USUAL_RECORDS, 4 * sliceItems);
    }

    /// Prepares for the reader's next record. Call [LogReader#peek] afterwards.
    void keepAhead(LogReader records) {
        if (block.count() == 0 || records.position() > block.offset(block.count() - 1)) {
            scan(records, usualRecords);
        }
        reach(records.position());
    }

    /// Takes up to `limit` records, in place of those that it had.
    void scan(LogReader records, int limit) {
        block.fill(input, records, limit);
        beginAt(0);
    }

    /// For a block that has just been filled, and of whose first so many records no bin has any left to apply.
    void beginAt(int first) {
        place = 0;
        told = first;
        done = first;
    }

    /// Whether a record of the block is among those.
    boolean isDone(int index) {
        return index < done;
    }

    /// Prepares for the first record from this offset on, and returns its place in the block.
    int reach(long offset) {
        while (place < block.count() && block.offset(place) < offset) {
            place++;
        }
        reachPlace(place);
        return place;
    }

    /// The same, given the place.
    void reachPlace(int next) {
        place = next;
        if (next >= told && next < block.count()) {
            tellFrom(next);
        }
    }

    private void tellFrom(int first) {
        int count = 0;
        for (told = first; told < block.count() && count < keyHashes.length; told++) {
            Holding holding = members.get(block.bin(told));
            if (holding != null && !Detour.hasApplied(holding, block, told)) {
                keyHashes[count++] = block.keyHash(told);
            }
        }
        prefetcher.expect(keyHashes, 0, count);
    }

    /// Ends a slice of work, after which another cursor has the block.
    void end() {
        block.clear();
        beginAt(0);
    }
}
