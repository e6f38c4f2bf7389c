package dev.tidewater.tools.verify;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/// Reads what is left of a bridged partition. The reference runs on the copies, and so does not miss the rest.
final class BridgedCursor implements Logs.Cursor {
    private final Logs logs;
    private final Partition partition;
    private Logs.Cursor records;

    BridgedCursor(Logs logs, Partition partition, long offset) {
        this.logs = logs;
        this.partition = partition;
        this.records = logs.open(partition, offset);
    }

    @Override
    public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
        try {
            return records.poll(timeout);
        } catch (TrimmedException e) {
            records.close();
            records = logs.open(partition, e.start());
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
