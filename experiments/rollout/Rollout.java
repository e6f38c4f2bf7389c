import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.*;
import com.sun.net.httpserver.*;
import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.testkit.workload.MockRegistry;
import java.io.*;
import java.net.*;
import java.net.http.*;
import java.nio.ByteBuffer;
import java.nio.file.*;
import java.security.KeyStore;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.BooleanSupplier;
import javax.net.ssl.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/// Rolls a job out as the Helm chart does, with an unpacked release's commands alone. The job reads and writes Protobuf
/// through a mock registry that demands a client certificate, and keeps lists. Every output is checked against the input.
/// `-Dmegabytes=N` makes its jars that large.
///
/// `java -Dtidewater.broker.libs=RELEASE/lib/kafka -cp 'RELEASE/lib/*:broker/target/test-classes' experiments/rollout/Rollout.java RELEASE PROTOC NEW_DIR`
public class Rollout {
    static final String PROTO = """
            syntax = "proto3"; package acme; option java_multiple_files = true;
            message Trail { int64 number = 1; int64 earlier_sum = 2; string edition = 3; }
            message Fix { int64 number = 1; }
            """;
    static final String JOB = """
            package acme;
            import dev.tidewater.api.*;
            import java.time.Duration;
            import java.util.List;
            public class Trails implements Job, KeyedFunction<String, Fix, Trail> {
                static final ListState<Fix> RECENT = new ListState<>("recent", Codecs.protobuf(Fix.getDefaultInstance()));
                String label;
                public String name() { return "trails"; }
                public List<State> states() { return List.of(RECENT); }
                public void define(Flow flow, Params params) {
                    label = "EDITION" + params.text("label", "");
                    var fixes = flow.source("fixes", Codecs.strings(), Codecs.registry(Codecs.protobuf(Fix.getDefaultInstance())));
                    fixes.process("trails", this).sink("trails", Codecs.registry(Codecs.protobuf(Trail.getDefaultInstance())));
                    fixes.map(Fix::getNumber).collect("batches", Windows.tumbling(Duration.ofSeconds(5)), Codecs.longs())
                            .map(all -> all.value().toString()).sink("batches", Codecs.strings());
                    // MORE
                }
                public void onEvent(Fix fix, Context<String, Trail> context) {
                    var recent = context.list(RECENT);
                    long sum = recent.toList().stream().mapToLong(Fix::getNumber).sum();
                    context.emit(Trail.newBuilder().setNumber(fix.getNumber()).setEarlierSum(sum).setEdition(label).build());
                    recent.add(fix);
                    if (recent.size() > 3) recent.removeFirst();
                }
            }
            """;
    static final int KEYS = 2;
    static final String JDK = System.getProperty("java.home") + "/bin/";
    static Path release, dir;
    static String common;
    static final Map<String, Process> nodes = new TreeMap<>();
    static volatile int sent;

    static String run(int status, String... words) throws Exception {
        long startNs = System.nanoTime();
        Process process = builder(words).redirectErrorStream(true).start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (words[0].endsWith("tidewater")) System.out.print("$ " + String.join(" ", List.of(words).subList(1, words.length))
                + " # " + (System.nanoTime() - startNs) / 1_000_000 + " ms\n" + said);
        if (process.waitFor() != status) throw new AssertionError(List.of(words) + ": " + said);
        return said;
    }

    static ProcessBuilder builder(String... words) {
        ProcessBuilder builder = new ProcessBuilder(words).directory(dir.toFile());
        builder.environment().put("TIDEWATER_TOKEN", "a-token-for-this-scene-alone-0123456789");
        return builder;
    }

    static void tidewater(int status, String expected, String line) throws Exception {
        if (!run(status, (release + "/bin/tidewater " + line).split(" ")).contains(expected)) throw new AssertionError(expected);
    }

    /// An image has one jar and one configuration.
    static void image(String name, String from, String to, String settings) throws Exception {
        Path classes = Files.createDirectories(dir.resolve(name + "/classes/META-INF/services"));
        Files.writeString(classes.resolve("dev.tidewater.api.Job"), "acme.Trails");
        Files.writeString(dir.resolve(name + "/Trails.java"), JOB.replace("EDITION", name).replace(from, to));
        run(0, JDK + "javac", "-proc:none", "-nowarn", "-cp", release + "/lib/*", "-sourcepath", "generated", "-d", name + "/classes", name + "/Trails.java");
        byte[] padding = new byte[Integer.getInteger("megabytes", 0) << 20];
        new Random(1).nextBytes(padding);
        Files.write(dir.resolve(name + "/classes/padding"), padding);
        run(0, JDK + "jar", "cf", name + "/job.jar", "-C", name + "/classes", ".");
        Files.writeString(dir.resolve(name + "/conf"), "job = job.jar\n" + common + settings);
    }

    static void replace(String node, String image) throws Exception {
        Process old = nodes.remove(node);
        if (old != null) {
            old.destroy();
            old.waitFor();
        }
        nodes.put(node, builder(release + "/bin/tidewater", node.split("-")[0], "--config=" + image + "/conf", "--name=" + node, "--data=" + dir.resolve(node))
                .redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve(node + ".log").toFile())).start());
    }

    static String secure(MockRegistry registry) throws Exception {
        for (String who : List.of("server", "client")) {
            run(0, JDK + "keytool", "-genkeypair", "-keyalg", "EC", "-alias", who, "-dname", "CN=" + who, "-ext", "san=ip:127.0.0.1", "-keystore", who + ".p12", "-storepass", "secret");
        }
        char[] password = "secret".toCharArray();
        KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(KeyStore.getInstance(dir.resolve("server.p12").toFile(), password), password);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(KeyStore.getInstance(dir.resolve("client.p12").toFile(), password));
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        HttpsServer front = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        front.setHttpsConfigurator(new HttpsConfigurator(tls) {
            public void configure(HttpsParameters parameters) {
                SSLParameters strict = tls.getDefaultSSLParameters();
                strict.setNeedClientAuth(true);
                parameters.setSSLParameters(strict);
            }
        });
        HttpClient client = HttpClient.newHttpClient();
        front.createContext("/", call -> {
            var answer = client.sendAsync(HttpRequest.newBuilder(URI.create(registry.url() + call.getRequestURI()))
                    .method(call.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(call.getRequestBody().readAllBytes())).build(),
                    HttpResponse.BodyHandlers.ofByteArray()).join();
            call.sendResponseHeaders(answer.statusCode(), answer.body().length);
            try (OutputStream out = call.getResponseBody()) { out.write(answer.body()); }
        });
        front.start();
        return "https://127.0.0.1:" + front.getAddress().getPort();
    }

    static void await(String what, BooleanSupplier isDone) {
        for (long endNs = System.nanoTime() + 240_000_000_000L; !isDone.getAsBoolean(); ) {
            if (System.nanoTime() > endNs) throw new AssertionError(what);
        }
    }

    static KafkaConsumer<byte[], byte[]> consumer;
    static final List<String> editions = new ArrayList<>();
    static final long[] nextTrail = {1, 2}, nextBatched = {1, 2};

    /// Numbers count up from 1 and go to the keys in turn, so each output follows from its number.
    static void poll() {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> {
            int key = record.key()[0] - 'a';
            if (record.topic().equals("batches")) {
                for (String number : new String(record.value(), UTF_8).replaceAll("[\\[\\],]", "").split(" ")) {
                    if (Long.parseLong(number) != nextBatched[key]) throw new AssertionError("batched " + number);
                    nextBatched[key] += KEYS;
                }
                return;
            }
            try {
                if (record.value()[0] != 0 || record.value()[5] != 0) throw new AssertionError("not the file's first message");
                UnknownFieldSet trail = UnknownFieldSet.parseFrom(Arrays.copyOfRange(record.value(), 6, record.value().length));
                long number = trail.getField(1).getVarintList().getFirst(), sum = trail.getField(2).getVarintList().stream().findFirst().orElse(0L);
                for (int back = 1; back <= 3; back++) sum -= Math.max(0, number - back * KEYS);
                if (number != nextTrail[key] || sum != 0) throw new AssertionError(trail.toString());
                nextTrail[key] += KEYS;
                String edition = trail.getField(3).getLengthDelimitedList().getFirst().toStringUtf8();
                if (key == 0 && (editions.isEmpty() || !editions.getLast().equals(edition))) editions.add(edition);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static void awaitOutput(long[] next) {
        int due = sent;
        await("output up to " + due, () -> { poll(); return Math.min(next[0], next[1]) > due; });
        System.out.println("Right up to " + due + ", from " + editions);
    }

    public static void main(String[] args) throws Exception {
        release = Path.of(args[0]).toAbsolutePath();
        dir = Files.createDirectories(Path.of(args[2]).toAbsolutePath());
        Files.writeString(dir.resolve("messages.proto"), PROTO);
        run(0, args[1], "--java_out=" + Files.createDirectories(dir.resolve("generated")), "messages.proto");
        int status = 1;
        try (MockRegistry registry = MockRegistry.start(); var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            common = """
                    job-name = staging
                    kafka = %s
                    store = %s/store
                    lanes = 2
                    bins = 8
                    durability = replicated
                    worker-memory = 400m
                    coordinators = 127.0.0.1:7030
                    api = http://127.0.0.1:7001
                    expected-workers = 2
                    registry = %s
                    registry.ssl.truststore.location = %2$s/server.p12
                    registry.ssl.truststore.password = secret
                    """.formatted(brokers.bootstrap(), dir, secure(registry));
            image("anonymous", "", "", "");
            common += "registry.ssl.keystore.location = %s/client.p12\nregistry.ssl.keystore.password = secret\n".formatted(dir);
            image("one", "", "", "");
            image("two", "// MORE", "fixes.map(Fix::toString).sink(\"texts\", Codecs.strings());", "param.label = +\n");
            image("unfit", "\"recent\"", "\"renamed\"", "");
            List<String> all = List.of("coordinator-0", "worker-0", "worker-1");

            tidewater(1, "certificate_required", "apply --config anonymous/conf");
            tidewater(0, "would create", "apply --config one/conf --dry-run");
            tidewater(0, "is ready", "apply --config one/conf");
            tidewater(0, "is ready", "apply --config one/conf");
            for (String node : all) replace(node, "one");
            Map<String, Object> kafka = Map.of("bootstrap.servers", brokers.bootstrap());
            consumer = new KafkaConsumer<>(kafka, new ByteArrayDeserializer(), new ByteArrayDeserializer());
            consumer.assign(List.of(new TopicPartition("trails", 0), new TopicPartition("trails", 1), new TopicPartition("batches", 0), new TopicPartition("batches", 1)));
            consumer.seekToBeginning(List.of());
            var producer = new KafkaProducer<>(kafka, new StringSerializer(), new ByteArraySerializer());
            var feeder = Executors.newSingleThreadScheduledExecutor();
            feeder.scheduleWithFixedDelay(() -> {
                // The producer has a new schema every 1,000 records, and Fix is its file's second message.
                int id = registry.register("fixes-value", "PROTOBUF", PROTO + "// " + sent / 1_000);
                byte[] fix = Int64Value.of(sent + 1).toByteArray();
                producer.send(new ProducerRecord<>("fixes", "" + (char) ('a' + sent++ % KEYS),
                        ByteBuffer.allocate(7 + fix.length).put((byte) 0).putInt(id).put((byte) 2).put((byte) 2).put(fix).array()));
            }, 0, 5, TimeUnit.MILLISECONDS);
            Thread.sleep(1_000);
            awaitOutput(nextTrail);
            tidewater(0, "{\"first\":[{\"number\":", "key a --config one/conf");
            tidewater(1, "nothing has changed", "apply --config unfit/conf");

            // The store loses the first jar, and the coordinator puts it back.
            Path first = Files.list(dir.resolve("store/versions")).findFirst().orElseThrow();
            Files.delete(first);
            await("the first jar is back", () -> { poll(); return Files.exists(first); });
            Files.move(dir.resolve("one/job.jar"), dir.resolve("one/gone.jar"));
            replace("worker-1", "two");
            replace("coordinator-0", "two");
            tidewater(0, "Version 2 runs", "apply --wait --config two/conf");
            replace("worker-0", "two");
            tidewater(0, "nothing changes", "apply --config two/conf");
            awaitOutput(nextTrail);
            nodes.get("worker-1").destroyForcibly();
            replace("worker-1", "two");
            tidewater(0, "", "resize --lanes 2 --bins 16 --wait --config two/conf");
            awaitOutput(nextTrail);

            // As `helm rollback` does.
            Files.move(dir.resolve("one/gone.jar"), dir.resolve("one/job.jar"));
            tidewater(0, "Version 3 runs", "apply --wait --config one/conf");
            awaitOutput(nextTrail);
            tidewater(0, "", "savepoint --final --to " + dir + "/saved --config two/conf");
            tidewater(0, "\"valueJson\":{\"number\":", "savepoint dump saved --operator trails --key a");
            common = common.replace("/store", "/store-2");
            image("three", "", "", "");
            tidewater(0, "is ready", "create --from saved --config three/conf");
            for (String node : all) nodes.get(node).destroyForcibly();
            image("four", "", "", "");
            Files.writeString(Files.createDirectories(dir.resolve("bare")).resolve("conf"), common);
            for (String node : all) replace(node, node.equals("worker-0") ? "bare" : "four");
            awaitOutput(nextTrail);
            tidewater(0, "Version 2 runs", "apply --wait --config four/conf");
            Thread.sleep(1_000);
            feeder.close();
            awaitOutput(nextTrail);
            awaitOutput(nextBatched);
            tidewater(0, "", "verify --api http://127.0.0.1:7001");
            if (!editions.equals(List.of("one", "two+", "one", "three", "four"))) throw new AssertionError(editions);
            System.out.println("PASSED with " + sent + " inputs");
            status = 0;
        } catch (Throwable e) {
            e.printStackTrace();
        } finally {
            nodes.values().forEach(Process::destroyForcibly);
        }
        System.exit(status);
    }
}
