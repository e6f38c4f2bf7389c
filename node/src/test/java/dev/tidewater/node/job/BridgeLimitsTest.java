package dev.tidewater.node.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.broker.LocalBrokers;
import dev.tidewater.core.bridge.SizeLimit;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class BridgeLimitsTest {
    private static final Partition IN = new Partition("in", 0);
    static final String SOURCE = """
            import dev.tidewater.api.*;

            public class Tagged implements Job {
                public String name() { return "bridged"; }

                public void define(Flow flow, Params params) {
                    flow.bridge("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
                }
            }
            """;

    @Test
    void theLimitRisesOnceAndOnlyPastAllThatHadTheOldOne(@TempDir Path dir) throws Exception {
        try (var brokers = LocalBrokers.start(dir.resolve("kafka"), 1)) {
            Config config = MigrationTest.configOf(MigrationTest.jarOf(SOURCE, dir.resolve("job")), brokers);
            try (Topics topics = Topics.open(config.kafka());
                    BlockingLog log = new BlockingLog(topics)) {
                new TopicSetup(topics).create(List.of(new Topic("in", 1, Topic.Use.SOURCE)), Durability.REPLICATED);
                MigrationTest.createIn(Formats.THIRD, config);
                Cluster cluster = new Cluster(config);
                BridgeLimits limits = new BridgeLimits(topics, cluster);

                recordInAllLanes(cluster, new LedgerRecord.FormatRaised(Formats.FIFTH));
                log.append(IN, new byte[1]);
                assertThat(limits.raise()).isFalse();
                SizeLimit early = limits.lookUp();
                assertThat(early.mostBytes(IN, 0)).hasValue(1_000_000);
                assertThat(early.mostBytes(IN, 1)).isEmpty();

                recordInAllLanes(
                        cluster,
                        new LedgerRecord.Bridged(
                                new Progress(Map.of(0, 0L), 0, 0, null, 0, null, null, null, true, null, null), 0));
                log.append(IN, new byte[1]);
                assertThat(limits.lookUp().mostBytes(IN, 1)).isEmpty();
                assertThat(limits.raise()).isTrue();
                log.append(IN, new byte[1]);
                assertThat(limits.raise()).as("by the next leader").isTrue();

                SizeLimit settled = limits.lookUp();
                assertThat(settled.mostBytes(IN, 1)).hasValue(1_000_000);
                assertThat(settled.mostBytes(IN, 2)).hasValue(4 << 20);

                JobRecord raised = new Cluster(config).job();
                raised.amend(topics, _ -> cluster.job());
                assertThat(limits.lookUp().mostBytes(IN, 2))
                        .as("once Kafka has lost it")
                        .hasValue(4 << 20);
                assertThat(limits.raise()).isTrue();
                assertThat(new Cluster(config).job()).isEqualTo(raised);
            }
        }
    }

    private static void recordInAllLanes(Cluster cluster, LedgerRecord record) {
        Layout layout = cluster.layout();
        try (KafkaLog log = KafkaLog.open(cluster.kafka())) {
            for (LaneId lane : layout.lanes()) {
                Appender ledger = log.appender(layout.ledger(lane));
                LedgerCodec.append(ledger, record);
                log.await("the append", Duration.ofMinutes(1), () -> ledger.acknowledged() == 1);
            }
        }
    }
}
