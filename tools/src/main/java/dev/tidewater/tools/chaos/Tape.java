package dev.tidewater.tools.chaos;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.verify.Logs;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/// The records that a client saw of one partition, in the order that it saw them, in a scratch file. It can be read
/// while it grows. Nothing that happens to Kafka afterwards changes it.
final class Tape implements AutoCloseable {
    private static final int BATCH = 2_000;

    private final Partition partition;
    private final Path file;
    private final DataOutputStream out;
    private long count;
    private long end;

    Tape(Path folder, String name, Partition partition) {
        this.partition = partition;
        file = folder.resolve(name + "-" + partition.topic() + "-" + partition.index());
        out = new DataOutputStream(new BufferedOutputStream(Unchecked.get(() -> Files.newOutputStream(file))));
    }

    void add(ConsumerRecord<byte[], byte[]> record) {
        Headers.Builder headers = new Headers.Builder();
        record.headers().forEach(header -> headers.add(header.key(), header.value()));
        add(
                record.offset(),
                record.timestamp(),
                record.key(),
                record.value(),
                Codecs.encode(Headers.CODEC, headers.build()));
    }

    /// @param headers as [Headers#CODEC] writes them, or null for none
    synchronized void add(
            long offset, long timeMs, byte @Nullable [] key, byte @Nullable [] value, byte @Nullable [] headers) {
        Unchecked.run(() -> {
            out.writeLong(offset);
            out.writeLong(timeMs);
            write(key);
            write(value);
            write(headers);
        });
        count++;
        end = Math.max(end, offset + 1);
    }

    private void write(byte @Nullable [] bytes) throws IOException {
        out.writeInt(bytes == null ? -1 : bytes.length);
        if (bytes != null) {
            out.write(bytes);
        }
    }

    /// One past the highest offset seen.
    synchronized long end() {
        return end;
    }

    /// How many records can be read now.
    synchronized long count() {
        Unchecked.run(out::flush);
        return count;
    }

    Logs.Cursor open() {
        DataInputStream in =
                new DataInputStream(new BufferedInputStream(Unchecked.get(() -> Files.newInputStream(file))));
        return new Logs.Cursor() {
            private long read;
            private long position;

            @Override
            public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
                List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
                for (long until = Math.min(count(), read + BATCH); read < until; read++) {
                    records.add(Unchecked.get(() -> next(in)));
                    position = Math.max(position, records.getLast().offset() + 1);
                }
                LockSupport.parkNanos(records.isEmpty() ? timeout.toNanos() : 0);
                return records;
            }

            @Override
            public long position() {
                return position;
            }

            @Override
            public void close() {
                Unchecked.run(in::close);
            }
        };
    }

    private ConsumerRecord<byte[], byte[]> next(DataInputStream in) throws IOException {
        long offset = in.readLong();
        long timeMs = in.readLong();
        byte[] key = bytes(in);
        byte[] value = bytes(in);
        byte[] packed = bytes(in);
        RecordHeaders headers = new RecordHeaders();
        if (packed != null) {
            Codecs.decode(Headers.CODEC, packed).forEach(headers::add);
        }
        return new ConsumerRecord<>(
                partition.topic(),
                partition.index(),
                offset,
                timeMs,
                TimestampType.LOG_APPEND_TIME,
                ConsumerRecord.NULL_SIZE,
                ConsumerRecord.NULL_SIZE,
                key,
                value,
                headers,
                Optional.empty());
    }

    private static byte @Nullable [] bytes(DataInputStream in) throws IOException {
        int length = in.readInt();
        return length < 0 ? null : in.readNBytes(length);
    }

    @Override
    public synchronized void close() {
        Unchecked.run(out::close);
    }
}
