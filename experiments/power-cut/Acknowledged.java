import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/// `java -cp 'RELEASE/lib/*' Acknowledged.java send|check BROKERS FILE`
///
/// `send` appends to a synced topic of small segments and to an unsynced one, until the power is cut. It notes each
/// acknowledgement in FILE, which must be on a disk that keeps its power. `check` looks for all of them, and then
/// seeks to some, which tests the indexes. The unsynced topic is the control, and should lose records.
void main(String[] args) throws Exception {
    Map<String, Object> client = new HashMap<>(Map.of("bootstrap.servers", args[1]));
    if (args[0].equals("send")) {
        send(client, Path.of(args[2]));
    } else {
        check(client, Path.of(args[2]));
    }
}

void send(Map<String, Object> client, Path file) throws Exception {
    try (Admin admin = Admin.create(client)) {
        var synced = Map.of("flush.messages", "1", "segment.bytes", "1048576");
        admin.createTopics(List.of(
                new NewTopic("synced", 3, (short) 3).configs(synced), new NewTopic("control", 1, (short) 3)));
    }
    client.put("max.in.flight.requests.per.connection", 1);
    var notes = new PrintStream(new FileOutputStream(file.toFile(), true), true);
    var producer = new KafkaProducer<>(client, new StringSerializer(), new StringSerializer());
    for (long count = 0; ; count++) {
        String key = UUID.randomUUID().toString();
        producer.send(new ProducerRecord<>(count % 10 == 0 ? "control" : "synced", key, key.repeat(30)), (at, _) -> {
            if (at.hasOffset()) {
                notes.print(at.topic() + " " + at.partition() + " " + at.offset() + " " + key + "\n");
            }
        });
        Thread.sleep(1);
    }
}

void check(Map<String, Object> client, Path file) throws Exception {
    Map<TopicPartition, TreeMap<Long, String>> noted = new HashMap<>();
    for (String line : Files.readAllLines(file)) {
        String[] words = line.split(" ");
        noted.computeIfAbsent(new TopicPartition(words[0], Integer.parseInt(words[1])), _ -> new TreeMap<>())
                .put(Long.parseLong(words[2]), words[3]);
    }
    client.putAll(Map.of("fetch.max.wait.ms", 5, "max.partition.fetch.bytes", 64 << 10));
    try (var consumer = new KafkaConsumer<>(client, new StringDeserializer(), new StringDeserializer())) {
        noted.forEach((partition, keys) -> {
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            long end = consumer.endOffsets(List.of(partition)).get(partition);
            Map<Long, String> found = new HashMap<>();
            while (consumer.position(partition) < end) {
                consumer.poll(Duration.ofSeconds(1)).forEach(record -> found.put(record.offset(), record.key()));
            }
            long lost = keys.keySet().stream().filter(at -> !keys.get(at).equals(found.get(at))).count();
            int astray = 0;
            for (long offset = end - 1; offset >= 0; offset -= 97) {
                consumer.seek(partition, offset);
                ConsumerRecord<String, String> first = consumer.poll(Duration.ofSeconds(10)).iterator().next();
                astray += first.offset() == offset && first.key().equals(found.get(offset)) ? 0 : 1;
            }
            IO.println("%s: %d acknowledged, %d lost, %d seeks astray".formatted(partition, keys.size(), lost, astray));
        });
    }
}
