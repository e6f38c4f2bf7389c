package dev.tidewater.sim.log;

import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.RewoundException;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Keeps one fetch under way while it has room. A fetch that finds nothing new waits at the broker.
final class SimReader implements LogReader {
    private static final long NO_ANSWER = Long.MAX_VALUE;

    private final SimLog log;
    private final SimPartition partition;
    private final Isolation isolation;
    private final RecordView view = new RecordView();
    private List<Stored> records;
    private @Nullable Landmark seen;
    private long position;
    private long fetchedTo;
    private long reportedEnd = NO_ANSWER;

    /// The indexes in `records` of the next one to show, and of the first that has not been fetched.
    private int next;

    private int fetchedIndex;
    private long overdueSinceNs = SimLog.NOT_WAITING;
    private boolean fetching;
    private boolean closed;
    private @Nullable LogGapException gap;

    SimReader(SimLog log, SimPartition partition, long offset, Isolation isolation, @Nullable Landmark seen) {
        this.log = log;
        this.partition = partition;
        this.records = partition.life();
        this.seen = seen;
        this.isolation = isolation;
        position = offset;
        fetchedTo = offset;
        next = partition.indexOf(offset);
        fetchedIndex = next;
        fetchIfRoom();
    }

    private void fetchIfRoom() {
        if (!fetching && !closed && fetchedIndex - next <= log.brokers.batchRecords()) {
            fetching = true;
            log.send(partition, this::onTimeout, this::serve);
        }
    }

    private void onTimeout() {
        overdueSinceNs = Math.min(overdueSinceNs, log.nowNs());
        fetching = false;
        fetchIfRoom();
    }

    /// The broker's side of a fetch.
    private void serve() {
        if (closed || log.actor.isStopped()) {
            return;
        }
        long end = partition.end(isolation);
        LogGapException found = partition.gapAt(fetchedTo, seen);
        if (found != null) {
            log.reply(partition, this::onTimeout, () -> onGap(found));
        } else if (end <= fetchedTo && end == reportedEnd && overdueSinceNs == SimLog.NOT_WAITING) {
            partition.park(this::serve);
        } else {
            long reported = Math.max(Math.min(fetchedTo, end), log.brokers.reportedEnd(partition, end));
            List<Stored> life = partition.life();
            long to = Math.min(partition.endOfFetch(fetchedTo, log.brokers.batchRecords()), reported);
            Landmark last = to > fetchedTo ? partition.landmarkAt(to - 1) : null;
            log.replyWith(
                    partition,
                    isolation,
                    partition.bytesBetween(fetchedTo, to),
                    this::onTimeout,
                    () -> onFetched(life, to, last, reported));
        }
    }

    private void onGap(LogGapException found) {
        gap = found;
        if (found instanceof RewoundException rewound) {
            log.landmarks.onLoss(rewound.lost());
        }
    }

    private void onFetched(List<Stored> life, long to, @Nullable Landmark last, long end) {
        seen = last != null && (seen == null || last.offset() >= seen.offset()) ? last : seen;
        partition.holesBetween(fetchedTo, to).forEach(log.landmarks::onHole);
        records = life;
        next = SimPartition.indexOf(life, position);
        fetchedTo = Math.max(fetchedTo, to);
        fetchedIndex = SimPartition.indexOf(life, fetchedTo);
        reportedEnd = end;
        overdueSinceNs = SimLog.NOT_WAITING;
        fetching = false;
        fetchIfRoom();
    }

    @Override
    public @Nullable LogRecord peek() {
        if (closed) {
            throw new IllegalStateException("a closed reader of " + partition + " was used");
        }
        while (next < fetchedIndex && partition.isAborted(records.get(next))) {
            advance();
        }
        if (next < fetchedIndex) {
            return view.show(records.get(next));
        }
        if (gap != null) {
            throw gap;
        }
        position = fetchedTo;
        return null;
    }

    @Override
    public void advance() {
        if (next >= fetchedIndex) {
            throw new IllegalStateException("a reader of " + partition + " has no record to pass");
        }
        position = records.get(next++).offset() + 1;
        view.spoil();
        fetchIfRoom();
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public long compactedTo() {
        return partition.hiddenTo(fetchedTo);
    }

    @Override
    public boolean atEnd() {
        return position >= reportedEnd;
    }

    @Override
    public @Nullable Landmark landmark() {
        return seen;
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        view.spoil();
        for (int index = next; index < fetchedIndex && index - next < limit; index++) {
            if (!partition.isAborted(records.get(index))) {
                visitor.accept(new RecordView().show(records.get(index)));
            }
        }
    }

    @Override
    public Reach previewFrom(long offset, Predicate<LogRecord> visitor) {
        view.spoil();
        for (int index = Math.max(next, SimPartition.indexOf(records, offset)); index < fetchedIndex; index++) {
            if (!partition.isAborted(records.get(index)) && !visitor.test(new RecordView().show(records.get(index)))) {
                return Reach.REFUSED;
            }
        }
        if (gap != null || !fetching) {
            return Reach.FULL;
        }
        return fetchedTo >= reportedEnd ? Reach.END : Reach.FETCHING;
    }

    long overdueSinceNs() {
        return overdueSinceNs;
    }

    @Override
    public void close() {
        closed = true;
        log.forget(this);
    }
}
