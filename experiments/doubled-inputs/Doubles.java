import dev.tidewater.broker.LocalBroker;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.*;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/// Pauses and kills three brokers under producers with different settings, and counts what each has doubled or lost.
/// Arguments: FOLDER FIRST_PORT SCRIPT [BROKER_SETTING=VALUE...]
static final int PARTITIONS = 6;
static final int COPIES = 3;
static final long GAP_NS = 2_000_000;
static final String SHORT = "request.timeout.ms=3000";
static final String ONE = "max.in.flight.requests.per.connection=1";
static final String STAY = "metadata.recovery.strategy=none";
static final List<String> VARIANTS =
        List.of("", SHORT, SHORT + " " + ONE, SHORT + " " + STAY, SHORT + " " + ONE + " " + STAY, "tidewater");

final List<LocalBroker> brokers = new ArrayList<>();
final Process[] processes = new Process[3];
final Map<String, Set<Integer>> acknowledged = new ConcurrentSkipListMap<>();
volatile boolean sending = true;
String bootstrap;

void main(String[] args) throws Exception {
    int port = Integer.parseInt(args[1]);
    var endpoints = LocalBroker.endpoints("127.0.0.1", 3, port, port + 3);
    bootstrap = LocalBroker.bootstrap(endpoints);
    Map<String, String> overrides = settings(List.of(args).subList(3, args.length));
    try {
        for (int id = 0; id < 3; id++) {
            brokers.add(new LocalBroker(id, endpoints, Path.of(args[0], "broker-" + id), 2, overrides));
            start(id);
        }
        try (Topics topics = Topics.open(new KafkaConfig(bootstrap))) {
            new TopicSetup(topics).awaitBrokers(3);
            new TopicSetup(topics).create(List.of(new Topic("in", PARTITIONS, Topic.Use.SOURCE)), Durability.SYNCED);
        }
        List<Thread> threads = new ArrayList<>();
        for (int i = 0; i < VARIANTS.size() * COPIES; i++) {
            String name = "v" + i / COPIES + "-" + i % COPIES;
            String variant = VARIANTS.get(i / COPIES);
            acknowledged.put(name, ConcurrentHashMap.newKeySet());
            threads.add(Thread.ofPlatform().daemon().start(variant.equals("tidewater") ? () -> write(name) : () -> produce(name, variant)));
        }
        harm(args[2]);
        sending = false;
        for (Thread thread : threads) {
            thread.join();
        }
        report();
    } finally {
        Stream.of(processes).filter(Objects::nonNull).forEach(Process::destroyForcibly);
    }
}

Map<String, String> settings(List<String> words) {
    return words.stream().filter(word -> !word.isEmpty()).map(word -> word.split("="))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
}

void start(int id) throws IOException {
    var log = ProcessBuilder.Redirect.appendTo(brokers.get(id).dir().resolve("out.log").toFile());
    processes[id] = new ProcessBuilder(brokers.get(id).prepare()).redirectErrorStream(true).redirectOutput(log).start();
}

/// A step is a number of seconds, or STOP, CONT, KILL or START and a broker's id.
void harm(String script) throws Exception {
    Thread.sleep(5000);
    for (String step : script.split(" ")) {
        if (step.matches("[0-9.]+")) {
            Thread.sleep((long) (Double.parseDouble(step) * 1000));
        } else if (step.startsWith("START")) {
            start(step.charAt(5) - '0');
        } else {
            signal(step.substring(0, 4), step.charAt(4) - '0');
        }
    }
}

void signal(String name, int id) throws Exception {
    System.err.println(LocalTime.now() + " " + name + " broker " + id);
    new ProcessBuilder("kill", "-" + name, Long.toString(processes[id].pid())).start().waitFor();
}

void produce(String name, String variant) {
    Map<String, Object> config = new HashMap<>(settings(List.of(variant.split(" "))));
    config.putAll(Map.of("bootstrap.servers", bootstrap, "client.id", name));
    try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
        for (int i = 0; sending; i++) {
            int number = i;
            producer.send(new ProducerRecord<>("in", i % PARTITIONS, name, Integer.toString(i)), (_, failure) -> {
                if (failure == null) {
                    acknowledged.get(name).add(number);
                }
            });
            LockSupport.parkNanos(GAP_NS);
        }
    }
}

/// Writes as a worker does to its sinks.
void write(String name) {
    try (KafkaLog log = KafkaLog.open(new KafkaConfig(bootstrap))) {
        List<Appender> appenders = IntStream.range(0, PARTITIONS).mapToObj(i -> log.appender(new Partition("in", i))).toList();
        appenders.forEach(appender -> appender.guard(() -> CompletableFuture.completedFuture(null)));
        int count = 0;
        for (; sending; count++) {
            appenders.get(count % PARTITIONS).append(Slice.of(name.getBytes()), Slice.of(Integer.toString(count).getBytes()));
            long nextNs = System.nanoTime() + GAP_NS;
            while (System.nanoTime() < nextNs) {
                log.poll(nextNs - System.nanoTime());
            }
        }
        log.await("the last answers", Duration.ofMinutes(2), () -> log.failure() != null
                || appenders.stream().allMatch(appender -> appender.backlogBytes() == 0));
        System.err.println(name + " has ended; its failure: " + log.failure());
        IntStream.range(0, count)
                .filter(i -> i / PARTITIONS < appenders.get(i % PARTITIONS).acknowledged())
                .forEach(acknowledged.get(name)::add);
    }
}

void report() {
    Map<String, List<Integer>> logged = new HashMap<>();
    var all = IntStream.range(0, PARTITIONS).mapToObj(i -> new TopicPartition("in", i)).toList();
    try (var consumer = new KafkaConsumer<>(Map.<String, Object>of("bootstrap.servers", bootstrap), new StringDeserializer(), new StringDeserializer())) {
        consumer.assign(all);
        consumer.seekToBeginning(all);
        var ends = consumer.endOffsets(all);
        while (all.stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
            consumer.poll(Duration.ofSeconds(1)).forEach(record ->
                    logged.computeIfAbsent(record.key(), _ -> new ArrayList<>()).add(Integer.valueOf(record.value())));
        }
    }
    acknowledged.forEach((name, saved) -> {
        List<Integer> found = logged.getOrDefault(name, List.of());
        Set<Integer> distinct = new HashSet<>(found);
        IO.println("%s: %d acknowledged, %d logged, %d doubled, %d lost [%s]".formatted(
                name, saved.size(), distinct.size(), found.size() - distinct.size(),
                saved.stream().filter(number -> !distinct.contains(number)).count(),
                VARIANTS.get(name.charAt(1) - '0')));
    });
}
