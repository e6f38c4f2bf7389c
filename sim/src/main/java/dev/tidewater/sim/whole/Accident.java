package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.state.SimLogbook;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Violation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Takes some partitions, or all, back to where they ended when this was made, and has the operator accept that.
final class Accident {
    /// A loss of newer records may go unnoticed, if every process that saw them dies.
    private static final long STORED_WITHIN_NS = 5 * SECOND;

    private final Deployment job;
    private final Dice dice;
    private final Map<Partition, Long> backup;

    Accident(Deployment job, Dice dice) {
        this.job = job;
        this.dice = dice;
        this.backup = job.world().brokers().partitions().stream()
                .collect(Collectors.toMap(SimPartition::name, SimPartition::end));
        job.note("the logs are backed up");
    }

    void happen() {
        happen(() -> {}, _ -> true);
    }

    /// @param first what the job is doing when the logs go back
    void happen(Runnable first, Predicate<String> topics) {
        job.awaitRunning();
        job.await("there is something to lose", () -> !grown(topics).isEmpty());
        List<SimPartition> victims = someOf(grown(topics));
        job.pass(STORED_WITHIN_NS);
        first.run();
        int before = job.logbook().acceptances();
        job.note(victims + " go back");
        victims.forEach(victim -> job.goBack(victim, endOf(victim)));
        job.world().brokers().partitions().stream()
                .filter(each -> mendsItself(each.name().topic())
                        && topics.test(each.name().topic()))
                .filter(each -> each.end() > endOf(each) && dice.chance(0.2))
                .forEach(each -> job.goBack(each, endOf(each)));
        if (dice.chance(0.5)) {
            job.suffer();
        }
        job.pass(dice.scale(1, 12) * SECOND);
        long calmNs = job.world().scheduler().nowNs() + dice.oneOf(0, 5) * SECOND;
        job.await("the loss is accepted", () -> {
            if (job.lastNote().contains("no restore point")) {
                throw new Violation(Accident.class, job.toString());
            }
            liftFinalStop();
            job.command("accept-loss", leader -> leader.acceptLosses(Recovery.GO_BACK));
            if (job.world().scheduler().nowNs() < calmNs) {
                job.suffer();
            }
            // A takeover may have left the loss behind.
            return (job.logbook().acceptances() > before || victims.stream().noneMatch(isUsed()))
                    && job.logbook().open().isEmpty();
        });
    }

    /// Does what `accept-loss` asks for in a job that has stopped at a savepoint which nobody will restore.
    private void liftFinalStop() {
        Logbook.Stopped stop = job.logbook().stopped();
        if (stop != null && stop.resize() == null) {
            SimLogbook logbook = job.world().logbook();
            job.cluster().coordinators().forEach(Node::kill);
            logbook.putBack(logbook.entries().stream()
                    .filter(entry -> !entry.equals(stop))
                    .toList());
            job.cluster().coordinators().forEach(Node::start);
            job.note("the final stop is lifted");
        }
    }

    private List<SimPartition> someOf(List<SimPartition> grown) {
        List<SimPartition> inputs = grown.stream()
                .filter(each -> List.of(WholeJob.ORDERS, WholeJob.PARCELS, WholeJob.ACCOUNTS)
                        .contains(each.name().topic()))
                .toList();
        return dice.chance(0.25)
                ? grown
                : Stream.generate(() -> dice.pick(inputs.isEmpty() || dice.chance(0.6) ? grown : inputs))
                        .limit(dice.between(1, 3))
                        .distinct()
                        .toList();
    }

    private List<SimPartition> grown(Predicate<String> topics) {
        return job.world().brokers().partitions().stream()
                .filter(each -> topics.test(each.name().topic()))
                .filter(isUsed())
                .filter(each -> !each.recordsFrom(endOf(each)).isEmpty())
                .toList();
    }

    /// The shared table's topic is left out, since results stand that rest on what it loses.
    private Predicate<SimPartition> isUsed() {
        Layout layout = job.cluster().recorded();
        Set<String> topics = Stream.concat(
                        layout.topics().stream().map(Topic::name), Stream.of(WholeJob.PARCELS, WholeJob.ACCOUNTS))
                .filter(topic -> !topic.equals(layout.pulse().topic()) && !mendsItself(topic))
                .collect(Collectors.toSet());
        return each -> topics.contains(each.name().topic());
    }

    /// Such a topic's losses need no acceptance.
    private static boolean mendsItself(String topic) {
        return AdoptedTopic.mendsItself(topic) || topic.equals(SimService.PROGRESS);
    }

    private long endOf(SimPartition partition) {
        return backup.getOrDefault(partition.name(), 0L);
    }
}
