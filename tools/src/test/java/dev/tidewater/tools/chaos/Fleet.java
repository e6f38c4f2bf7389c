package dev.tidewater.tools.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Parser;
import dev.tidewater.api.Partitioning;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Telemetry;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.verify.FileSpool;
import dev.tidewater.tools.verify.Finding;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Spool;
import dev.tidewater.tools.verify.Verdict;
import dev.tidewater.tools.verify.Verifier;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;

/// The fleet job on a small cluster of real processes, as a user's clients see it.
final class Fleet implements AutoCloseable {
    static final int LANES = 3;
    static final Duration PATIENCE = Duration.ofMinutes(2);
    static final Duration POLL = Duration.ofMillis(20);

    final LocalCluster local;
    final Operator operator;
    final Layout layout;
    final StockKafka kafka;
    final Producer<byte[], byte[]> producer;

    Fleet(Path dir, Partitioning partitioning) {
        this(dir, partitioning, Map.of());
    }

    Fleet(Path dir, Partitioning partitioning, Map<String, String> settings) {
        local = LocalCluster.attached(dir, _ -> {});
        var cluster = local.up(new Blueprint(2, 1, null, null, settings)
                .withPorts(Ports.free())
                .withParam("window", "500ms")
                .withParam("grace", "100ms")
                .withParam("partitioning", Values.word(partitioning))
                .with(Setting.LANES, Integer.toString(LANES))
                .with(Setting.BINS, "6")
                .with(Setting.DURABILITY, "replicated")
                .with(Setting.WORKER_MEMORY, "256m")
                .with(Setting.BROKER_CORES, "2")
                .with(Setting.CHECKPOINT_INTERVAL, "200ms")
                .with(Setting.CLEANUP_INTERVAL, "200ms"));
        operator = cluster.operator();
        layout = cluster.layout();
        kafka = new StockKafka(cluster.kafka().clientProperties());
        producer = kafka.producer("none");
    }

    static Telemetry.Builder event(long seq) {
        return Telemetry.newBuilder()
                .setSeq(seq)
                .setDeviceTimeMs(System.currentTimeMillis())
                .addAllSignals(Collections.nCopies(8, 100));
    }

    static ProducerRecord<byte[], byte[]> record(String vehicle, Telemetry.Builder event) {
        return new ProducerRecord<>(
                FleetJob.TELEMETRY, vehicle.getBytes(UTF_8), event.build().toByteArray());
    }

    static void send(Producer<byte[], byte[]> by, ProducerRecord<byte[], byte[]> record) {
        var receipt = by.send(record);
        by.flush();
        assertThat(receipt).succeedsWithin(PATIENCE);
    }

    void send(String vehicle, Telemetry.Builder event) {
        send(producer, record(vehicle, event));
    }

    void set(String topic, String setting, String value) {
        var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        try (Admin admin = Admin.create(Cluster.at(local.dir()).kafka().clientProperties())) {
            assertThat(admin.incrementalAlterConfigs(Map.of(resource, List.of(change)))
                            .all())
                    .succeedsWithin(PATIENCE);
        }
    }

    int laneOf(String vehicle) {
        return layout.stage(0).laneOf(hash(vehicle));
    }

    int binOf(String vehicle) {
        return layout.stage(0).binNumber(laneOf(vehicle), layout.stage(0).binOf(hash(vehicle)));
    }

    private static int hash(String vehicle) {
        byte[] key = vehicle.getBytes(UTF_8);
        return KeyHash.of(key, 0, key.length);
    }

    String ownerOf(String vehicle) {
        return operator.owners(false).stream()
                .filter(span -> span.stage() == 0 && span.bin() == binOf(vehicle))
                .findFirst()
                .orElseThrow()
                .worker();
    }

    /// Waits for a key to have so many records in a sink, and returns all that it has by then.
    List<ConsumerRecord<byte[], byte[]>> await(String sink, String key, int count) {
        boolean came = Waits.until(PATIENCE, POLL, () -> readNow(sink, key).size() >= count);
        assertThat(came)
                .as("%d records of %s in %s; %s", count, key, sink, operator.status())
                .isTrue();
        return readNow(sink, key);
    }

    List<ConsumerRecord<byte[], byte[]>> readNow(String sink, String key) {
        List<ConsumerRecord<byte[], byte[]>> found = new ArrayList<>();
        Map<Partition, Long> ends = kafka.ends(kafka.partitions(sink));
        try (Consumer<byte[], byte[]> consumer =
                kafka.consumer(ends.keySet().stream().collect(toMap(each -> each, _ -> 0L)))) {
            while (ends.entrySet().stream()
                    .anyMatch(end -> consumer.position(StockKafka.inKafka(end.getKey())) < end.getValue())) {
                consumer.poll(POLL).forEach(found::add);
            }
        }
        found.removeIf(record -> !Arrays.equals(record.key(), key.getBytes(UTF_8)));
        return found;
    }

    <T> List<T> await(String sink, String key, int count, Parser<T> parser) {
        return await(sink, key, count).stream()
                .map(record -> Unchecked.get(() -> parser.parseFrom(record.value())))
                .toList();
    }

    void awaitStatus(Predicate<StatusView> wanted) {
        Waits.until(PATIENCE, POLL, () -> {
            try {
                return wanted.test(operator.status());
            } catch (UserError noLeader) {
                return false;
            }
        });
        assertThat(operator.status()).matches(wanted);
    }

    /// Waits until status has one problem with all of these words.
    void awaitProblem(String... words) {
        awaitStatus(status -> status.problems().stream()
                .anyMatch(problem -> Arrays.stream(words).allMatch(problem::contains)));
    }

    /// Kills a vehicle's owner, waits for another, and starts the worker again.
    void crashOwnerOf(String vehicle) {
        String owner = ownerOf(vehicle);
        local.kill(owner);
        awaitStatus(status -> status.running()
                && status.workers().stream().noneMatch(worker -> worker.name().equals(owner) && worker.bins() > 0));
        local.start(owner);
    }

    /// Checks everything so far against the reference.
    void verify() throws InterruptedException {
        assertThat(findings()).isEmpty();
    }

    List<Finding> findings() throws InterruptedException {
        try (Spool spool = new FileSpool(local.dir())) {
            Verdict verdict = new Verifier(layout, new KafkaLogs(kafka), spool, Shard.ALL, PATIENCE).check();
            return verdict.findings();
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        kafka.close();
        local.destroy();
    }
}
