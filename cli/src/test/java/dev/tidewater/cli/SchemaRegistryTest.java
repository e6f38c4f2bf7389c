package dev.tidewater.cli;

import static dev.tidewater.testkit.workload.SchemasJob.ACCOUNT;
import static dev.tidewater.testkit.workload.SchemasJob.ACCOUNTS;
import static dev.tidewater.testkit.workload.SchemasJob.BILLED;
import static dev.tidewater.testkit.workload.SchemasJob.PARCELS;
import static dev.tidewater.testkit.workload.SchemasJob.RATES;
import static dev.tidewater.testkit.workload.SchemasJob.READINGS;
import static dev.tidewater.testkit.workload.SchemasJob.SHIPPED;
import static dev.tidewater.testkit.workload.SchemasJob.SUMS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Int64Value;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.model.Stage;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.node.local.Ports;
import dev.tidewater.testkit.workload.Framed;
import dev.tidewater.testkit.workload.MockRegistry;
import dev.tidewater.testkit.workload.SchemasJob;
import dev.tidewater.tools.chaos.OwnJobs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/// A job with a registry's codecs at every edge, on real processes. Its output is worked out from what was sent, and
/// read by the registry's schemas.
@Tag("slow")
class SchemaRegistryTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String PASSWORD = "correct-horse";
    private static final int GARBAGE = 900;
    private static final int HELD_BACK = 1_000_000;
    private static final int RATE = 10;
    private static final int KEYS = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path dir;

    @AutoClose
    private final MockRegistry registry = MockRegistry.start();

    /// The amounts that are to count, in order. No two are equal.
    private final List<Integer> counted = new ArrayList<>();

    private int rejected;
    private LocalCluster local;
    private Map<String, Object> kafka;
    private KafkaProducer<byte[], byte[]> producer;

    @Test
    @Timeout(600)
    void noInputIsLostOrMisreadWhateverTheRegistryDoes() throws Exception {
        local = LocalCluster.attached(dir.resolve("cluster"), System.out::println);
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            kafka = Map.of("bootstrap.servers", brokers.bootstrap());
            producer = new KafkaProducer<>(kafka, new ByteArraySerializer(), new ByteArraySerializer());
            start(brokers.bootstrap());
            for (int edition = 1; edition <= 3; edition++) {
                send(edition);
            }
            awaitOutput();
            nameStages();
            waitOutAnOutage();
            giveUpGarbage();
            upgrade();
            retryRejects();
            goOnWithoutRegistry();
            refuseAnotherRegistry();
            checkOutput();
            checkNoSecretIsKept();
            producer.close();
        } finally {
            local.destroy();
        }
    }

    private void start(String bootstrap) throws Exception {
        try (Admin admin = Admin.create(kafka)) {
            admin.createTopics(Stream.of(PARCELS, RATES, ACCOUNTS)
                            .map(topic -> new NewTopic(topic, 1, (short) 1))
                            .toList())
                    .all()
                    .get();
        }
        produce(RATES, "rate".getBytes(UTF_8), reading(21, RATE));
        int keyId = registry.register("accounts-key", "AVRO", ACCOUNT.toString());
        for (int i = 0; i < 3; i++) {
            produce(ACCOUNTS, Framed.avro(keyId, SchemasJob.accountOf("a" + i)), reading(22, i));
        }
        producer.flush();
        Blueprint given = Blueprint.DEFAULT
                .withPorts(Ports.free())
                .withWorkers(2)
                .withParam("tables", "1")
                .with(Setting.KAFKA, bootstrap)
                .with(Setting.JOB, OwnJobs.pack(new SchemasJob(), dir).toString())
                .with(Setting.REGISTRY, registry.url())
                .with(Setting.LANES, "2")
                .with(Setting.BINS, "8")
                .with(Setting.DURABILITY, "replicated")
                .with(Setting.WORKER_MEMORY, "400m")
                .with(Setting.CHECKPOINT_INTERVAL, "1s");
        Map<String, String> settings = new HashMap<>(given.settings());
        settings.put("registry.basic.auth.user.info", "job:" + PASSWORD);
        local.up(new Blueprint(given.workers(), given.coordinators(), given.brokers(), given.basePort(), settings));
    }

    private void nameStages() {
        assertThat(tidewater("key", "k1", "--stage", READINGS)).startsWith("Stage 0,");
        for (Stage stage : local.cluster().layout().stages()) {
            if (stage.topic().matches("schemas\\.(bridge|exchange)\\..+")) {
                assertThat(tidewater("key", "k1", "--stage", stage.topic().split("\\.", 3)[2]))
                        .startsWith("Stage " + stage.index() + ",");
            }
        }
        assertThat(attempt("key", "k1", "--stage", "nothing").err()).contains("no stage 'nothing'");
    }

    private void waitOutAnOutage() {
        registry.setAway(true);
        send(4);
        awaitProblem("answers HTTP 503");
        assertThat(attempt("schemas", "give-up").err()).contains("Nothing was given up");
        assertThat(read(SUMS)).hasSizeLessThan(counted.size());
        local.kill(local.cluster().operator().status().leader());
        registry.setAway(false);
        awaitOutput();
        local.nodes().stream()
                .map(node -> node.name())
                .filter(node -> !local.isRunning(node))
                .forEach(local::start);
    }

    private void giveUpGarbage() {
        sendWithGarbage(HELD_BACK);
        produce(READINGS, keyOf(0), Framed.number(GARBAGE + 2, 0));
        rejected++;
        send(1);
        awaitProblem("the registry has no such id. If it never will, `tidewater schemas give-up`");
        assertThat(read("schemas.rejects")).isEmpty();
        // The command gives up only the ids that the job has met by then.
        List<String> named = new ArrayList<>();
        awaitRejects(() -> named.addAll(giveUpDenied()));
        assertThat(named).containsExactlyInAnyOrder("900", "901", "902");
        assertThat(local.cluster().operator().schemas().view().givenUp()).containsExactlyInAnyOrder(900, 901, 902);
        awaitOutput();

        for (int i = 0; i < 1_000; i++, rejected++) {
            produce(READINGS, keyOf(i), Framed.number(1_000_000 + 7_919 * i, i));
        }
        send(2);
        awaitProblem("the registry has no such id");
        assertThat(attempt("schemas", "give-up", "--above", "2").err()).contains("has stored a schema above");
        assertThat(tidewater("schemas", "give-up", "--above", "10000")).contains("all above 10000");
        awaitOutput();

        registry.put(GARBAGE, "AVRO", Framed.readingIn(5).toString());
        awaitProblem("the registry now has schema 900");
        sendWithGarbage(HELD_BACK + 1);
        awaitRejects(() -> {});
    }

    /// Returns the ids that the command says it has given up.
    private List<String> giveUpDenied() {
        Run run = attempt("schemas", "give-up");
        if (run.err().contains("Nothing was given up")) {
            assertThat(run.status()).isOne();
            return List.of();
        }
        assertThat(run.status()).as("%s", run).isZero();
        assertThat(run.out()).startsWith("Given up: ");
        return Pattern.compile("\\d+")
                .matcher(run.out())
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private void awaitRejects(Runnable meanwhile) {
        assertThat(Waits.until(PATIENCE, Duration.ofMillis(200), () -> {
                    meanwhile.run();
                    return read("schemas.rejects").size() >= rejected;
                }))
                .as(() -> tidewater("status"))
                .isTrue();
    }

    private void sendWithGarbage(int amount) {
        produce(READINGS, keyOf(amount), Framed.reading(GARBAGE, Framed.readingIn(5), amount, 0));
        produce(PARCELS, keyOf(amount), Framed.number(GARBAGE + 1, amount));
        rejected += 2;
    }

    private void retryRejects() {
        registry.put(GARBAGE + 1, "PROTOBUF", Framed.NUMBERS_PROTO);
        assertThat(tidewater("rejects", "retry", "--dry-run")).contains("Would send 1003 rejects of readings");
        assertThat(tidewater("rejects", "retry", "--reason", "id, 900,")).contains("Sent 2 rejects of readings");
        assertThat(tidewater("rejects", "retry", "--input", PARCELS)).contains("Sent 2 rejects of parcels");
        assertThat(tidewater("rejects", "retry", "--input", PARCELS)).contains("nothing to send", "2 were sent");
        counted.addAll(List.of(HELD_BACK, HELD_BACK + 1));
        awaitOutput();
    }

    private void upgrade() {
        registry.setGate(request -> request.getRequestURI().getPath().endsWith("/versions")
                ? MockRegistry.Answer.error(409, "Schema being registered is incompatible")
                : null);
        assertThat(attempt("upgrade", "--param", "edition=2").err()).contains("'sums-value'", "incompatible");
        assertThat(attempt("upgrade", "--param", "edition=2", "--dry-run", "--at", "2020-01-01T00:00:00Z")
                        .err())
                .contains("has passed");
        assertThat(local.cluster().operator().versions()).hasSize(1);
        registry.setAway(false);
        tidewater("upgrade", "--param", "edition=2", "--wait");
        Waits.sleep(Duration.ofSeconds(1));
        send(5);
        awaitOutput();
    }

    private void goOnWithoutRegistry() throws Exception {
        registry.setAway(true);
        local.down();
        Utils.delete(dir.resolve("cluster/store/schemas").toFile());
        local.up(Blueprint.DEFAULT);
        send(2);
        awaitOutput();
        tidewater("verify");

        tidewater("resize", "--lanes", "4", "--wait");
        send(3);
        tidewater("savepoint", "--to", dir.resolve("saved").toString(), "--final");
        send(4);
        tidewater("up", "--from", dir.resolve("saved").toString());
        send(5);
        awaitOutput();
        tidewater("verify");
        assertThat(tidewater("rejects", "retry")).contains("nothing to send", "before the job was restored");
        assertThat(tidewater("savepoint", "dump", dir.resolve("saved").toString()))
                .doesNotContain("not known");
        assertThat(tidewater("savepoint", "dump", dir.resolve("saved").toString(), "--key", "k1")
                        .lines())
                .isNotEmpty()
                .allMatch(line -> line.contains("\"key\":\"k1\""));
    }

    private void refuseAnotherRegistry() {
        String held = registry.find(1).path("schema").asText();
        registry.put(1, "AVRO", ACCOUNT.toString());
        registry.setAway(false);
        awaitProblem("the registry's schema 1 is not the one that the job has stored");
        tidewater("savepoint", "--to", dir.resolve("again").toString(), "--final");
        assertThat(attempt("up", "--from", dir.resolve("again").toString()).err())
                .contains("schema 1 is not the one in the savepoint");
        registry.put(1, "AVRO", held);
    }

    private void checkOutput() throws IOException {
        Map<String, Long> sums = new HashMap<>();
        List<String> right = counted.stream()
                .map(amount -> amount + ": " + sums.merge("k" + amount % KEYS, (long) amount, Long::sum))
                .toList();
        assertThat(read(SUMS))
                .map(record -> decode(record.value()))
                .map(sum -> sum.get("amount") + ": " + sum.get("sum"))
                .containsExactlyInAnyOrderElementsOf(right);
        assertThat(read(SUMS))
                .map(record -> Framed.idOf(record.value()))
                .hasSameElementsAs(registry.idsOf("sums-value"));
        assertThat(registry.idsOf("sums-value")).hasSize(2);
        assertThat(read(BILLED))
                .map(record -> decode(record.key()).get("name") + " owes "
                        + decode(record.value()).get("amount"))
                .containsExactlyInAnyOrderElementsOf(counted.stream()
                        .map(amount -> amount * RATE)
                        .map(price -> "a" + price % 3 + " owes " + (price + price % 3))
                        .toList());
        List<Long> shipped = new ArrayList<>();
        for (ConsumerRecord<byte[], byte[]> record : read(SHIPPED)) {
            assertThat(registry.idsOf("shipped-value")).containsExactly(Framed.idOf(record.value()));
            shipped.add(Int64Value.parser()
                    .parseFrom(record.value(), 7, record.value().length - 7)
                    .getValue());
        }
        assertThat(shipped).map(Long::intValue).containsExactlyInAnyOrderElementsOf(counted);
        assertThat(read("schemas.rejects")).hasSize(rejected);
    }

    private void checkNoSecretIsKept() throws IOException {
        local.down();
        try (Stream<Path> files = Files.walk(dir)) {
            for (Path file : files.filter(Files::isRegularFile)
                    .filter(file -> !file.toString().matches(".*\\.(conf|index|timeindex)"))
                    .toList()) {
                assertThat(Files.exists(file)
                                && Files.readString(file, ISO_8859_1).contains(PASSWORD))
                        .as("%s", file)
                        .isFalse();
            }
        }
    }

    private GenericRecord decode(byte[] record) {
        return Framed.read(
                record,
                new Schema.Parser()
                        .parse(registry.find(Framed.idOf(record)).path("schema").asText()));
    }

    /// Registers a schema and uses it at once, as a producer does.
    private byte[] reading(int edition, int amount) {
        Schema schema = Framed.readingIn(edition);
        return Framed.reading(registry.register("readings-value", "AVRO", schema.toString()), schema, amount, 0);
    }

    private void send(int edition) {
        int numbers = registry.register("parcels-value", "PROTOBUF", Framed.NUMBERS_PROTO + "// " + edition);
        for (int i = 0; i < 200; i++) {
            int sent = counted.size() + 1;
            counted.add(sent);
            produce(READINGS, keyOf(sent), reading(edition, sent));
            produce(PARCELS, keyOf(sent), Framed.number(numbers, sent));
        }
        producer.flush();
    }

    private static byte[] keyOf(int amount) {
        return ("k" + amount % KEYS).getBytes(UTF_8);
    }

    private void produce(String topic, byte[] key, byte[] value) {
        var _ = producer.send(new ProducerRecord<>(topic, key, value));
    }

    private List<ConsumerRecord<byte[], byte[]>> read(String topic) {
        List<ConsumerRecord<byte[], byte[]>> all = new ArrayList<>();
        try (var consumer = new KafkaConsumer<>(kafka, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> partitions = consumer.partitionsFor(topic).stream()
                    .map(each -> new TopicPartition(topic, each.partition()))
                    .toList();
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
            while (partitions.stream().anyMatch(each -> consumer.position(each) < ends.get(each))) {
                consumer.poll(Duration.ofMillis(100)).forEach(all::add);
            }
        }
        return all;
    }

    private void awaitOutput() {
        assertThat(Waits.until(
                        PATIENCE,
                        Duration.ofMillis(200),
                        () -> Stream.of(SUMS, SHIPPED, BILLED)
                                .allMatch(sink -> read(sink).size() >= counted.size())))
                .as(() -> tidewater("status"))
                .isTrue();
    }

    private void awaitProblem(String text) {
        assertThat(Waits.until(
                        PATIENCE,
                        Duration.ofMillis(200),
                        () -> attempt("status").out().contains(text)))
                .as(() -> attempt("status").toString())
                .isTrue();
        System.out.println(attempt("status").out());
    }

    private String tidewater(String... words) {
        Run run = attempt(words);
        assertThat(run.status()).as("%s gave %s", List.of(words), run).isZero();
        return run.out();
    }

    private Run attempt(String... words) {
        Stream<String> where = List.of(words).contains("dump") ? Stream.of() : Stream.of("--dir=" + local.dir());
        return Run.of(Stream.concat(Stream.of(words), where).toArray(String[]::new));
    }
}
