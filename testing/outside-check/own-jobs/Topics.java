import module java.base;

import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/// `Topics KAFKA` does what each line of its input says: `make TOPIC PARTITIONS`, `grow TOPIC PARTITIONS`,
/// `empty TOPIC PARTITIONS` or `send TOPIC PARTITION TIMESTAMP|now KEY [VALUE]`.
class Topics {
    void main(String[] args) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0]);
        try (var admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            var sent = new ArrayList<Future<?>>();
            for (String line : new BufferedReader(new InputStreamReader(System.in)).lines().toList()) {
                String[] words = line.split(" ");
                String topic = words[1];
                int n = Integer.parseInt(words[2]);
                switch (words[0]) {
                    case "make" -> admin.createTopics(List.of(new NewTopic(topic, n, (short) 1)
                            .configs(Map.of("message.timestamp.type", "CreateTime", "retention.ms", "-1",
                                    "message.timestamp.after.max.ms", "" + Long.MAX_VALUE)))).all().get();
                    case "grow" -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(n))).all().get();
                    case "empty" -> admin.deleteRecords(IntStream.range(0, n).boxed().collect(Collectors.toMap(
                            p -> new TopicPartition(topic, p), _ -> RecordsToDelete.beforeOffset(-1)))).all().get();
                    default -> sent.add(producer.send(new ProducerRecord<>(topic, n,
                            words[3].equals("now") ? null : Long.valueOf(words[3]), words[4], words.length > 5 ? words[5] : null)));
                }
            }
            for (var send : sent) send.get();
        }
    }
}
