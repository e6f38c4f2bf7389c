package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.Ends;
import dev.tidewater.kafka.replicas.ReplicaMap;
import dev.tidewater.kafka.replicas.Replicas;
import dev.tidewater.kafka.replicas.SlowBrokers;
import dev.tidewater.kafka.replicas.Verdict;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LeaderMoverTest extends OnSharedBrokers {
    static final class Memory implements LeaderMover.Homes {
        private Map<Partition, List<Integer>> homes = Map.of();

        @Override
        public Map<Partition, List<Integer>> read() {
            return homes;
        }

        @Override
        public void write(Map<Partition, List<Integer>> next) {
            homes = next;
        }
    }

    private final Memory memory = new Memory();

    @Test
    void oneCoordinatorTakesALeadershipAwayAndAnotherGivesItBack() {
        Partition partition = rig.partition();
        KafkaLog log = rig.open();
        rig.write(log, partition, "before");
        Replicas home = followUntil(partition, Verdict.NONE, _ -> true);
        int slow = home.preferred();

        Replicas away = followUntil(
                partition,
                new Verdict(Set.of(slow), Set.of(), Set.of()),
                now -> now.leader() != slow && now.preferred() != slow);
        assertThat(away.order()).containsExactlyInAnyOrderElementsOf(home.order());
        rig.write(log, partition, "meanwhile");

        Replicas back = followUntil(
                partition,
                new Verdict(Set.of(), Set.of(), Set.of(slow)),
                now -> now.leader() == slow && memory.read().isEmpty());
        assertThat(back.order()).isEqualTo(home.order());
        rig.write(log, partition, "after");
        assertThat(rig.readAll(log, partition, 0)).containsExactly("before", "meanwhile", "after");
    }

    @Test
    void everyReplicaTellsTheProbeItsEnd() {
        Partition partition = rig.partition();
        rig.write(rig.open(), partition, "one", "two");
        Set<Integer> told = new HashSet<>();
        try (ReplicaProbe probe = new ReplicaProbe(brokers.config, List.of(partition.topic()))) {
            rig.await(() -> {
                probe.round(probe.map(Set.of()), SlowBrokers.ROUND).answers().stream()
                        .filter(ends -> ends.offsets().equals(Map.of(partition, 2L)))
                        .map(Ends::broker)
                        .forEach(told::add);
                return told.size() == 3;
            });
        }
        assertThat(told).containsExactlyInAnyOrder(0, 1, 2);
    }

    private Replicas followUntil(Partition partition, Verdict verdict, Predicate<Replicas> isDone) {
        // Through one broker, so that no call sees an earlier state than the last.
        try (Reassigner kafka = new Reassigner(brokers.config, List.of(partition.topic()), broker -> broker == 0)) {
            return AdminCalls.retrying(Rig.TIMEOUT, () -> {
                new LeaderMover(kafka, memory).follow(verdict);
                ReplicaMap map = kafka.map();
                if (map.partitions().values().stream().noneMatch(isDone)) {
                    throw new TimeoutException("still " + map);
                }
                return requireNonNull(map.partitions().get(partition));
            });
        }
    }
}
