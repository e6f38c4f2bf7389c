import module java.base;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.CodedOutputStream;
import java.time.Duration;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/// `Clients KAFKA FOLDER RATE SEED` sends with Kafka's own producer until `FOLDER/stop` exists. It writes `sent`
/// (acknowledgements), `live` (what a consumer got at the time) and `log` (every topic, read again at the end).
/// With the further word `trimmed`, the input is copied to `log` as it comes, and `starts` has the first offset of each
/// ledger and input lane, once a second. With `transactions`, a second producer commits, aborts and abandons some.
/// Each further `NAME=VALUE` is a setting of the producers, which start from the manual's conditions.
class Clients {
    static final List<String> SINKS = Row.TOPICS.subList(1, Row.TOPICS.size());
    static final int VEHICLES = Integer.getInteger("vehicles", 20_000);
    /// Longer than a window and its grace, so that every window has closed.
    static final long QUIET_US = 16_000_000;
    static final long PATIENCE_US = 120_000_000;

    enum Ending { COMMITTED, ABORTED, ABANDONED, IN_DOUBT }

    String kafka;
    Path folder;
    final Map<String, Object> producerSettings = new HashMap<>(Map.of(
            "metadata.recovery.strategy", "none", "max.in.flight.requests.per.connection", 1, "batch.size", 1 << 18));
    final AtomicLong wellFormed = new AtomicLong();
    volatile long stoppedUs = Long.MAX_VALUE;

    void main(String[] args) throws Exception {
        kafka = args[0];
        folder = Path.of(args[1]);
        long seed = Long.parseLong(args[3]);
        Stream.of(args).skip(4).map(word -> word.split("=")).filter(pair -> pair.length == 2)
                .forEach(pair -> producerSettings.put(pair[0], pair[1]));
        boolean trimmed = List.of(args).contains("trimmed");
        try (var log = create("log")) {
            Future<?> watching = start(this::watch);
            Future<?> copying = trimmed ? start(() -> copyInput(log, watching)) : watching;
            if (trimmed) start(this::noteStarts);
            try (var sent = create("sent")) {
                boolean transactions = List.of(args).contains("transactions");
                Future<?> transacting = start(() -> transactions ? transact(new Random(~seed), sent) : null);
                send(new Random(seed), Integer.parseInt(args[2]), sent);
                transacting.get();
            }
            stoppedUs = nowUs();
            watching.get();
            copying.get();
            try (var consumer = consumer(trimmed ? SINKS : Row.TOPICS)) {
                if (Files.exists(folder.resolve("deleted"))) consumer.seekToBeginning(consumer.assignment());
                readToEnd(consumer, record -> row(record).write(log));
            }
        }
    }

    static Future<?> start(Callable<?> work) {
        var task = new FutureTask<>(work);
        Thread.ofPlatform().daemon().start(task);
        return task;
    }

    static void readToEnd(KafkaConsumer<byte[], byte[]> consumer, Consumer<ConsumerRecord<byte[], byte[]>> reader) {
        var ends = consumer.endOffsets(consumer.assignment());
        while (ends.keySet().stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
            consumer.poll(Duration.ofMillis(100)).forEach(reader);
        }
    }

    Void copyInput(DataOutputStream out, Future<?> watching) {
        try (var consumer = consumer(List.of(Row.INPUT))) {
            while (!watching.isDone()) consumer.poll(Duration.ofMillis(100)).forEach(record -> row(record).write(out));
            readToEnd(consumer, record -> row(record).write(out));
        }
        return null;
    }

    Void noteStarts() throws IOException, InterruptedException {
        try (var consumer = consumer(List.of("fleet.ledger", Row.INPUT))) {
            for (; ; Thread.sleep(1000)) {
                var starts = new TreeMap<String, Long>();
                try {
                    consumer.beginningOffsets(consumer.assignment()).forEach((p, at) -> starts.put(p.toString(), at));
                } catch (RetriableException _) {
                    continue;
                }
                Files.writeString(folder.resolve("starts"), new ObjectMapper().writeValueAsString(starts) + "\n",
                        StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            }
        }
    }

    void send(Random random, int rate, DataOutputStream sent) throws IOException {
        try (var producer = producer(Map.of("bootstrap.servers", kafka))) {
            int lanes = producer.partitionsFor(Row.INPUT).size();
            long startUs = nowUs();
            for (long seq = 1; seq % 256 != 0 || !Files.exists(folder.resolve("stop")); seq++) {
                long dueUs = startUs + seq * 1_000_000 / rate;
                LockSupport.parkNanos((dueUs - nowUs()) * 1000);
                var record = record(random, seq, dueUs, lanes, wellFormed);
                producer.send(record, (ack, failure) -> note(record, failure == null ? ack : null, sent));
            }
        }
    }

    /// Each producer ends by abandoning a transaction, which the next one's start aborts.
    Void transact(Random random, DataOutputStream sent) throws Exception {
        var endings = new TreeMap<Ending, Integer>();
        for (boolean last = false; !last; ) {
            last = Files.exists(folder.resolve("stop"));
            try (var producer = producer(Map.of("bootstrap.servers", kafka, "transactional.id", "outside-check"))) {
                producer.initTransactions();
                for (var ending = Ending.COMMITTED; !last && ending.compareTo(Ending.ABORTED) <= 0; ) {
                    ending = transaction(producer, random, sent);
                    endings.merge(ending, 1, Integer::sum);
                }
            } catch (RetriableException _) {
                last = false;
            }
        }
        IO.println("Transactions: " + endings);
        return null;
    }

    /// Sends up to 400 records, and stays open for up to 0.2 s, or now and then 4 s. What it aborts is not noted.
    Ending transaction(KafkaProducer<byte[], byte[]> producer, Random random, DataOutputStream sent) throws Exception {
        int lanes = producer.partitionsFor(Row.INPUT).size();
        var acks = new IdentityHashMap<ProducerRecord<byte[], byte[]>, Future<RecordMetadata>>();
        var good = new AtomicLong();
        int fate = random.nextInt(20);
        try {
            producer.beginTransaction();
            for (int left = random.nextInt(400); left >= 0; left--) {
                var record = record(random, random.nextLong(1L << 40, 1L << 60), nowUs(), lanes, good);
                acks.put(record, producer.send(record));
            }
            producer.flush();
            Thread.sleep(random.nextInt(random.nextInt(40) == 0 ? 4000 : 200));
            if (fate == 0) return Ending.ABANDONED;
            if (fate < 9) {
                producer.abortTransaction();
                return Ending.ABORTED;
            }
            producer.commitTransaction();
        } catch (KafkaException _) {
            if (fate < 9) return Ending.ABANDONED;
            acks.keySet().forEach(record -> note(record, null, sent));
            return Ending.IN_DOUBT;
        }
        for (var ack : acks.entrySet()) note(ack.getKey(), ack.getValue().get(), sent);
        wellFormed.addAndGet(good.get());
        return Ending.COMMITTED;
    }

    /// Without an `ack`, the send is in doubt.
    static void note(ProducerRecord<byte[], byte[]> record, RecordMetadata ack, DataOutputStream sent) {
        var row = new Row(Row.INPUT, ack == null ? -1 : ack.partition(), ack == null ? -1 : ack.offset(),
                ack == null ? -1 : ack.timestamp(), nowUs(), record.key(), record.value(), null, false);
        synchronized (sent) {
            row.write(sent);
        }
    }

    KafkaProducer<byte[], byte[]> producer(Map<String, Object> own) {
        var settings = new HashMap<>(producerSettings);
        settings.putAll(own);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /// Uneven vehicles. 3% go to a random lane, 0.5% are bad, and 0.5% have a header that must mean nothing.
    static ProducerRecord<byte[], byte[]> record(Random random, long seq, long dueUs, int lanes, AtomicLong wellFormed)
            throws IOException {
        int vehicle = (int) (VEHICLES * Math.pow(random.nextDouble(), 3));
        int oddity = random.nextInt(1000);
        byte[] key = switch (oddity) {
            case 0 -> null;
            case 1 -> new byte[0];
            case 2 -> new byte[] {(byte) 0xff, (byte) vehicle};
            default -> ("bil-å" + vehicle).getBytes(StandardCharsets.UTF_8);
        };
        var bytes = new ByteArrayOutputStream();
        var out = CodedOutputStream.newInstance(bytes, 128);
        out.writeUInt64(1, seq);
        out.writeInt64(2, dueUs / 1000 + (random.nextInt(10) == 0 ? random.nextInt(-30_000, 30_000) : 0));
        out.writeUInt32(3, (random.nextInt(50) == 0 ? random.nextInt(200) : vehicle % 200) - 3);
        out.writeSInt32(4, random.nextInt(4) == 0 ? random.nextInt(-90_000_000, 90_000_000) : vehicle * 1000);
        out.writeSInt32(5, -vehicle);
        boolean wild = random.nextInt(30) == 0;
        for (int i = 0; i < 8; i++) out.writeSInt32(6, wild ? random.nextInt(4096) : 500 * i + random.nextInt(40));
        if (oddity == 3) out.writeSInt32(6, 1);
        out.writeInt64(7, dueUs);
        if (oddity == 4) out.writeRawByte((byte) 0x80);
        out.flush();
        if (oddity > 4) wellFormed.incrementAndGet();
        Integer lane = random.nextInt(100) < 3 ? random.nextInt(lanes) : null;
        var record = new ProducerRecord<>(Row.INPUT, lane, key, bytes.toByteArray());
        if (oddity >= 995) record.headers().add("tidewater.control", new byte[0]);
        return record;
    }

    Void watch() throws IOException {
        try (var consumer = consumer(SINKS); var out = create("live")) {
            long scores = 0;
            long lastUs = nowUs();
            while (nowUs() - Math.max(lastUs, stoppedUs) < (scores < wellFormed.get() ? PATIENCE_US : QUIET_US)) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    row(record).write(out);
                    if (record.topic().equals(Row.SCORES)) scores++;
                    lastUs = nowUs();
                }
            }
        }
        return null;
    }

    /// It has no offset to fall back on, so a log that loses what it has read ends the run.
    KafkaConsumer<byte[], byte[]> consumer(List<String> topics) {
        var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", kafka, "isolation.level", "read_committed", "auto.offset.reset", "none"),
                new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.assign(topics.stream()
                .flatMap(topic -> consumer.partitionsFor(topic).stream())
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList());
        consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
        return consumer;
    }

    static Row row(ConsumerRecord<byte[], byte[]> record) {
        var header = record.headers().lastHeader(record.topic().equals(Row.INPUT) ? "tidewater.origin" : "tw");
        return new Row(record.topic(), record.partition(), record.offset(), record.timestamp(), nowUs(),
                record.key(), record.value(), header == null ? null : header.value(),
                record.key() == null && record.headers().lastHeader("tidewater.control") != null);
    }

    DataOutputStream create(String name) throws IOException {
        return new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(folder.resolve(name)), 1 << 16));
    }

    static long nowUs() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }
}
