package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.CopiesAreExact;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/// The topic that [WholeJob] may adopt. It has its own number of partitions, and another writer.
final class AdoptedTopic {
    static final String NAME = "adopted";
    static final String STAGED = "whole.staged.adopted";
    private static final String COPY_LOG = "whole.copied.adopted";

    private final CopiesAreExact copies;

    AdoptedTopic(World world, int partitions) {
        AdoptedSink sink = world.layout().adoptedSinks().getFirst();
        for (Partition name : sink.targets(partitions)) {
            SimPartition partition = world.brokers().partition(name);
            partition.setProducersClock(LongUnaryOperator.identity());
            world.scheduler().every(700 * MS, () -> partition.produce(new Stored.Payload(null, null, Map.of())));
        }
        copies = new CopiesAreExact(world.brokers(), sink);
    }

    /// Whether copiers mend a topic's losses by themselves, so that there is nothing to accept.
    static boolean mendsItself(String topic) {
        return topic.equals(NAME) || topic.equals(COPY_LOG);
    }

    /// The staged sink has to stand as that of the stirred orders does, and to be copied exactly.
    Optional<String> difference(Deployment job, StandingOutputIsRight rule, RightOutput right) {
        return rule.differenceIn(STAGED, right.in(WholeJob.STIRRED))
                .or(() -> copies.difference(job.hasLostIn(topic -> topic.equals(STAGED) || mendsItself(topic))));
    }
}
