package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.checkpoint.CleanShutdownFileHandler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/// One of Kafka's logs, without a broker around it.
final class BareLog {
    private BareLog() {}

    /// Its scheduler is not started, so nothing is synced in the background.
    static UnifiedLog open(Path folder, Map<String, String> settings) throws IOException {
        return UnifiedLog.create(
                folder.toFile(),
                new LogConfig(settings),
                0,
                0,
                new KafkaScheduler(1),
                new BrokerTopicStats(),
                Time.SYSTEM,
                Integer.MAX_VALUE,
                new ProducerStateManagerConfig(Integer.MAX_VALUE, false),
                Integer.MAX_VALUE,
                new LogDirFailureChannel(1),
                !Files.exists(folder) || Files.exists(cleanStop(folder)),
                Optional.empty());
    }

    /// Parses a request that has the batch, as a broker does before anything can refuse it. Returns the batch.
    static MemoryRecords arrive(UnifiedLog log, MemoryRecords batch, short version) {
        var data = new ProduceRequestData().setAcks((short) -1);
        data.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(log.topicPartition().topic())
                        .setTopicId(log.topicId().orElse(Uuid.ZERO_UUID))
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData().setRecords(batch))));
        var _ = ProduceRequest.parse(MessageUtil.toByteBufferAccessor(data, version), version);
        return batch;
    }

    static Path cleanStop(Path folder) {
        return folder.resolveSibling(CleanShutdownFileHandler.CLEAN_SHUTDOWN_FILE_NAME);
    }
}
