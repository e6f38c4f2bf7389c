package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class WithheldInputTest {
    @Test
    void aLogNamesThePartitionUntilItsTransactionEnds() {
        try (Brokers brokers = new Brokers(1, Map.of(), Map.of());
                Rig rig = new Rig(brokers)) {
            Partition input = rig.partition();
            KafkaLog log = rig.open();
            KafkaProducer<String, String> producer = rig.stockProducer(Map.of("transactional.id", "feed"));
            producer.initTransactions();
            producer.beginTransaction();
            var _ = producer.send(new ProducerRecord<>(input.topic(), "inside"));
            producer.flush();
            LogReader lane = log.read(input, 0, Isolation.COMMITTED);

            rig.await(() -> log.withheldMs().getOrDefault(input, 0L) >= 1_000);
            assertThat(lane.peek()).isNull();

            producer.commitTransaction();
            List<String> seen = new ArrayList<>();
            rig.await(() -> {
                Rig.drain(lane, seen);
                return seen.contains("inside") && lane.atEnd();
            });
            assertThat(log.withheldMs()).isEmpty();
        }
    }
}
