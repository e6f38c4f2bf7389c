package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Shows on a sink which job it belongs to, for jobs that may not see that one's other topics. It blocks and throws as
/// [Topics] does.
///
/// The label is a hash of the job's name in the sink's `flush.ms`. Like Kafka's default for that, it is millions of
/// years, and so has no effect.
public final class SinkLabels {
    private static final Logger LOG = LoggerFactory.getLogger(SinkLabels.class);
    private static final long NONE = Long.MAX_VALUE;
    private static final long LOWEST = 1L << 62;
    private static final long COUNT = 1L << 60;

    private final Topics topics;
    private final long own;

    public SinkLabels(Topics topics, String job) {
        this.topics = topics;
        this.own = LOWEST
                + Math.floorMod(UUID.nameUUIDFromBytes(job.getBytes(UTF_8)).getLeastSignificantBits(), COUNT);
    }

    /// Whether it has any job's.
    public boolean hasLabel(String sink) {
        return isLabel(read(sink));
    }

    public boolean isAnothers(String sink) {
        long found = read(sink);
        return isLabel(found) && found != own;
    }

    /// It replaces another job's label, but no value that an operator has set.
    public void put(String sink) {
        long found = read(sink);
        if (found == NONE || (isLabel(found) && found != own)) {
            write(sink, own);
        }
    }

    public void remove(String sink) {
        if (read(sink) == own) {
            write(sink, NONE);
        }
    }

    private static boolean isLabel(long value) {
        return LOWEST <= value && value < LOWEST + COUNT;
    }

    private long read(String sink) {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, sink);
        try {
            ConfigEntry entry = requireNonNull(topics.join(topics.admin()
                                    .describeConfigs(List.of(topic))
                                    .all())
                            .get(topic))
                    .get(TopicConfig.FLUSH_MS_CONFIG);
            return entry == null || entry.value() == null ? NONE : Long.parseLong(entry.value());
        } catch (UnknownTopicOrPartitionException | AuthorizationException _) {
            return NONE; // Creating or checking the topic reports either.
        }
    }

    private void write(String sink, long value) {
        try {
            if (!topics.may(AclOperation.ALTER_CONFIGS, sink)) {
                LOG.info("{} gets no label of its job, which takes AlterConfigs on it.", sink);
                return;
            }
            new TopicTrimmer(topics).set(sink, TopicConfig.FLUSH_MS_CONFIG, value);
        } catch (RetriableException e) {
            throw e;
        } catch (ApiException e) {
            LOG.warn("The flush.ms of {}, which names its job, cannot be set: {}", sink, e.toString());
        }
    }
}
