package dev.tidewater.sim.invariant;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.sim.log.Cleaner;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/// A lane that reads a bridged partition itself rejects each record without a key once, and in order. Only a record
/// that the partition no longer holds may be left out. The reference starts after the bridge, and so has none of these.
final class BridgeRejectsEachOnce implements Invariant {
    /// @param timeMs the latest timestamp so far
    private record Owed(Stored original, long timeMs) {}

    private final SimPartition partition;
    private final Queue<Owed> owed = new ArrayDeque<>();
    private long timeMs;
    private long releasedMs;

    BridgeRejectsEachOnce(SimPartition partition) {
        this.partition = partition;
        partition.observe(this::onBridged);
    }

    private void onBridged(Stored stored) {
        timeMs = Math.max(timeMs, stored.timestampMs());
        byte[] key = stored.payload().key();
        if (key == null ? !stored.payload().headers().containsKey(Control.HEADER) : key.length == 0) {
            owed.add(new Owed(stored, timeMs));
        }
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Released released) {
            releasedMs = released.cuts().getFirst().timeMs();
        }
    }

    @Override
    public void onOutput(Sent output) {
        Payload reject = output.record().payload();
        long offset = new ByteReader()
                .reset(Slice.of(reject.headers().get(OutputPosition.OFFSET_HEADER)))
                .getVarint();
        Owed next = owed.poll();
        while (next != null && next.original().offset() < offset && isRemoved(next.original())) {
            next = owed.poll();
        }
        if (next == null
                || next.original().offset() != offset
                || !Arrays.equals(next.original().payload().key(), reject.key())
                || !Arrays.equals(next.original().payload().value(), reject.value())
                || !isTimeOf(next, output.position().timeMs())) {
            throw broken(output + " rejects offset " + offset + " of " + partition + ", but " + next + " was owed");
        }
    }

    /// The record with the latest timestamp may have gone before it was read. And a follower may hold the reject of a
    /// record that had gone before the owner came to it, which then bears the time of the release.
    private boolean isTimeOf(Owed reject, long sentMs) {
        return sentMs == reject.timeMs()
                || (sentMs > reject.timeMs() && sentMs == releasedMs && isRemoved(reject.original()))
                || (sentMs < reject.timeMs()
                        && sentMs >= reject.original().timestampMs()
                        && partition.records().stream()
                                .anyMatch(each -> each.timestampMs() == reject.timeMs() && isRemoved(each)));
    }

    private boolean isRemoved(Stored record) {
        return Cleaner.hasRemoved(partition, record);
    }

    long outstanding() {
        return owed.stream().filter(each -> !isRemoved(each.original())).count();
    }
}
