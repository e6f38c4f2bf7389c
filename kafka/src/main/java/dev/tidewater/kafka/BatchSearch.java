package dev.tidewater.kafka;

import dev.tidewater.core.log.Log.Isolation;
import org.jspecify.annotations.Nullable;

/// Reads a partition in search of one batch, whose answer never came.
final class BatchSearch implements FetchedRecords.MarkerListener, AutoCloseable {
    private final long producerId;
    private final int sequence;
    private final KafkaReader reader;
    private long position;
    private @Nullable Long found;

    BatchSearch(Fetcher fetcher, Route route, long producerId, int sequence, long start) {
        this.producerId = producerId;
        this.sequence = sequence;
        this.position = start;
        this.reader = fetcher.open(route, start, Isolation.REPLICATED, this);
    }

    @Override
    public void onMarker(long producer, short epoch, long offset) {}

    @Override
    public void onBatch(long producer, int firstSequence, long baseOffset, long lastOffset) {
        if (producer == producerId && firstSequence == sequence && baseOffset >= position) {
            found = baseOffset;
        }
        position = Math.max(position, lastOffset + 1);
    }

    /// The batch's offset in the replicated log, if it has been seen.
    @Nullable
    Long found() {
        return found;
    }

    /// How far it has read.
    long position() {
        return position;
    }

    boolean hasGap() {
        return reader.hasGap();
    }

    @Override
    public void close() {
        reader.close();
    }
}
