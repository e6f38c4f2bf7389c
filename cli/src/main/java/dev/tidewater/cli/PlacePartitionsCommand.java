package dev.tidewater.cli;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.PartitionMover;
import dev.tidewater.kafka.Reassigner;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.kafka.replicas.Placement;
import dev.tidewater.kafka.replicas.Site;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.config.UserError;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "place-partitions",
        description = {
            "Moves the job's partitions to the brokers that a new job would use, while it runs.",
            "It fills three brokers at a time, and Kafka copies at full speed. If it is interrupted, give it again."
        })
final class PlacePartitionsCommand extends Action {
    @Option(names = "--dry-run", description = "Only lists the moves.")
    boolean dryRun;

    @Option(
            names = "--away-from",
            paramLabel = "ID",
            split = ",",
            description = "Moves only the lanes that these brokers hold, to others. Without it, they move back.")
    Set<Integer> awayFrom = new TreeSet<>();

    @Mixin
    final ClusterOptions options = new ClusterOptions();

    @Override
    public void run() {
        Cluster cluster = options.open();
        List<String> topics =
                cluster.layout().topics().stream().map(Topic::name).toList();
        List<Site> sites = sites(cluster);
        try (Reassigner kafka = new Reassigner(cluster.kafka(), topics, broker -> !awayFrom.contains(broker))) {
            PartitionMover mover = new PartitionMover(kafka);
            Map<Partition, List<Integer>> wanted = awayFrom.isEmpty()
                    ? Placement.of(cluster.layout(), sites)
                    : mover.awayFrom(awayFrom, cluster.layout(), sites);
            Map<Partition, List<Integer>> due = mover.due(wanted);
            for (Map<Partition, List<Integer>> turn : PartitionMover.inTurns(due)) {
                say("The brokers %s get %s.".formatted(turn.values().iterator().next(), turn.keySet()));
                if (!dryRun) {
                    mover.move(turn);
                }
            }
            say("%d of %d partitions %s."
                    .formatted(
                            due.size(),
                            cluster.layout().topics().stream()
                                    .mapToInt(Topic::partitions)
                                    .sum(),
                            dryRun ? "would move" : "have moved"));
        } catch (InvalidReplicaAssignmentException e) {
            throw new UserError("The partitions cannot be placed: " + e.getMessage() + ".", e);
        } catch (ClusterAuthorizationException e) {
            throw new UserError("Moving partitions needs the permission Alter on the Kafka cluster.", e);
        }
    }

    private List<Site> sites(Cluster cluster) {
        try (Topics topics = Topics.open(cluster.kafka())) {
            List<Site> sites = new TopicSetup(topics).sites();
            if (sites.size() < Placement.REPLICAS) {
                throw new UserError(
                        "Placing partitions takes three brokers, and Kafka has %d up.".formatted(sites.size()));
            }
            List<Integer> ids = sites.stream().map(Site::broker).sorted().toList();
            if (!ids.containsAll(awayFrom) || ids.size() - awayFrom.size() < Placement.REPLICAS) {
                throw new UserError(
                        "--away-from must name brokers that are up, and leave three others. These are up: %s."
                                .formatted(ids));
            }
            return sites;
        }
    }
}
