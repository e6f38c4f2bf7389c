package dev.tidewater.core.worker.tenure;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Outgoing;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/// Takes some bins' keys in a compacted sink back to where those bins will go on sending. Otherwise an abandoned
/// record would stay its key's last for good, if the replay never wrote to that key.
///
/// It first finds the keys whose last record is beyond their bin's count. It then reads the whole partition for their
/// last records that do count, and appends a copy of each, or a tombstone if there is none.
final class Withdrawal implements AutoCloseable {
    private static final int BYTES_PER_KEY = 200;

    /// The keys with these hashes, both included.
    private record Hashes(long first, long last) {}

    /// What a key is to get.
    private record Former(int bin, Slice value, Slice headers) {
        long bytes() {
            return (long) value.length() + headers.length();
        }
    }

    private final Log log;
    private final Partition sink;
    private final OutputStart own;
    private final IntUnaryOperator binOfHash;
    private final long doubtedFrom;
    private final Map<Integer, OutputPosition> nexts;
    private final IntPredicate maySend;
    private final long mostBytes;
    private final Deque<Hashes> left = new ArrayDeque<>(List.of(new Hashes(Integer.MIN_VALUE, Integer.MAX_VALUE)));
    private final Map<ByteBuffer, Former> stale = new LinkedHashMap<>();
    private CompletableFuture<Long> end;
    private @Nullable LogReader reader;
    private boolean knowsKeys;
    private long bytes;
    private long appended;

    /// @param binOfHash gives the [OutputPosition#bin] of a key, for the records of an undone layout
    /// @param nexts by those numbers, the position of each bin's or strand's next output
    /// @param maySend whether such a bin still waits for this
    /// @param mostBytes beyond this much memory, it takes half of the keys at a time
    Withdrawal(
            Log log,
            Partition sink,
            OutputStart own,
            IntUnaryOperator binOfHash,
            long doubtedFrom,
            Map<Integer, OutputPosition> nexts,
            IntPredicate maySend,
            long mostBytes) {
        this.log = log;
        this.sink = sink;
        this.own = own;
        this.binOfHash = binOfHash;
        this.doubtedFrom = doubtedFrom;
        this.nexts = nexts;
        this.maySend = maySend;
        this.mostBytes = mostBytes;
        this.end = log.provenEnd(sink);
    }

    boolean isDone() {
        return left.isEmpty() && isAcknowledged();
    }

    private boolean isAcknowledged() {
        return log.appender(sink).acknowledged() >= appended;
    }

    /// Reads up to so many records, and returns whether it got anywhere.
    boolean advance(int limit) {
        if (end.isCompletedExceptionally()) {
            end = log.provenEnd(sink);
            return false;
        }
        if (left.isEmpty() || !end.isDone() || !isAcknowledged()) {
            return false;
        }
        try {
            return read(reader != null ? reader : readFrom(doubtedFrom), limit);
        } catch (TrimmedException e) {
            readFrom(e.start());
            return true;
        } catch (LogGapException _) {
            return false; // That is another loss, which halts the lane.
        }
    }

    private LogReader readFrom(long offset) {
        close();
        reader = log.read(sink, offset, Log.Isolation.REPLICATED);
        return reader;
    }

    private boolean read(LogReader records, int limit) {
        Hashes hashes = left.getFirst();
        int count = 0;
        for (LogRecord record; count < limit && (record = records.peek()) != null; records.advance(), count++) {
            if (hashes.first() <= record.keyHash() && record.keyHash() <= hashes.last()) {
                note(record);
            }
            if (bytes > mostBytes && hashes.first() < hashes.last()) {
                long middle = Math.floorDiv(hashes.first() + hashes.last(), 2);
                endPart();
                left.addAll(List.of(new Hashes(hashes.first(), middle), new Hashes(middle + 1, hashes.last())));
                return true;
            }
        }
        if (records.position() < end.resultNow()) {
            return count > 0;
        }
        if (knowsKeys || stale.isEmpty()) {
            stale.forEach(this::append);
            endPart();
        } else {
            knowsKeys = true;
            readFrom(0);
        }
        return true;
    }

    private void note(LogRecord record) {
        OutputPosition output = OutputPosition.of(record);
        OutputPosition at = output != null ? output : OutputPosition.restoredBy(record);
        OutputPosition next = null;
        boolean counts = true;
        if (at != null && own.undoes(at)) {
            next = nexts.get(binOfHash.applyAsInt(record.keyHash()));
            counts = next == null;
        } else if (at != null && own.includes(record.offset(), at)) {
            next = nexts.get(at.bin());
            // What was restored is the key's value just before the ordinal that it names.
            counts = next == null || at.ordinal() < next.ordinal() + (output == null ? 1 : 0);
        }
        ByteBuffer key = ByteBuffer.wrap(record.key().toArray());
        Former former = stale.get(key);
        if (!knowsKeys) {
            set(key, counts ? null : new Former(requireNonNull(next).bin(), new Slice(), Slice.of(new byte[0])));
        } else if (counts && former != null) {
            Slice value =
                    Slice.of(record.value().isNull() ? null : record.value().toArray());
            byte[] headers = Codecs.encode(Headers.CODEC, Outgoing.jobsOwn(record.headers()));
            set(key, new Former(former.bin(), value, Slice.of(headers)));
        }
    }

    private void set(ByteBuffer key, @Nullable Former former) {
        Former before = former == null ? stale.remove(key) : stale.put(key, former);
        bytes += bytesOf(key, former) - bytesOf(key, before);
    }

    private static long bytesOf(ByteBuffer key, @Nullable Former former) {
        return former == null ? 0 : former.bytes() + key.remaining() + BYTES_PER_KEY;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each key wraps a whole array.
    private void append(ByteBuffer key, Former former) {
        if (maySend.test(former.bin())) {
            OutputPosition next = requireNonNull(nexts.get(former.bin()));
            ByteWriter position = new ByteWriter();
            OutputPosition.write(
                    position, next.stage(), next.bin(), next.generation(), next.ordinal(), next.timeMs(), 0);
            OutputPosition.writeIncarnation(position, own.incarnation());
            Header restored = new Header(OutputPosition.RESTORED_HEADER, new Slice().set(position));
            Appender appender = log.appender(sink);
            appender.append(Slice.of(key.array()), former.value(), Header.unpack(former.headers(), restored));
            appended = appender.appended();
        }
    }

    private void endPart() {
        close();
        left.removeFirst();
        stale.clear();
        bytes = 0;
        knowsKeys = false;
    }

    @Override
    public void close() {
        if (reader != null) {
            reader.close();
            reader = null;
        }
    }
}
