package dev.tidewater.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerDefectTest {
    @Test
    @Tag("slow")
    void inputStopsAtATransactionOnAStockKafkaUntilTheOperatorVouchesForIt() {
        try (Brokers brokers = new Brokers(1, Map.of(), Map.of());
                Rig rig = new Rig(brokers)) {
            Partition input = rig.partition();
            KafkaLog onOwn = rig.open();
            rig.join(onOwn.fence(input, rig.open().producerId()));
            rig.write(onOwn, input, "before");
            KafkaProducer<String, String> producer = rig.stockProducer(Map.of("transactional.id", "feed"));
            producer.initTransactions();
            producer.beginTransaction();
            var _ = producer.send(new ProducerRecord<>(input.topic(), "committed"));
            producer.commitTransaction();
            rig.write(onOwn, input, "after");
            assertThat(rig.readAll(onOwn, input, 0)).containsExactly("before", "committed", "after");

            brokers.cluster.kill(0);
            brokers.cluster.startAsStockKafka(0);

            KafkaLog onStock = rig.open();
            LogReader lane = onStock.read(input, 0, Isolation.COMMITTED);
            List<String> seen = new ArrayList<>();
            assertThatThrownBy(() -> rig.await(() -> {
                        Rig.drain(lane, seen);
                        return seen.contains("after");
                    }))
                    .isInstanceOf(LogGapException.class)
                    .hasMessageContainingAll(input.toString(), "kafka.tidewater.broker.keeps.markers = true");
            assertThat(seen).containsExactly("before");
            assertThat(rig.readTo(onStock.read(input, 0, Isolation.REPLICATED), rig.join(onStock.endOffset(input))))
                    .as("a scan, which leaves out all transactions")
                    .containsExactly("before", "after");

            KafkaLog vouched = rig.open(brokers.config.withProperty(KafkaConfig.BROKER_KEEPS_MARKERS, "true"));
            assertThat(rig.readAll(vouched, input, lane.position())).containsExactly("committed", "after");
        }
    }

    /// The newest levels of Kafka 4.2, 4.3 and 4.4, the one that 4.4 has as unstable, and those of later releases.
    @ParameterizedTest
    @CsvSource({"29,false", "30,true", "33,true", "34,true", "35,false", "40,false"})
    void theVersionIsToldByTheMetadataThatABrokerSupports(short level, boolean isFaulty) {
        var answer = new ApiVersionsResponseData();
        assertThat(MarkerDefect.isFaultyVersion(answer))
                .as("a broker without that feature")
                .isFalse();
        answer.supportedFeatures()
                .add(new SupportedFeatureKey().setName("metadata.version").setMaxVersion(level));
        assertThat(MarkerDefect.isFaultyVersion(answer)).isEqualTo(isFaulty);
    }

    @Test
    void theAdviceNamesEveryKindOfNodeThatReads() {
        assertThat(MarkerDefect.REFUSAL).contains("workers", "coordinators");
    }
}
