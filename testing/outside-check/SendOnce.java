import module java.base;

import org.apache.kafka.clients.producer.ProducerRecord;

/// `SendOnce KAFKA` prints the leader of the source's first partition, and sends one record there when it reads a line.
/// Once that is acknowledged, it prints how often the log has it.
class SendOnce {
    void main(String[] args) throws Exception {
        var clients = new Clients();
        clients.kafka = args[0];
        byte[] key = UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8);
        try (var producer = clients.producer(Map.of("bootstrap.servers", clients.kafka, "request.timeout.ms", 3000))) {
            producer.send(new ProducerRecord<>(Row.INPUT, 0, null, new byte[0])).get();
            IO.println(producer.partitionsFor(Row.INPUT).stream()
                    .filter(info -> info.partition() == 0).findFirst().orElseThrow().leader().id());
            IO.readln();
            producer.send(new ProducerRecord<>(Row.INPUT, 0, key, new byte[0])).get();
        }
        var copies = new AtomicInteger();
        try (var consumer = clients.consumer(List.of(Row.INPUT))) {
            Clients.readToEnd(consumer, record -> copies.addAndGet(Arrays.equals(record.key(), key) ? 1 : 0));
        }
        IO.println(copies);
    }
}
