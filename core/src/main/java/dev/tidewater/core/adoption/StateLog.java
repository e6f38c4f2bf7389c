package dev.tidewater.core.adoption;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Json;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// Follows a state that is kept in a partition as JSON, and changes it by compare-and-set.
public final class StateLog<S extends Placed<S>> implements AutoCloseable {
    /// For how long its users wait for a log to reach its end. One that goes back may never get there again.
    public static final long LONGEST_WAIT_MS = 30_000;

    private final Log log;
    private final Partition partition;
    private final Class<S> type;
    private final S none;
    private final CompletableFuture<Long> end;
    private @Nullable StateSearch<S> search;
    private @Nullable LogReader reader;
    private S state;
    private long proposedAt = -1;

    /// Begins to look for the last state.
    ///
    /// @param none the state of an empty log
    public StateLog(Log log, Partition partition, Class<S> type, S none) {
        this.type = type;
        this.none = none;
        this.state = none;
        this.log = log;
        this.partition = partition;
        this.end = log.provenEnd(partition);
    }

    /// Reads what has arrived. Returns whether the [#state] is known, and shows the outcome of the last proposal.
    ///
    /// @throws dev.tidewater.core.log.LogGapException if the log cannot be read
    public boolean catchUp() {
        if (reader == null) {
            if (!Answers.hasCome(end)) {
                return false;
            }
            search = search == null ? new StateSearch<>(log, partition, end.resultNow(), type, none) : search;
            S last = search.result();
            if (last == null) {
                return false;
            }
            state = last;
            reader = log.read(partition, end.resultNow(), Log.Isolation.REPLICATED);
        }
        for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
            state = Objects.requireNonNullElse(Placed.of(record, type), state);
        }
        return reader.position() > proposedAt;
    }

    public S state() {
        return state;
    }

    /// All records before this offset have been read.
    long position() {
        return reader == null ? 0 : reader.position();
    }

    /// It has no effect if any other record gets in first. It follows a [#catchUp] that has returned true.
    public void propose(S next) {
        proposedAt = requireNonNull(reader).position();
        log.appender(partition).append(new Slice(), Slice.of(Json.write(next.placedAt(proposedAt))));
    }

    @Override
    public void close() {
        if (search != null) {
            search.close();
        }
        if (reader != null) {
            reader.close();
        }
    }
}
