package dev.tidewater.kafka;

import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Lease;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Keeps a partition right although its brokers forget producers, and with them both fences and which batches they
/// have. See `journal/forgotten-fences.md`.
///
/// A batch whose answer was lost is sent again only if the partition does not hold it, so that nothing rests on the
/// broker knowing a repeat. To a sink, a batch is sent only under a [Lease], and again only if the broker will remember
/// it for as long as the first request can be under way.
final class SendGuard {
    /// Its dealings with the brokers.
    record Sources(Routes routes, OffsetQueries offsets, Fetcher fetcher, LoopTime time) {}

    /// A broker's memory of a producer runs from its latest timestamp. This is well within what it must keep.
    private static final long MOST_BACKDATED_MS = 20_000;

    private final KafkaAppender appender;
    private final Route route;
    private final Sources sources;
    /// Null where the writer is never fenced.
    private final @Nullable Supplier<CompletableFuture<Void>> confirm;

    private final Lease lease;
    private @Nullable Inquiry inquiry;
    private int leaderEpoch = -1;
    /// No proof from before this counts: the leader has changed since, or an answer was lost.
    private long notBeforeNs;
    /// An offset that the partition has reached, or -1 until one is known.
    private long reached = -1;
    /// The batch that was sent last is not before this offset.
    private long searchStart;

    private long producerId;
    private int sequence;
    /// Whether its answer was lost, and it has been neither found nor sent again.
    private boolean isInDoubt;

    SendGuard(KafkaAppender appender, Sources sources, @Nullable Supplier<CompletableFuture<Void>> confirm) {
        this.appender = appender;
        this.route = appender.route;
        this.sources = sources;
        this.confirm = confirm;
        this.lease = new Lease(sources.time().exact, this::inquire);
    }

    boolean allows(Connection connection) {
        return !needsLease() || lease.allows(Math.max(notBeforeNs, connection.establishedNs()));
    }

    void prepare(Connection connection) {
        if (needsLease()) {
            lease.prepare(Math.max(notBeforeNs, connection.establishedNs()));
        }
    }

    /// For a batch that waits out a throttle. If it asked only afterwards, others would take the connection meanwhile.
    void keepLease() {
        if (needsLease()) {
            lease.prepare(notBeforeNs);
        }
    }

    /// Without fences, it is needed only for what its confirmation finds out.
    private boolean needsLease() {
        return confirm != null || isInDoubt || reached < 0;
    }

    void onSent(long producer, int firstSequence) {
        lease.onSent();
        producerId = producer;
        sequence = firstSequence;
        if (!isInDoubt) {
            searchStart = reached;
        }
        isInDoubt = false;
    }

    /// The leader has answered that it took the batch. Finding a batch in the log proves nothing about a fence.
    void onAccepted() {
        lease.onAccepted();
    }

    void onAcknowledged(long end) {
        reached = Math.max(reached, end);
        isInDoubt = false;
    }

    void onLost() {
        isInDoubt = true;
        startAfresh();
    }

    /// Comes before [#allows] in each pass.
    void step() {
        if (route.leaderEpoch != leaderEpoch) {
            leaderEpoch = route.leaderEpoch;
            startAfresh();
        }
        if (inquiry != null && inquiry.step()) {
            endInquiry();
        }
    }

    private void startAfresh() {
        notBeforeNs = sources.time().exactNs();
        endInquiry();
    }

    private CompletableFuture<Void> inquire() {
        endInquiry();
        inquiry = new Inquiry();
        sources.time().wakeAt(sources.time().nowNs());
        return inquiry.answer;
    }

    boolean isInquiring() {
        return inquiry != null;
    }

    void endInquiry() {
        if (inquiry != null) {
            inquiry.endSearch();
            inquiry = null;
        }
    }

    /// One confirmation of the lease, under one leader of the partition.
    private final class Inquiry {
        final CompletableFuture<Void> answer = new CompletableFuture<>();
        private final long askedNs = sources.time().exactNs();
        private final boolean searches = isInDoubt;
        private @Nullable CompletableFuture<Void> standing;
        private @Nullable CompletableFuture<Long> end;
        private @Nullable BatchSearch search;
        private @Nullable FenceMemory memory;
        private boolean isAskingMemory;

        /// Returns whether it is over.
        boolean step() {
            if (standing == null || end == null) {
                // A broker that slept beside this writer may think that it still leads the ledger. If the sink's
                // leader is as far behind, it can get no batch replicated.
                if (route.leader == null || !sources.routes().hasToldLeaders(route.leader, askedNs)) {
                    return false;
                }
                standing = confirm == null ? CompletableFuture.completedFuture(null) : confirm.get();
                end = searches
                        ? sources.offsets().leadersEnd(route)
                        : sources.offsets().end(route);
            }
            if (end.isCompletedExceptionally()) {
                appender.stop(String.valueOf(end.exceptionNow().getMessage()));
                return true;
            }
            boolean knowsMemory = confirm == null || !isInDoubt || learnsMemory();
            if (!end.isDone() || !hasSearchedTo(end.resultNow()) || !standing.isDone() || !knowsMemory) {
                return false;
            }
            if (isInDoubt && memory != null && memory.keptMs() != FenceMemory.UNTOLD && memory.fault() != null) {
                // The writer retires. Its fence is renewed, while its batches would be forgotten.
                appender.stop("a batch whose answer was lost is not sent again, since " + memory.fault());
                return true;
            }
            if (isInDoubt && appender.isBackdatedBy(MOST_BACKDATED_MS)) {
                appender.stop("a batch with old timestamps is not sent again, since a broker may forget it at once");
                return true;
            }
            if (!searches) {
                reached = Math.max(reached, end.resultNow());
            }
            answer.complete(null);
            return true;
        }

        /// Brokers that forget too soon are refused at the start, but the setting can be lowered afterwards.
        private boolean learnsMemory() {
            if (memory == null && !isAskingMemory) {
                sources.routes().brokersById().forEach((id, broker) -> {
                    if (broker.equals(route.leader)) {
                        askMemory(id, broker);
                    }
                });
            }
            return memory != null;
        }

        private void askMemory(int id, Broker broker) {
            isAskingMemory = true;
            BrokerLimits.ask(
                    id,
                    broker,
                    sources.routes().config.statedMemory(),
                    told -> memory = told,
                    () -> isAskingMemory = false);
        }

        /// Whether a batch in doubt is known to be before `offset`, and then acknowledged, or known not to be.
        private boolean hasSearchedTo(long offset) {
            if (!isInDoubt || searchStart >= offset) {
                return true;
            }
            if (search == null) {
                search = new BatchSearch(sources.fetcher(), route, producerId, sequence, searchStart);
            }
            searchStart = search.position();
            Long found = search.found();
            if (found != null) {
                appender.onFound(found);
            } else if (search.hasGap()) {
                appender.stop("the log no longer shows whether a batch whose answer was lost is in it");
            }
            return found != null || searchStart >= offset;
        }

        void endSearch() {
            if (search != null) {
                search.close();
                search = null;
            }
        }
    }
}
