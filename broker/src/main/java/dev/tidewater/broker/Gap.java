package dev.tidewater.broker;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.MemoryRecords;

/// Offsets that no batch of a log holds. Compaction leaves those, but so does Kafka when it means to cut a log at its
/// end, and goes by a batch whose offset has gone bad.
///
/// @param next the offset after them
record Gap(long first, long next) {
    /// Whether every other replica has a batch in it. A gap that was copied is also on the broker that it came from.
    boolean isOnlyHere(Members members, Partition partition) {
        List<Integer> others =
                partition.replicas().stream().filter(id -> id != members.self()).toList();
        Map<Integer, Boolean> filled = Poll.each(others, id -> isFilledOn(members.peer(id), partition));
        return !others.isEmpty() && others.stream().allMatch(id -> filled.getOrDefault(id, false));
    }

    private boolean isFilledOn(Peer peer, Partition partition) throws IOException {
        try (Peer.Tail tail = peer.tail(partition, first)) {
            MemoryRecords one = tail.batches().next();
            return one != null && one.firstBatch().baseOffset() < next;
        }
    }
}
