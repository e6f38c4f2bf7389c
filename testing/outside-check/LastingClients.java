import module java.base;

import java.time.Duration;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;

/// `LastingClients KAFKA FOLDER RATE SEED` records as `Clients` does, but outlasts lost logs. Kafka's clients do not,
/// so each line of `FOLDER/damage` gets a new producer, and a new consumer that goes back to before the damage.
/// `live` has the input too, and `answered` says how far the scores have come.
class LastingClients {
    static final int LANES = 4;

    final Clients clients = new Clients();
    final AtomicLongArray answeredUs = new AtomicLongArray(LANES);

    void main(String[] args) throws Exception {
        clients.kafka = args[0];
        clients.folder = Path.of(args[1]);
        Future<?> watching = Clients.start(this::watch);
        send(new Random(Long.parseLong(args[3])), Integer.parseInt(args[2]));
        clients.stoppedUs = Clients.nowUs();
        watching.get();
        try (var consumer = clients.consumer(Row.TOPICS); var log = clients.create("log")) {
            consumer.seekToBeginning(consumer.assignment());
            Clients.readToEnd(consumer, record -> Clients.row(record).write(log));
        }
    }

    void send(Random random, int rate) throws IOException {
        var settings = Map.<String, Object>of("bootstrap.servers", clients.kafka, "request.timeout.ms", 5000);
        long startUs = Clients.nowUs(), seq = 0;
        try (var sent = clients.create("sent")) {
            while (!stopped()) {
                long damage = damage();
                var producer = clients.producer(settings);
                while (++seq % 64 != 0 || !stopped() && damage() == damage) {
                    long dueUs = startUs + seq * 1_000_000 / rate;
                    LockSupport.parkNanos((dueUs - Clients.nowUs()) * 1000);
                    var record = Clients.record(random, seq, dueUs, LANES, clients.wellFormed);
                    producer.send(record, (ack, failure) -> Clients.note(record, failure == null ? ack : null, sent));
                }
                // With a limit of 1 ms, closing can last until the batches expire, and nothing is sent meanwhile.
                producer.close(stopped() ? Duration.ofMinutes(1) : Duration.ZERO);
            }
        }
    }

    Void watch() throws IOException {
        var positions = new TreeMap<Long, Map<TopicPartition, Long>>(Map.of(0L, Map.of()));
        try (var live = clients.create("live")) {
            for (long lastUs = Clients.nowUs(); !finished(lastUs); ) {
                long damage = damage();
                var damages = Check.json(clients.folder.resolve("damage"));
                if (damage > 0) positions.tailMap(damages.getLast().get("fromMs").asLong()).clear();
                var next = new HashMap<>(positions.lastEntry().getValue());
                try (var consumer = clients.consumer(Row.TOPICS)) {
                    next.forEach(consumer::seek);
                    while (damage() == damage && !finished(lastUs)) {
                        if (poll(consumer, next, live)) lastUs = Clients.nowUs();
                        if (System.currentTimeMillis() < positions.lastKey() + 500) continue;
                        positions.put(System.currentTimeMillis(), Map.copyOf(next));
                        Files.writeString(clients.folder.resolve("answered"), answeredUs() / 1000 + "\n",
                                StandardOpenOption.APPEND);
                    }
                } catch (RetriableException | InvalidOffsetException e) {
                    IO.println("The consumer starts again after " + e);
                    if (e instanceof InvalidOffsetException && damage() == damage) throw e;
                }
            }
        }
        return null;
    }

    /// Returns whether any output came.
    boolean poll(KafkaConsumer<byte[], byte[]> consumer, Map<TopicPartition, Long> next, DataOutputStream live) {
        boolean output = false;
        for (var record : consumer.poll(Duration.ofMillis(100))) {
            Row row = Clients.row(record);
            row.write(live);
            next.put(new TopicPartition(row.topic(), row.partition()), row.offset() + 1);
            output |= !row.topic().equals(Row.INPUT);
            if (row.topic().equals(Row.SCORES)) {
                answeredUs.accumulateAndGet(row.partition(), (long) Model.fields(row)[5], Math::max);
            }
        }
        return output;
    }

    boolean finished(long lastOutputUs) {
        boolean caughtUp = answeredUs() > clients.stoppedUs - 2_000_000;
        long quietUs = Clients.nowUs() - Math.max(lastOutputUs, clients.stoppedUs);
        return quietUs > (caughtUp ? Clients.QUIET_US : Clients.PATIENCE_US);
    }

    long answeredUs() {
        return IntStream.range(0, LANES).mapToLong(answeredUs::get).min().orElseThrow();
    }

    boolean stopped() {
        return Files.exists(clients.folder.resolve("stop"));
    }

    long damage() throws IOException {
        return Files.size(clients.folder.resolve("damage"));
    }
}
