package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.Stretch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/// The keys for which a lane has sent output to a sink since a rollback. It reads what earlier owners have sent.
final class ResentKeys implements AutoCloseable {
    private final Log log;
    private final Partition sink;
    private final ToIntFunction<LogRecord> binOf;
    private final IntUnaryOperator begun;
    private final KeyFilter keys = new KeyFilter();
    private final BitSet senders = new BitSet();
    /// By bin, the generation that had begun when it last asked for the sink's end.
    private final int[] generations;

    private long readTo;
    private @Nullable CompletableFuture<Long> end;
    private @Nullable Stretch reading;

    /// @param from where the sink ended at the rollback
    /// @param binOf gives a record's bin within the lane, or a number outside it
    /// @param begun gives the generation of a bin's tenure that has begun, or 0
    ResentKeys(Log log, Partition sink, long from, ToIntFunction<LogRecord> binOf, int bins, IntUnaryOperator begun) {
        this.log = log;
        this.sink = sink;
        this.readTo = from;
        this.binOf = binOf;
        this.begun = begun;
        this.generations = new int[bins];
    }

    /// Whether it has all that a bin had sent before a tenure of this writer. If not, it has to [#read] on.
    boolean catchUp(int bin, int generation) {
        if (end == null && generations[bin] < generation) {
            Arrays.setAll(generations, each -> Math.max(generations[each], begun.applyAsInt(each)));
            generations[bin] = generation;
            end = log.provenEnd(sink);
        }
        return end == null;
    }

    /// Reads up to so many records, and returns whether it got anywhere.
    boolean read(int limit) {
        if (end == null || !end.isDone()) {
            return false;
        }
        if (end.isCompletedExceptionally()) {
            end = log.provenEnd(sink);
            return false;
        }
        if (reading == null) {
            reading = new Stretch(log, sink, new Offsets(readTo, end.resultNow()));
            readTo = Math.max(readTo, end.resultNow());
        }
        boolean worked = reading.read(limit, record -> {
            int bin = binOf.applyAsInt(record);
            if (bin >= 0 && bin < generations.length) {
                add(bin, record.key());
            }
        });
        if (reading.isDone()) {
            reading = null;
            end = null;
        }
        return worked;
    }

    void add(int bin, Slice key) {
        senders.set(bin);
        keys.add(key);
    }

    boolean mayHold(int bin, Slice key) {
        return senders.get(bin) && keys.mayHold(key);
    }

    @Override
    public void close() {
        if (reading != null) {
            reading.close();
        }
    }
}
