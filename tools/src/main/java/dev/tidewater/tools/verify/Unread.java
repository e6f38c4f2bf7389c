package dev.tidewater.tools.verify;

import dev.tidewater.core.model.Topic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;

/// Stands for a record that is too large for a source. A worker rejects it with none of its bytes if it was compressed,
/// and otherwise with its first. Only a bridged topic can hold the second kind, and Kafka's consumer shows both alike.
final class Unread {
    private Unread() {}

    static ConsumerRecord<byte[], byte[]> ifTooLarge(ConsumerRecord<byte[], byte[]> record) {
        return (long) record.serializedKeySize() + record.serializedValueSize() <= Topic.MAX_INPUT_BYTES
                ? record
                : new ConsumerRecord<>(
                        record.topic(),
                        record.partition(),
                        record.offset(),
                        record.timestamp(),
                        record.timestampType(),
                        -1,
                        -1,
                        null,
                        null,
                        new RecordHeaders().add(Topic.TOO_LARGE_HEADER, new byte[0]),
                        record.leaderEpoch());
    }

    static boolean is(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null
                && record.value() == null
                && record.headers().lastHeader(Topic.TOO_LARGE_HEADER) != null;
    }
}
