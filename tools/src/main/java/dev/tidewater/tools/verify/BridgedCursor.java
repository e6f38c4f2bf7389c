package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// Reads what is left of a bridged partition. The reference runs on the copies, and so does not miss the rest.
final class BridgedCursor implements Logs.Cursor {
    private final LongFunction<Logs.Cursor> open;
    private Logs.Cursor records;

    BridgedCursor(Logs logs, Partition partition, long offset) {
        this(from -> logs.open(partition, from), offset);
    }

    BridgedCursor(LongFunction<Logs.Cursor> open, long offset) {
        this.open = open;
        this.records = open.apply(offset);
    }

    @Override
    public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
        try {
            return records.poll(timeout);
        } catch (TrimmedException e) {
            records.close();
            records = open.apply(e.start());
            return List.of();
        }
    }

    @Override
    public long position() {
        return records.position();
    }

    @Override
    public void close() {
        records.close();
    }
}
