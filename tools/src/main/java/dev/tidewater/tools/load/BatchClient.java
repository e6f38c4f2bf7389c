package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// Tidewater's own batch-level client, which carries millions of events a second on a few threads.
public record BatchClient(KafkaConfig kafka) implements Client {
    private static final byte[] POSITION = OutputPosition.HEADER.getBytes(UTF_8);
    private static final long MAX_BACKLOG_BYTES = 32 << 20;
    private static final long MAX_STALL_MS = TimeUnit.MINUTES.toMillis(2);

    @Override
    public Sender sender(String topic) {
        KafkaLog log = KafkaLog.open(kafka);
        Map<Integer, Appender> appenders = new HashMap<>();
        return new Sender() {
            @Override
            public void send(int partition, Slice key, Slice value) {
                Appender appender = appenders.get(partition);
                if (appender == null) {
                    appender = log.appender(new Partition(topic, partition));
                    appender.neverRepeat();
                    appenders.put(partition, appender);
                }
                appender.append(key, value);
            }

            @Override
            public boolean isFull() {
                long bytes = 0;
                for (Appender appender : appenders.values()) {
                    bytes += appender.backlogBytes();
                }
                return bytes > MAX_BACKLOG_BYTES;
            }

            @Override
            public void work(long timeoutNs) {
                log.poll(timeoutNs);
                if (log.failure() != null) {
                    throw new IllegalStateException("cannot write to " + topic + ": " + log.failure());
                }
                if (log.stalledMs() > MAX_STALL_MS) {
                    throw new IllegalStateException("Kafka has not answered a write to " + topic + " for two minutes");
                }
            }

            @Override
            public void flush() {
                while (appenders.values().stream().anyMatch(each -> each.acknowledged() < each.appended())) {
                    work(TimeUnit.MILLISECONDS.toNanos(10));
                }
            }

            @Override
            public void close() {
                log.close();
            }
        };
    }

    @Override
    public Receiver receiver(Map<Partition, Long> offsets) {
        KafkaLog log = KafkaLog.open(kafka);
        Map<Partition, LogReader> readers = new HashMap<>();
        offsets.forEach(
                (partition, offset) -> readers.put(partition, log.read(partition, offset, Log.Isolation.COMMITTED)));
        return new Receiver() {
            @Override
            public void poll(long timeoutNs, Handler handler) {
                log.poll(timeoutNs);
                readers.forEach((partition, reader) -> {
                    for (LogRecord record = reader.peek(); record != null; record = reader.peek()) {
                        handler.onRecord(partition, record.value(), record.header(POSITION));
                        reader.advance();
                    }
                });
            }

            @Override
            public void close() {
                log.close();
            }
        };
    }
}
