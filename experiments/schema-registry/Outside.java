import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.*;
import dev.tidewater.testkit.workload.*;
import dev.tidewater.tools.chaos.OwnJobs;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/// On a real cluster: how long the first record of a new schema waits, and `rejects retry` at two sizes, also when it
/// is killed again and again. `java -cp 'LIB/*:broker/target/test-classes' Outside.java NEW_DIR`
public class Outside {
    static MockRegistry registry = MockRegistry.start();
    static KafkaProducer<byte[], byte[]> producer;
    static KafkaConsumer<byte[], byte[]> sums;
    static LocalCluster local;
    static BitSet seen = new BitSet();
    static int sent;

    static void send(int id, int edition, int count) {
        var schema = Framed.readingIn(edition);
        for (int i = 0; i < count; i++) {
            producer.send(new ProducerRecord<>("readings", ("k" + sent % 1000).getBytes(UTF_8), Framed.reading(id, schema, sent++, 0)));
        }
        producer.flush();
    }

    static void poll() {
        sums.poll(Duration.ofMillis(5)).forEach(record -> {
            int amount = ((Long) Framed.read(record.value(), SchemasJob.sumIn(1)).get("amount")).intValue();
            if (seen.get(amount)) throw new AssertionError("twice: " + amount);
            seen.set(amount);
        });
    }

    static long awaitAll(long sinceNs) {
        while (seen.cardinality() < sent) {
            poll();
            if (System.nanoTime() - sinceNs > 150e9) throw new AssertionError("missing: " + (sent - seen.cardinality()));
        }
        return (System.nanoTime() - sinceNs) / 1_000_000;
    }

    static Process command(String... words) throws Exception {
        List<String> all = new ArrayList<>(List.of(ProcessHandle.current().info().command().get(), "-XX:TieredStopAtLevel=1",
                "-cp", System.getProperty("java.class.path"), "dev.tidewater.cli.Main"));
        all.addAll(List.of(words));
        all.add("--dir=" + local.dir());
        return new ProcessBuilder(all).inheritIO().start();
    }

    static void newSchemas(int from, int to) {
        List<Long> first = new ArrayList<>(), second = new ArrayList<>();
        for (int edition = from; edition < to; edition++) {
            int id = registry.register("readings-value", "AVRO", Framed.readingIn(edition).toString());
            for (List<Long> waits : List.of(first, second)) {
                long startNs = System.nanoTime();
                send(id, edition, 1);
                waits.add(awaitAll(startNs));
            }
        }
        Collections.sort(first);
        Collections.sort(second);
        System.out.printf("Schemas %d to %d: median and worst ms, first record %d %d, second record %d %d%n",
                from, to, first.get(first.size() / 2), first.getLast(), second.get(second.size() / 2), second.getLast());
    }

    static void retry(int id, int count, boolean kills, Admin admin) throws Exception {
        long before = end(admin, "schemas.rejects");
        send(id, 1, count);
        if (kills) System.out.println("verify, while the input waits: " + command("verify").waitFor());
        while (command("schemas", "give-up", "" + id).waitFor() != 0) Thread.sleep(500);
        while (end(admin, "schemas.rejects") < before + count) Thread.sleep(100);
        registry.put(id, "AVRO", Framed.readingIn(1).toString());
        command("upgrade", "--param", "edition=1", "--wait").waitFor();
        Thread.sleep(1_000);
        Random random = new Random(id);
        for (int kill = 0; kills && kill < 6; kill++) {
            Process doomed = command("rejects", "retry");
            for (int had = seen.cardinality(); seen.cardinality() == had && doomed.isAlive(); ) poll();
            Thread.sleep(random.nextInt(60));
            System.out.println(doomed.isAlive() ? "killed with " + (sent - seen.cardinality()) + " unseen" : "ended");
            doomed.destroyForcibly().waitFor();
            for (int i = 0; i < 300; i++) poll();
        }
        long startNs = System.nanoTime();
        command("rejects", "retry").waitFor();
        System.out.printf("%d rejects: the last command took %d ms%n", count, (System.nanoTime() - startNs) / 1_000_000);
        awaitAll(startNs);
    }

    static long end(Admin admin, String topic) throws Exception {
        return admin.listOffsets(Map.of(new TopicPartition(topic, 0), OffsetSpec.latest(), new TopicPartition(topic, 1), OffsetSpec.latest()))
                .all().get().values().stream().mapToLong(each -> each.offset()).sum();
    }

    public static void main(String[] args) throws Exception {
        Path dir = Path.of(args[0]);
        local = LocalCluster.attached(dir.resolve("cluster"), _ -> {});
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1);
                Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()))) {
            Map<String, Object> kafka = Map.of("bootstrap.servers", brokers.bootstrap());
            admin.createTopics(List.of(new NewTopic("parcels", 1, (short) 1))).all().get();
            local.up(Blueprint.DEFAULT.withPorts(Ports.free()).withWorkers(2)
                    .with(Setting.KAFKA, brokers.bootstrap()).with(Setting.REGISTRY, registry.url())
                    .with(Setting.JOB, OwnJobs.pack(new SchemasJob(), dir).toString())
                    .with(Setting.LANES, "2").with(Setting.BINS, "8").with(Setting.DURABILITY, "replicated").with(Setting.WORKER_MEMORY, "500m"));
            producer = new KafkaProducer<>(kafka, new ByteArraySerializer(), new ByteArraySerializer());
            sums = new KafkaConsumer<>(kafka, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            sums.assign(List.of(new TopicPartition("sums", 0), new TopicPartition("sums", 1)));
            sums.seekToBeginning(List.of());
            newSchemas(1, 20);
            newSchemas(20, 180);
            newSchemas(180, 200);
            retry(10_000, 20_000, false, admin);
            retry(20_000, 200_000, false, admin);
            retry(30_000, 200_000, true, admin);
            for (int i = 0; i < 600; i++) poll();
            System.out.println(sent + " inputs have each counted once; verify: " + command("verify").waitFor());
        } finally {
            local.destroy();
        }
        System.exit(0);
    }
}
