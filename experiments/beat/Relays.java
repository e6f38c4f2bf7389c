import com.sun.tools.attach.VirtualMachine;
import dev.tidewater.core.log.Beat;
import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.tools.load.Relay;
import java.lang.management.ManagementFactory;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;
import org.HdrHistogram.ConcurrentHistogram;

/// Counts what four bare relays for each lane cost three brokers. In each beat the producer sends four times,
/// and the consumer fetches twice.
///
///     java -Dtidewater.broker.libs=RELEASE/lib/kafka -cp 'RELEASE/lib/*' \
///         experiments/beat/Relays.java DIR LANES RATE BEAT_MS SECONDS MODE...
///
/// - `free`: each relay has a log, and no beat.
/// - `apart`: each has a beat, which begins at a moment of its own.
/// - `beat`: all keep the same beat, as Tidewater's writers do.
/// - `shared`: a fifth thread has the only log of a lane, keeps the beat, and deals each fetch out to the four.
static final int THREADS = 4;
static final long WAIT_NS = 100_000_000;

final ConcurrentHistogram micros = new ConcurrentHistogram(3);
final Map<Long, Path> relays = new ConcurrentHashMap<>();
final List<MBeanServerConnection> metrics = new ArrayList<>();
KafkaConfig kafka;
Beat beat;
int lanes;
volatile boolean isOver;

void main(String[] args) throws Exception {
    lanes = Integer.parseInt(args[1]);
    beat = new Beat(Long.parseLong(args[3]));
    int seconds = Integer.parseInt(args[4]);
    var start = Class.forName("dev.tidewater.tools.bench.Brokers").getDeclaredConstructor(Path.class, int.class, Map.class);
    start.setAccessible(true);
    try (var brokers = (AutoCloseable) start.newInstance(Files.createDirectory(Path.of(args[0])), 23_000, Map.of())) {
        kafka = (KafkaConfig) field(brokers, "config").get(brokers);
        for (ProcessHandle broker : ProcessHandle.current().children().toList()) {
            var address = new JMXServiceURL(VirtualMachine.attach("" + broker.pid()).startLocalManagementAgent());
            metrics.add(JMXConnectorFactory.connect(address).getMBeanServerConnection());
        }
        IO.println("mode appends fetches replicas brokers-cores relays-cores wake-ups p50 p99");
        for (int run = 5; run < args.length; run++) {
            String mode = args[run];
            String topic = "run" + run;
            Relay.route(kafka, topic, lanes, Durability.REPLICATED);
            isOver = false;
            relays.clear();
            try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
                threads.execute(() -> produce(topic, Integer.parseInt(args[2])));
                threads.execute(() -> consume(topic));
                IntStream.range(0, lanes * THREADS)
                        .filter(i -> !mode.equals("shared") || i % THREADS == 0)
                        .forEach(i -> threads.execute(() -> relay(mode, topic, i / THREADS, i % THREADS)));
                Thread.sleep(seconds * 600L);
                micros.reset();
                double[] before = totals();
                Thread.sleep(seconds * 1000L);
                double[] after = totals();
                Object[] rates = IntStream.range(0, 6).mapToObj(i -> (after[i] - before[i]) / seconds).toArray();
                IO.println(mode + " %.0f %.0f %.0f %.2f %.2f %.0f".formatted(rates)
                        + " %.1f %.1f".formatted(micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3));
                isOver = true;
            }
        }
    }
}

double[] totals() throws Exception {
    double[] sums = new double[6];
    List<String> kinds = List.of("Produce", "FetchConsumer", "FetchFollower");
    for (var broker : metrics) {
        for (String kind : kinds) {
            var name = new ObjectName("kafka.network:type=RequestMetrics,name=TotalTimeMs,request=" + kind);
            sums[kinds.indexOf(kind)] += (Long) broker.getAttribute(name, "Count");
        }
    }
    ProcessHandle.current().children().forEach(each -> sums[3] += each.info().totalCpuDuration().get().toNanos() / 1e9);
    for (var relay : relays.entrySet()) {
        sums[4] += ManagementFactory.getThreadMXBean().getThreadCpuTime(relay.getKey()) / 1e9;
        sums[5] += Long.parseLong(Files.readString(relay.getValue()).replaceAll("(?s).*\nvoluntary_ctxt_switches:\\s*(\\d+).*", "$1"));
    }
    return sums;
}

void countThisThread() {
    try {
        relays.put(Thread.currentThread().threadId(), Path.of("/proc/thread-self/status").toRealPath());
    } catch (IOException e) {
        throw new UncheckedIOException(e);
    }
}

/// An event holds the time at which it was due, and its relay.
void produce(String topic, int rate) {
    try (KafkaLog log = KafkaLog.open(kafka)) {
        var inputs = IntStream.range(0, lanes).mapToObj(i -> log.appender(new Partition(topic + ".in", i))).toList();
        ByteBuffer event = ByteBuffer.allocate(80);
        for (long count = 0, dueNs = System.nanoTime(); !isOver; ) {
            for (long nowNs = System.nanoTime(); dueNs < nowNs; dueNs += 1_000_000_000 / rate, count++) {
                event.putLong(0, dueNs).put(8, (byte) (count / lanes % THREADS));
                inputs.get((int) (count % lanes)).append(new Slice(), Slice.of(event.array()));
            }
            long nowMs = System.currentTimeMillis();
            long nextMs = nowMs + Beat.untilNext(nowMs, Math.ceilDiv(beat.lengthMs(), 4));
            for (; nowMs < nextMs; nowMs = System.currentTimeMillis()) log.poll((nextMs - nowMs) * 1_000_000);
        }
    }
}

void consume(String topic) {
    try (KafkaLog log = KafkaLog.open(kafka)) {
        log.keep(new Beat(beat.lengthMs() / 2));
        var outputs = IntStream.range(0, lanes)
                .mapToObj(i -> log.read(new Partition(topic + ".out", i), 0, Isolation.COMMITTED))
                .toList();
        while (!isOver) {
            log.poll(WAIT_NS);
            for (var output : outputs) {
                for (LogRecord record; (record = output.peek()) != null; output.advance()) {
                    long dueNs = ByteBuffer.wrap(record.value().array()).getLong(record.value().offset());
                    micros.recordValue((System.nanoTime() - dueNs) / 1000);
                }
            }
        }
    }
}

void relay(String mode, String topic, int lane, int own) {
    countThisThread();
    boolean isShared = mode.equals("shared");
    List<ExecutorService> team = Stream.generate(Executors::newSingleThreadExecutor).limit(isShared ? THREADS : 0).toList();
    team.forEach(member -> member.execute(this::countThisThread));
    try (KafkaLog log = KafkaLog.open(kafka)) {
        if (!mode.equals("free")) log.keep(beat);
        if (mode.equals("apart")) shiftAtRandom(log);
        var input = log.read(new Partition(topic + ".in", lane), 0, Isolation.COMMITTED);
        var output = log.appender(new Partition(topic + ".out", lane));
        while (!isOver) {
            log.poll(WAIT_NS);
            Map<Integer, List<byte[]>> dealt = new HashMap<>();
            for (LogRecord record; (record = input.peek()) != null; input.advance()) {
                int owner = record.value().array()[record.value().offset() + 8];
                if (isShared) dealt.computeIfAbsent(owner, _ -> new ArrayList<>()).add(record.value().toArray());
                else if (owner == own) output.append(record.key(), record.value());
            }
            dealt.entrySet().stream()
                    .map(share -> CompletableFuture.supplyAsync(
                            () -> share.getValue().stream().map(byte[]::clone).toList(), team.get(share.getKey())))
                    .toList()
                    .forEach(results -> results.join().forEach(each -> output.append(new Slice(), Slice.of(each))));
        }
    } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
    } finally {
        team.forEach(ExecutorService::close);
    }
}

void shiftAtRandom(KafkaLog log) throws ReflectiveOperationException {
    Object network = field(log, "network").get(log);
    Object cadence = field(network, "cadence").get(network);
    field(cadence, "originNs").setLong(cadence, ThreadLocalRandom.current().nextLong(1_000_000_000));
}

Field field(Object of, String name) throws NoSuchFieldException {
    Field field = of.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
}
