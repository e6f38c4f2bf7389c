package dev.tidewater.sim;

import static dev.tidewater.sim.invariant.Standing.Verdict.ABANDONED;
import static dev.tidewater.sim.invariant.Standing.Verdict.STANDS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/// A lane whose marks would not fit in a summary loses input.
@Tag("slow")
class LargeLaneCountsTest {
    private record Fanning(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var events = flow.source("in", Codecs.strings(), Codecs.strings());
            for (int sink = 0; sink < 128; sink++) {
                events.sink("out" + sink, Codecs.strings());
            }
        }
    }

    private final Layout layout = new Layout(
            Flow.graphOf(new Fanning("job"), Map.of()), new JobSpec(1, 2048, 1, 1, "secret", Map.of(), Formats.NEWEST));
    private final World world = World.of(layout, withFrequentSummaries(), new Scheduler(null), new Dice(1));
    private final Cluster cluster = new Cluster(world);
    private final SimPartition source = world.brokers().partition(new Partition("in", 0));
    private final SimPartition sink = world.brokers().partition(new Partition("out7", 0));

    @AfterEach
    void stop() {
        cluster.nodes().forEach(Node::kill);
    }

    @Test
    void itsCountsTellWhichOutputStands() {
        assertThat(Marks.fit(layout.stage(0))).isFalse();
        pass(20);
        send("a");
        loseAnInput();
        assertThat(verdicts()).containsExactly(STANDS, ABANDONED);

        restartLeaderAtASummary();
        assertThat(verdicts()).as("by a leader that began at a summary").containsExactly(STANDS, ABANDONED);

        restart(cluster.nodes());
        send("b");
        assertThat(verdicts()).containsExactly(STANDS, ABANDONED, STANDS);

        loseAnInput();
        assertThat(verdicts()).containsExactly(STANDS, ABANDONED, STANDS, ABANDONED);

        pass(620);
        for (int term = 0; term < 10; term++) { // Their records bring a summary that is later than the last input.
            restartLeaderAtASummary();
        }
        assertThat(verdicts()).as("once the lane is idle").containsExactly(STANDS, ABANDONED, STANDS, ABANDONED);
        assertThat(requireNonNull(cluster.leader()).outputCounts()).allMatch(count -> count.reachedMs() > 0);
    }

    @Test
    void anElectionDoesNotLowerALargeLanesCounts() {
        pass(20);
        send("a");
        loseAnInput();
        var leaders = cluster.leaders();
        leaders.forEach(Node::kill);
        leaders.forEach(Node::start);

        Scene.await(world.scheduler(), () -> !counts().isEmpty());

        assertThat(counts().stream().mapToLong(OutputCount::count).sum())
                .as("the first counts that the new leader gives")
                .isEqualTo(128);
    }

    private List<OutputCount> counts() {
        var leader = cluster.leader();
        try {
            return leader == null ? List.of() : leader.outputCounts();
        } catch (RefusedException _) {
            return List.of();
        }
    }

    private static Setup withFrequentSummaries() {
        Setup usual = Setup.standard(1, 1).withStandbys(0);
        return new Setup(
                usual.workers(),
                usual.threads(),
                1,
                usual.worker(),
                usual.coordinator().withSummaryInterval(8),
                usual.state(),
                usual.delayUs(),
                usual.batchRecords());
    }

    private void loseAnInput() {
        long end = source.end();
        send("lost");
        world.brokers().goBack(source, end);
        pass(10);
        var accepted = requireNonNull(cluster.leader()).acceptLosses(Recovery.GO_BACK);
        pass(40);
        assertThat(accepted).isCompleted();
    }

    private void restartLeaderAtASummary() {
        Map<Partition, Long> needed = requireNonNull(cluster.leader()).needs().ledgersFrom();
        assertThat(needed.get(layout.ledger(layout.lanes().getFirst()))).isPositive();
        needed.forEach((ledger, offset) -> world.brokers().partition(ledger).trim(offset));
        restart(cluster.leaders());
    }

    private void restart(List<? extends Node> nodes) {
        nodes.forEach(Node::kill);
        nodes.forEach(Node::start);
        pass(30);
    }

    private List<Standing.Verdict> verdicts() {
        Standing standing = new Standing(requireNonNull(cluster.leader()).outputCounts(), world.brokers());
        return sink.records().stream()
                .map(record -> standing.of(sink.name(), record.offset()))
                .toList();
    }

    private void send(String value) {
        source.produce(new Stored.Payload("key".getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
        pass(10);
    }

    private void pass(int seconds) {
        world.scheduler().runFor(seconds * SECOND);
    }
}
