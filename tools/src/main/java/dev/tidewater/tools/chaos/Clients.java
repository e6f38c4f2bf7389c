package dev.tidewater.tools.chaos;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.node.Waits;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Tasks;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/// A user's services: Kafka's own producer sending a job's input at a fixed rate, and its own `read_committed`
/// consumer on every sink. Both run through all faults, and note what they see in a [Recording].
final class Clients implements AutoCloseable {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(2);
    private static final Duration POLL = Duration.ofMillis(100);

    private final Subject subject;
    private final Recording recording;
    private final Tasks<Boolean> sender = new Tasks<>("producer", 1);
    private final Tasks<Boolean> receiver = new Tasks<>("consumer", 1);
    private final AtomicLong sent = new AtomicLong();
    /// For each moment at which events were due, the longest that one of them waited for its score.
    private final ConcurrentNavigableMap<Long, Long> waitsMs = new ConcurrentSkipListMap<>();
    /// For each sink's partition, the logical time of the newest output.
    private final Map<Partition, Long> newestMs = new ConcurrentHashMap<>();

    private volatile int extraPerSecond;
    private volatile boolean sending = true;
    private volatile boolean receiving = true;

    Clients(StockKafka kafka, Subject subject, Subject.Feed feed, Recording recording, int eventsPerSecond) {
        this.subject = subject;
        this.recording = recording;
        receiver.start(() ->
                receive(kafka.consumer(recording.received().keySet().stream().collect(toMap(identity(), _ -> 0L)))));
        sender.start(() -> send(kafka.producer("none"), feed, eventsPerSecond));
    }

    private boolean send(Producer<byte[], byte[]> producer, Subject.Feed feed, int eventsPerSecond) {
        try {
            long nextNs = System.currentTimeMillis() * 1_000_000;
            long events = 0;
            while (sending) {
                long dueUs = nextNs / 1_000;
                if (dueUs > System.currentTimeMillis() * 1000) {
                    Waits.sleep(SEND_INTERVAL);
                } else {
                    feed.sendNext(events++, dueUs, (to, key, value) -> send(producer, to, key, value));
                    nextNs += 1_000_000_000 / (eventsPerSecond + extraPerSecond);
                }
            }
            producer.flush();
            return true;
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void send(
            Producer<byte[], byte[]> producer, Partition partition, byte @Nullable [] key, byte @Nullable [] value) {
        sent.incrementAndGet();
        long sentMs = System.currentTimeMillis();
        var _ = producer.send(
                new ProducerRecord<>(partition.topic(), partition.index(), sentMs, key, value), (receipt, failure) -> {
                    if (failure == null) {
                        // For a batch that was sent again, the receipt has the batch's latest time even in such a
                        // topic.
                        long timeMs = subject.keepsProducersTimes(partition.topic()) ? sentMs : receipt.timestamp();
                        Recording.of(recording.acknowledged(), partition)
                                .add(receipt.offset(), timeMs, key, value, null);
                    } else {
                        Recording.of(recording.doubtful(), partition).add(0, 0, key, value, null);
                    }
                });
    }

    private boolean receive(Consumer<byte[], byte[]> consumer) {
        try {
            while (receiving) {
                consumer.poll(POLL).forEach(this::onOutput);
            }
            return true;
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void onOutput(ConsumerRecord<byte[], byte[]> record) {
        Partition partition = new Partition(record.topic(), record.partition());
        Recording.of(recording.received(), partition).add(record);
        OutputPosition position = OutputPosition.read(
                Slice.of(record.headers().lastHeader(OutputPosition.HEADER).value()));
        newestMs.merge(partition, position.timeMs(), Math::max);
        subject.dueMs(record.topic(), record.value())
                .ifPresent(dueMs -> waitsMs.merge(dueMs - dueMs % 50, System.currentTimeMillis() - dueMs, Math::max));
    }

    /// Has it send so many events a second besides its usual ones.
    void setExtra(int perSecond) {
        extraPerSecond = perSecond;
    }

    long sent() {
        return sent.get();
    }

    /// Whether every partition of the steady sinks has delivered something from after this time. A later stage's
    /// window closes only when every bin upstream has passed its time, so this shows that none is stuck there.
    boolean haveOutputAfter(long timeMs) {
        return recording.received().keySet().stream()
                .filter(sink -> subject.steadySinks().contains(sink.topic()))
                .allMatch(sink -> newestMs.getOrDefault(sink, 0L) > timeMs);
    }

    /// The longest wait for a score, among the events that were due in a span of time.
    long longestWaitMs(long fromMs, long toMs) {
        return waitsMs.subMap(fromMs, toMs).values().stream().reduce(0L, Math::max);
    }

    /// Returns when every send has been acknowledged or has failed.
    void stopSending() throws InterruptedException {
        sending = false;
        sender.join();
    }

    /// Throws what stopped the consumer, if anything did.
    void stopReceiving() throws InterruptedException {
        receiving = false;
        receiver.join();
    }

    @Override
    public void close() {
        sending = false;
        receiving = false;
        sender.close();
        receiver.close();
    }
}
