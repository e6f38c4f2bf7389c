package dev.tidewater.sim.cluster;

import dev.tidewater.core.adoption.SinkCopiers;
import dev.tidewater.core.adoption.StagedReaders;
import dev.tidewater.core.calls.Callers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.model.CallSite;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Machine;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Drives a process's [StagedReaders] for one adopted topic or one call, and replaces them when they fail.
///
/// @param opener is given the thread, and the last failure
public record StagedThread(
        Machine machine,
        String duty,
        BiFunction<Actor, @Nullable String, StagedReaders> opener,
        Supplier<Set<Partition>> wanted) {
    public static StagedThread copying(
            Brokers brokers, Machine machine, AdoptedSink sink, Supplier<Set<Partition>> wanted) {
        return new StagedThread(
                machine,
                "copies to " + sink.topic(),
                (actor, lastFailure) -> new SinkCopiers(brokers.connect(actor), sink, machine, lastFailure),
                wanted);
    }

    static StagedThread calling(World world, Machine machine, CallSite site, Supplier<Map<Partition, Graph>> wanted) {
        return new StagedThread(
                machine,
                "calls " + site.name(),
                (actor, _) -> new Callers(
                        world.brokers().connect(actor),
                        site,
                        partition -> wanted.get().get(partition),
                        new SimAttempts(actor, world.dice().split()),
                        machine),
                () -> wanted.get().keySet());
    }

    /// It runs until its machine is killed.
    public void start() {
        start(null);
    }

    private void start(@Nullable String lastFailure) {
        Actor actor = machine.newActor();
        StagedReaders readers = opener.apply(actor, lastFailure);
        actor.start(() -> {
            boolean worked = readers.doWork(wanted.get());
            if (readers.failure() != null) {
                machine.scheduler().note(() -> "%s %s afresh: %s".formatted(machine, duty, readers.failure()));
                readers.close();
                actor.stop();
                start(readers.failure());
            }
            return worked ? 0 : StagedReaders.IDLE_NS;
        });
    }
}
