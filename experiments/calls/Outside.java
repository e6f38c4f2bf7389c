import com.sun.net.httpserver.*;
import java.net.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/**
 * Outside BOOTSTRAP PORT RATE SECONDS FOLDER WORKER_PID...: is the producer, the service and the consumer of Geo. The service
 * takes 10 ms, and never gives an answer twice. It refuses while FOLDER/refuse exists, and hangs while FOLDER/hang does.
 * FOLDER/stop ends the input early. Each number must get one result, in its key's order, with an answer that was given for it.
 */
public class Outside {
    static final int KEYS = 1_000;
    static volatile boolean refuses, hangs;
    static volatile int total;

    public static void main(String[] a) throws Exception {
        int rate = Integer.parseInt(a[2]);
        total = rate * Integer.parseInt(a[3]);
        Path folder = Path.of(a[4]);
        List<String> pids = List.of(a).subList(5, a.length);
        Map<Long, Integer> numberBySerial = new ConcurrentHashMap<>();
        Map<Integer, String> ids = new ConcurrentHashMap<>();
        AtomicLong serials = new AtomicLong(), otherIds = new AtomicLong();
        AtomicInteger running = new AtomicInteger(), most = new AtomicInteger();
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxIdleConnections", "10000");
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(a[1])), 4_096);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                int number = Integer.parseInt(exchange.getRequestURI().getPath().substring(1));
                String id = exchange.getRequestHeaders().getFirst("Idempotency-Key");
                otherIds.addAndGet(ids.computeIfAbsent(number, _ -> id).equals(id) ? 0 : 1);
                if (refuses || hangs) {
                    LockSupport.parkNanos(hangs ? 5_000_000_000L : 0);
                    exchange.sendResponseHeaders(503, -1);
                    return;
                }
                most.accumulateAndGet(running.incrementAndGet(), Math::max);
                LockSupport.parkNanos(10_000_000);
                running.decrementAndGet();
                long serial = serials.incrementAndGet();
                numberBySerial.put(serial, number);
                byte[] body = Long.toString(serial).getBytes();
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();

        Map<String, Object> settings = Map.of("bootstrap.servers", a[0], "linger.ms", 1, "max.poll.records", 10_000);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.assign(consumer.partitionsFor("out").stream().map(p -> new TopicPartition("out", p.partition())).toList());
        consumer.assignment().forEach(p -> consumer.seek(p, 0));
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        long startNs = System.nanoTime() + 500_000_000;
        long[] waitsNs = new long[total];
        Thread.ofPlatform().daemon().start(() -> {
            for (int i = 0; i < total; i++) {
                LockSupport.parkNanos(startNs + i * 1_000_000_000L / rate - System.nanoTime());
                producer.send(new ProducerRecord<>("in", "k" + i % KEYS, Integer.toString(i)));
                if (i % (rate / 10) == 0 && Files.exists(folder.resolve("stop"))) {
                    total = i + 1;
                }
            }
        });
        Map<String, Integer> outcomes = new TreeMap<>();
        long[] before = null;
        long endNs = Long.MAX_VALUE;
        for (int count = 0; System.nanoTime() < endNs; ) {
            refuses = Files.exists(folder.resolve("refuse"));
            hangs = Files.exists(folder.resolve("hang"));
            for (var record : consumer.poll(Duration.ofMillis(50))) {
                String[] words = record.value().split(" ");
                int i = Integer.parseInt(words[0]);
                if (waitsNs[i] != 0 || (i >= KEYS && waitsNs[i - KEYS] == 0) || !record.key().equals("k" + i % KEYS)) {
                    fail("number " + i + " is repeated, out of order or under another key");
                }
                if (words.length > 2 && Long.parseLong(words[2]) != ~i && !Integer.valueOf(i).equals(numberBySerial.get(Long.valueOf(words[2])))) {
                    fail("number " + i + " has an answer that was not given for it");
                }
                outcomes.merge(words[1], 1, Integer::sum);
                waitsNs[i] = System.nanoTime() - startNs - i * 1_000_000_000L / rate;
                if (++count == waitsNs.length / 2) {
                    before = cpuNs(pids);
                }
            }
            if (count == total && endNs == Long.MAX_VALUE) {
                long[] after = cpuNs(pids), timed = Arrays.stream(waitsNs, total / 2, total).sorted().toArray();
                System.out.printf("%d results %s; %d answers given, at most %d at once; p50 %.0f ms, p99 %.0f ms", total, outcomes,
                        serials.get(), most.get(), timed[timed.length / 2] / 1e6, timed[timed.length / 100 * 99] / 1e6);
                if (before != null && !pids.isEmpty()) {
                    System.out.printf("; a call takes writers %.0f us, callers %.0f us, the client %.0f us",
                            (after[0] - before[0]) / 1e3 / timed.length, (after[1] - before[1]) / 1e3 / timed.length,
                            (after[2] - before[2]) / 1e3 / timed.length);
                }
                System.out.print("; p50 by tenths of the run:");
                for (long tenth = 0; tenth < 10; tenth++) {
                    long[] part = Arrays.stream(waitsNs, (int) (total * tenth / 10), (int) (total * (tenth + 1) / 10)).sorted().toArray();
                    System.out.printf(" %.0f", part[part.length / 2] / 1e6);
                }
                System.out.println();
                endNs = System.nanoTime() + 1_000_000_000L;
            }
        }
        if (otherIds.get() > 0 || new HashSet<>(ids.values()).size() != ids.size()) {
            fail("ids and numbers do not match one to one");
        }
        System.exit(0);
    }

    static void fail(String why) {
        System.out.println("BUG: " + why);
        System.exit(1);
    }

    /** Of the writers' threads, the callers', and those that carry the client. The last come and go, so theirs is a lower bound. */
    static long[] cpuNs(List<String> pids) throws Exception {
        return ThreadCpu.ns(pids, "writer-", "calls-", "ForkJoinPool|HttpClient");
    }
}
