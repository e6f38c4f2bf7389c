package dev.tidewater.core.adoption;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.internal.graph.Adoption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Appends a staged partition's records to the adopted topic, and works out positions that are true.
final class CopyStream implements AutoCloseable {
    private static final int SLICE = 1_024;

    /// For all copiers of a log together, since they share its appenders.
    private static final long MOST_BACKLOG_BYTES = 8 << 20;

    /// Brokers pay for each partition's batch, however small, and an unpaced copier sends as many as they can take.
    /// So one that has caught up rests in proportion to the batches that it has just sent. See
    /// `journal/adopted-sinks.md`.
    private static final int BATCHES_PER_MS = 2;

    /// A narrow topic, or a trickle, gains nothing by a rest.
    private static final int FREE_BATCHES = 8;

    private static final int LONGEST_REST_MS = 100;

    /// Where the stream stood when the ends had been told. That is true once the barrier has passed.
    private record Reached(long offset, @Nullable Landmark read, AckBarrier copies, BitSet written) {}

    private final Log log;
    private final AdoptedSink sink;
    private final CopyHeader header;
    private final Function<Partition, Appender> appenders;
    private final LogReader reader;
    private final long[] copiedThrough;
    private final long caughtUpAt;
    private final SentLandmarks sent;
    private final List<Header> headers = new ArrayList<>();
    private final BitSet written = new BitSet();

    /// The partitions that the present slice has written.
    private final BitSet round = new BitSet();

    private Appender[] targets;
    private @Nullable CompletableFuture<List<Long>> ends;
    private @Nullable Reached reached;

    CopyStream(
            Log log,
            AdoptedSink sink,
            int index,
            CopyHeader header,
            Function<Partition, Appender> appenders,
            CopyRecovery.Result start) {
        this.log = log;
        this.sink = sink;
        this.header = header;
        this.appenders = appenders;
        CopyPosition position = start.position();
        this.reader = log.read(sink.staged(index), position.offset(), Log.Isolation.REPLICATED, position.read());
        this.copiedThrough =
                start.copiedThrough().stream().mapToLong(Long::longValue).toArray();
        this.caughtUpAt = Arrays.stream(copiedThrough).max().orElseThrow() + 1;
        this.sent = new SentLandmarks(log, sink, position.sent());
        this.targets = appendersOf(position.ends().size());
    }

    private Appender[] appendersOf(int partitions) {
        return sink.targets(partitions).stream().map(appenders).toArray(Appender[]::new);
    }

    int partitions() {
        return targets.length;
    }

    /// Places keys among more partitions, once the recorded position says so.
    void widenTo(int partitions) {
        targets = appendersOf(partitions);
    }

    long offset() {
        return reader.position();
    }

    /// Whether it has passed all that earlier holders had copied. Until then it has no position of its own.
    boolean hasCaughtUp() {
        return reader.position() >= caughtUpAt;
    }

    /// Returns whether it has read anything.
    boolean copySome() {
        long room = MOST_BACKLOG_BYTES;
        for (Appender target : targets) {
            room -= target.backlogBytes();
        }
        long before = reader.position();
        LogRecord record;
        for (int count = 0; count < SLICE && room > 0 && (record = reader.peek()) != null; count++) {
            int target = KeyHash.partitionOf(record.keyHash(), targets.length);
            if (record.offset() >= caughtUpAt || record.offset() > copiedThrough[target]) {
                room -= record.key().length() + record.value().length();
                copy(record, target);
            }
            reader.advance();
        }
        if (!round.isEmpty()) {
            reader.gather(Math.clamp((round.cardinality() - FREE_BATCHES) / BATCHES_PER_MS, 0, LONGEST_REST_MS));
            written.or(round);
            round.clear();
        }
        return reader.position() > before;
    }

    private void copy(LogRecord record, int target) {
        OutputPosition position = OutputPosition.of(record);
        if (position == null) {
            return; // A stranger has written to the staged topic.
        }
        var given = record.headers();
        headers.clear();
        given.forEach((name, value) -> {
            if (Adoption.isPassedOn(name)) {
                headers.add(new Header(name, Slice.of(value)));
            }
        });
        headers.add(header.naming(record.offset()));
        long timestampMs = Adoption.timestampIn(given, position.timeMs());
        targets[target].appendDated(timestampMs, record.key(), record.value(), headers.toArray(Header[]::new));
        round.set(target);
    }

    boolean isMeasuring() {
        return ends != null;
    }

    /// Begins to work out a position with so many ends. They come first, so every later copy lies beyond them.
    void beginMeasuring(int partitions) {
        ends = log.endOffsets(sink.targets(partitions));
    }

    /// The position, once it is true. That ends the measuring.
    @Nullable
    CopyPosition measure(long nowMs) {
        if (!Answers.hasCome(requireNonNull(ends))) {
            return null;
        }
        if (reached == null) {
            reached = new Reached(
                    reader.position(), reader.landmark(), new AckBarrier(targets), (BitSet) written.clone());
        }
        if (!reached.copies().hasPassed()) {
            return null;
        }
        Map<Integer, Landmark> landmarks = sent.renew(targets, reached.written(), nowMs);
        if (landmarks == null) {
            return null;
        }
        CopyPosition position = new CopyPosition(reached.offset(), reached.read(), ends.resultNow(), landmarks);
        ends = null;
        reached = null;
        return position;
    }

    @Override
    public void close() {
        reader.close();
    }
}
