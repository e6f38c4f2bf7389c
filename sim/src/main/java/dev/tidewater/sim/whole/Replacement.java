package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.model.TopicNames;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.table.TableCut;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.log.SimFacts;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Violation;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Stops the job at a final savepoint, and restores that with other sizes and code. The production [Handover] decides
/// what the new job takes over, and a refusal fails the run.
record Replacement(Deployment job, Dice dice, Erasures erasures) {
    /// By then any input that hangs has been skipped.
    private static final long CALM_NS = 50 * SECOND;

    /// Returns the savepoint's time.
    long replaceBy(WholeJob code) {
        try {
            Savepoint savepoint = Savepoint.open(job.cluster().archive().at(save()));
            job.pass(dice.scale(1, 8_000) * MS);
            job.stop();
            job.pass(dice.scale(1, 5_000) * MS);
            job.replaceBy(restore(savepoint, code.graph()));
            return savepoint.job().timeMs();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// One that fails, as for a parked bin, is asked for again.
    private String save() {
        long calmNs = job.world().scheduler().nowNs() + dice.between(0, 10) * SECOND;
        job.await("a final savepoint is whole", () -> {
            if (lastRun()
                    .filter(run -> run.state() != SavepointRun.State.FAILED)
                    .isEmpty()) {
                lastRun()
                        .map(SavepointRun::reason)
                        .filter(_ -> job.world().scheduler().nowNs() > calmNs + CALM_NS)
                        .ifPresent(reason -> {
                            throw new Violation(
                                    Replacement.class, "without faults, a final savepoint has failed: " + reason);
                        });
                String url = "final-" + job.world().scheduler().nowNs();
                job.command("savepoint", leader -> leader.savepoints().take(url, true, 0));
            }
            if (job.world().scheduler().nowNs() < calmNs && dice.chance(0.2)) {
                job.suffer();
            }
            return lastRun()
                    .filter(run -> run.state() == SavepointRun.State.WHOLE)
                    .isPresent();
        });
        return lastRun().orElseThrow().url();
    }

    private Optional<SavepointRun> lastRun() {
        return job.view(leader -> leader.savepoints().view().runs()).orElse(List.of()).reversed().stream()
                .filter(run -> run.url().startsWith("final-"))
                .findFirst();
    }

    private World restore(Savepoint savepoint, Graph graph) {
        World world = job.world();
        Layout old = job.cluster().recorded();
        Set<String> shared = Stream.concat(old.topics().stream().map(Topic::name), old.existingTopics().stream())
                .collect(Collectors.toSet());
        Succession succession = savepoint.succession(old.spec(), shared);
        Handover handover = new Handover(
                new SimFacts(world.brokers()),
                succession,
                old,
                savepoint.manifest().landmarks(),
                Allowances.NONE);
        Map<String, List<Long>> declared = old.spec().startOffsets().keySet().stream()
                .collect(Collectors.toMap(topic -> topic, handover.kafka()::startOffsets));
        // The keys of a compacted sink can never move.
        Sizes first = old.spec().firstSizes();
        int lanes = first.lanes() * dice.between(1, 2);
        int exchangeLanes = first.exchangeLanes() * dice.oneOf(1, 1, 2);
        JobSpec sized = new JobSpec(
                        lanes,
                        lanes * dice.between(1, 4),
                        exchangeLanes,
                        exchangeLanes * dice.between(1, 3),
                        "secret" + dice.anyLong(),
                        handover.bridgeStarts(declared, List.of()))
                .withStrands(old.spec().strands());
        Restoration start = new Restoration(
                "",
                savepoint.id(),
                savepoint.job().timeMs(),
                Restoration.FirstState.NONE,
                TopicNames.freeIncarnation(graph.name(), job.lastIncarnation(), shared),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        Layout layout = handover.layoutOf(graph, sized, start);
        handover.check(layout, true);
        copyTables(
                world.brokers().partition(old.tableLog()),
                world.brokers().partition(layout.tableLog()),
                start.timeMs());
        World next = world.restored(layout, savepoint, succession);
        List<Integer> rows = world.brokers().partition(layout.tableLog()).records().stream()
                .map(record -> Arrays.hashCode(record.payload().value()))
                .toList();
        next.logbook().putBack(List.of(handover.startOf(layout, rows)));
        Restoration.FirstState state =
                requireNonNull(next.layout().spec().restoration()).state();
        Layout completed = new Layout(graph, sized.restoredBy(handover.completed(layout, state, null)));
        return new World(
                erasures.handTo(completed),
                next.setup(),
                next.scheduler(),
                next.dice(),
                next.network(),
                next.brokers(),
                next.store(),
                next.logbook());
    }

    private void copyTables(SimPartition from, SimPartition to, long timeMs) {
        TableCut cut = new TableCut(timeMs, job.logbook().setBacks());
        for (Stored record : from.records()) {
            if (!cut.needsMoreAfter(record.offset(), Slice.of(record.payload().value()))) {
                break;
            }
        }
        if (!cut.isSettled()) {
            throw new Violation(Replacement.class, "the shared tables are not settled up to a whole savepoint");
        }
        cut.whole().recordsAt(to.end()).forEach(value -> to.produce(new Stored.Payload(null, value, Map.of())));
    }
}
