package dev.tidewater.node.job;

import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.UserError;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.TopicAuthorizationException;

/// Refuses a job that leaves open how one of its bridges keeps time.
final class BridgeChoices {
    private static final String CHOICES = """
            The job does not say how its bridge of %s keeps time, and %s. Give flow.bridge one of these after the codecs:
              BridgeTime.ownTimestamps(Duration.ofSeconds(5), BridgeTime.Late.REJECT)
                Each record counts at its own timestamp, and output waits for the lateness that you name.
                A record that takes longer to reach Kafka is rejected, or with Late.COUNT_ON_ARRIVAL counts when it comes.
              BridgeTime.arrival()
                Each record counts when it is read, history too. Nothing waits, and no record is late.""";

    private BridgeChoices() {}

    /// For a new job.
    static void demand(Graph graph, Topics kafka) {
        undeclaredIn(graph).forEach(topic -> demandBrokersStamps(topic, kafka));
    }

    /// A later version may change what the one before has declared, but not leave it out.
    static void demandKept(Graph before, Graph next) {
        undeclaredIn(next)
                .filter(topic -> Bridging.of(before, topic).declaredTime() != null)
                .findFirst()
                .ifPresent(topic -> {
                    throw new UserError(CHOICES.formatted(topic, "the version before did"));
                });
    }

    private static Stream<String> undeclaredIn(Graph graph) {
        return graph.nodes().stream()
                .flatMap(node ->
                        node instanceof Node.Source source && source.bridging().declaredTime() == null
                                ? Stream.ofNullable(source.bridgedTopic())
                                : Stream.empty());
    }

    private static void demandBrokersStamps(String topic, Topics kafka) {
        try {
            if (!kafka.isStampedByBrokers(topic)) {
                throw new UserError(CHOICES.formatted(topic, "producers give that topic its timestamps"));
            }
        } catch (TopicAuthorizationException e) {
            throw new UserError(
                    CHOICES.formatted(topic, "it takes DescribeConfigs to see whether that topic has LogAppendTime"),
                    e);
        }
    }
}
