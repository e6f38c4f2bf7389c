package dev.tidewater.sim.cluster;

import dev.tidewater.core.adoption.SinkCopiers;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Machine;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Drives a process's [SinkCopiers] for one adopted topic, and replaces them when they fail.
public record CopierThread(Brokers brokers, Machine machine, AdoptedSink sink, Supplier<Set<Partition>> wanted) {
    /// It runs until its machine is killed.
    public void start() {
        start(null);
    }

    private void start(@Nullable String lastFailure) {
        Actor actor = machine.newActor();
        SinkCopiers copiers = new SinkCopiers(brokers.connect(actor), sink, machine, lastFailure);
        actor.start(() -> {
            boolean worked = copiers.doWork(wanted.get());
            if (copiers.failure() != null) {
                machine.scheduler()
                        .note(() -> "%s copies to %s afresh: %s".formatted(machine, sink.topic(), copiers.failure()));
                copiers.close();
                actor.stop();
                start(copiers.failure());
            }
            return worked ? 0 : SinkCopiers.IDLE_NS;
        });
    }
}
