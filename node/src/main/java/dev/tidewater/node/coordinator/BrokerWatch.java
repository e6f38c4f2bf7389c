package dev.tidewater.node.coordinator;

import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.LeaderMover;
import dev.tidewater.kafka.Reassigner;
import dev.tidewater.kafka.ReplicaProbe;
import dev.tidewater.kafka.replicas.BrokerProblems;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.SlowBrokers;
import dev.tidewater.kafka.replicas.Verdict;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Retries;
import dev.tidewater.node.Threads;
import dev.tidewater.node.Waits;
import dev.tidewater.node.http.Standing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Looks for slow brokers, and keeps them from leading the job's partitions while its coordinator leads.
///
/// It does without the ledgers, which may be on the slow broker. That broker can also cost the leader its term, so a
/// coordinator that stands by judges too, and one that is in doubt still acts.
final class BrokerWatch {
    private static final Logger LOG = LoggerFactory.getLogger(BrokerWatch.class);
    /// Between looks for leaderships to give back, and after a refusal.
    private static final Duration REST = Duration.ofSeconds(10);

    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final StoredHomes homes;
    private final List<String> topics;
    private volatile ReplicaMap map = ReplicaMap.EMPTY;
    private volatile Verdict verdict = Verdict.NONE;
    private volatile Set<Integer> silent = Set.of();
    private volatile @Nullable String refusal;

    BrokerWatch(Cluster cluster, CoordinatorLoop loop) throws IOException {
        this.cluster = cluster;
        this.loop = loop;
        // While a loss is open, the store may be another cluster's.
        this.homes = new StoredHomes(
                cluster.openStore(),
                () -> loop.view(leader -> !leader.needs().sinksFrom().isEmpty()));
        this.topics = cluster.layout().topics().stream().map(Topic::name).toList();
    }

    void start(Threads threads) {
        threads.start("broker-watch", this::judge);
        threads.start("leader-mover", this::moveLeaders);
    }

    List<String> problems() {
        return BrokerProblems.of(cluster.layout(), map, verdict, silent, refusal);
    }

    private void judge() {
        SlowBrokers slowBrokers = new SlowBrokers();
        try (ReplicaProbe probe =
                Retries.untilKafkaAnswers(cluster.kafka(), config -> new ReplicaProbe(config, topics))) {
            while (true) {
                Waits.heedInterrupt();
                map = probe.map(verdict.slow());
                Verdict next = slowBrokers.onRound(map, probe.round(map, SlowBrokers.ROUND));
                if (!next.slow().equals(verdict.slow())) {
                    LOG.warn("The slow brokers are now {}", next.slow());
                }
                silent = slowBrokers.silent();
                verdict = next;
            }
        }
    }

    private void moveLeaders() {
        try (Reassigner kafka =
                Retries.untilKafkaAnswers(cluster.kafka(), config -> new Reassigner(config, topics, this::isWell))) {
            LeaderMover mover = new LeaderMover(kafka, homes);
            while (true) {
                Waits.sleep(SlowBrokers.ROUND);
                Waits.until(
                        REST,
                        SlowBrokers.ROUND,
                        () -> refusal == null && !verdict.slow().isEmpty() && mover.isUrgent(map, verdict));
                try {
                    if (loop.standing() != Standing.STANDS_BY) {
                        mover.follow(verdict);
                    }
                    refusal = null;
                } catch (RetriableException e) {
                    LOG.info("Partitions' leaders are moved later: {}", e.toString());
                } catch (KafkaException e) {
                    LOG.warn("Kafka refuses to move partitions' leaders: {}", e.toString());
                    refusal = e.getMessage();
                }
            }
        }
    }

    private boolean isWell(int broker) {
        return map.live().contains(broker) && !verdict.slow().contains(broker);
    }
}
