package dev.tidewater.tools.chaos;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.node.Waits;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Tasks;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.load.LaneTraffic;
import dev.tidewater.tools.load.Traffic;
import java.time.Duration;
import java.util.List;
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

/// A user's services: Kafka's own producer sending fleet traffic at a fixed rate, and its own `read_committed`
/// consumer on every sink. Both run through all faults, and note what they see in a [Recording].
final class Clients implements AutoCloseable {
    private static final Duration SEND_INTERVAL = Duration.ofMillis(2);
    private static final Duration POLL = Duration.ofMillis(100);

    private final Layout layout;
    private final Recording recording;
    private final Tasks<Boolean> sender = new Tasks<>("producer", 1);
    private final Tasks<Boolean> receiver = new Tasks<>("consumer", 1);
    private final AtomicLong sent = new AtomicLong();
    /// For each moment at which events were due, the longest that one of them waited for its score.
    private final ConcurrentNavigableMap<Long, Long> waitsMs = new ConcurrentSkipListMap<>();
    /// For each sink's partition, the logical time of the newest output.
    private final Map<Partition, Long> newestMs = new ConcurrentHashMap<>();

    private volatile boolean sending = true;
    private volatile boolean receiving = true;

    Clients(StockKafka kafka, Layout layout, Recording recording, Traffic traffic, int eventsPerSecond) {
        this.layout = layout;
        this.recording = recording;
        int lanes = layout.stage(0).lanes();
        List<LaneTraffic> traffics = LaneTraffic.of(traffic, lanes, Shard.ALL.lanes(lanes));
        receiver.start(() ->
                receive(kafka.consumer(recording.received().keySet().stream().collect(toMap(identity(), _ -> 0L)))));
        sender.start(() -> send(kafka.producer("none"), traffics, eventsPerSecond));
    }

    private boolean send(Producer<byte[], byte[]> producer, List<LaneTraffic> lanes, int eventsPerSecond) {
        try {
            long startUs = System.currentTimeMillis() * 1000;
            while (sending) {
                long dueUs = startUs + sent.get() * 1_000_000 / eventsPerSecond;
                if (dueUs > System.currentTimeMillis() * 1000) {
                    Waits.sleep(SEND_INTERVAL);
                } else {
                    lanes.get((int) (sent.getAndIncrement() % lanes.size()))
                            .sendNext(dueUs, (lane, key, value) -> send(producer, lane, bytes(key), bytes(value)));
                }
            }
            producer.flush();
            return true;
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void send(Producer<byte[], byte[]> producer, int lane, byte @Nullable [] key, byte @Nullable [] value) {
        Partition partition = layout.stage(0).partition(lane);
        var _ = producer.send(new ProducerRecord<>(partition.topic(), lane, key, value), (receipt, failure) -> {
            if (failure == null) {
                Recording.of(recording.acknowledged(), partition)
                        .add(receipt.offset(), receipt.timestamp(), key, value, null);
            } else {
                Recording.of(recording.doubtful(), partition).add(0, 0, key, value, null);
            }
        });
    }

    private static byte @Nullable [] bytes(Slice slice) {
        return slice.isNull() ? null : slice.toArray();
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
        if (record.topic().equals(FleetJob.SCORES)) {
            long dueMs = Unchecked.get(() -> Score.parseFrom(record.value())).getSentUs() / 1000;
            waitsMs.merge(dueMs - dueMs % 50, System.currentTimeMillis() - dueMs, Math::max);
        }
    }

    long sent() {
        return sent.get();
    }

    /// Whether every partition of scores and of fleet windows has delivered something from after this time. A fleet
    /// window closes only when every bin upstream has passed its time, so this shows that none is stuck there.
    boolean haveOutputAfter(long timeMs) {
        return recording.received().keySet().stream()
                .filter(sink -> List.of(FleetJob.SCORES, FleetJob.FLEET_WINDOWS).contains(sink.topic()))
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
