package dev.tidewater.kafka;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;

/// Tells which transactional batches of one fetch were aborted. It must be asked in offset order.
final class AbortedTransactions {
    private final Queue<AbortedTransaction> ahead;
    private final Set<Long> aborting = new HashSet<>();

    AbortedTransactions(List<AbortedTransaction> listed) {
        ahead = new PriorityQueue<>(
                Math.max(1, listed.size()), Comparator.comparingLong(AbortedTransaction::firstOffset));
        ahead.addAll(listed);
    }

    boolean isAborted(long producerId, long lastOffset) {
        reach(lastOffset);
        return aborting.contains(producerId);
    }

    /// Any marker ends its producer's transaction.
    void onMarker(long producerId, long offset) {
        reach(offset);
        aborting.remove(producerId);
    }

    private void reach(long offset) {
        while (!ahead.isEmpty() && ahead.element().firstOffset() <= offset) {
            aborting.add(ahead.remove().producerId());
        }
    }
}
