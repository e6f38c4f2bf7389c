import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/// The number of `sent_us` in an input.
static final int INPUT_FIELD = 7;

static final int ONE_IN = 50;

record Seen(long appendedUs, long readUs) {}

/// `java Tracer.java BROKERS INPUT OUTPUT FIELD LANE UNTIL` follows a sample of a lane's events, until a Unix time.
/// FIELD is the number of `sent_us` in the output. Each line has, in microseconds, when an event was due, and how long
/// after that its input was appended, its input was read here, its output was appended, and its output was read here.
void main(String[] args) throws Exception {
    int lane = Integer.parseInt(args[4]);
    long untilUs = Long.parseLong(args[5]) * 1_000_000;
    try (var threads = Executors.newFixedThreadPool(2);
            var out = new PrintWriter(System.out)) {
        var reading = threads.submit(() -> read(args[0], new TopicPartition(args[1], lane), INPUT_FIELD, untilUs));
        Map<Long, Seen> outputs = read(args[0], new TopicPartition(args[2], lane), Integer.parseInt(args[3]), untilUs);
        reading.get().forEach((dueUs, input) -> {
            Seen output = outputs.get(dueUs);
            if (output != null) {
                out.println(dueUs + " " + (input.appendedUs - dueUs) + " " + (input.readUs - dueUs) + " "
                        + (output.appendedUs - dueUs) + " " + (output.readUs - dueUs));
            }
        });
    }
}

Map<Long, Seen> read(String brokers, TopicPartition lane, int field, long untilUs) {
    Map<String, Object> settings = Map.of("bootstrap.servers", brokers, "isolation.level", "read_committed", "max.poll.records", 20_000);
    // A hash table would stall the reader each time that it grew.
    Map<Long, Seen> seen = new TreeMap<>();
    try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
        consumer.assign(List.of(lane));
        consumer.seekToEnd(List.of(lane));
        while (nowUs() < untilUs) {
            var records = consumer.poll(Duration.ofMillis(200));
            long readUs = nowUs();
            for (var record : records) {
                long dueUs = record.key() == null || record.value() == null ? 0 : dueUs(record.value(), field);
                if (dueUs > 0 && dueUs % ONE_IN == 0) {
                    // A stamp is rounded down to a millisecond.
                    seen.putIfAbsent(dueUs, new Seen(record.timestamp() * 1000 + 500, readUs));
                }
            }
        }
    }
    return seen;
}

/// 0 for a record that does not say.
long dueUs(byte[] message, int field) {
    CodedInputStream in = CodedInputStream.newInstance(message);
    try {
        for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
            if (WireFormat.getTagFieldNumber(tag) == field) {
                return in.readInt64();
            }
            in.skipField(tag);
        }
        return 0;
    } catch (IOException notProtobuf) {
        return 0;
    }
}

long nowUs() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
}
