package dev.tidewater.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Machine;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Drives a [Coordinator].
public final class CoordinatorNode implements Node {
    private record Running(Actor actor, Coordinator coordinator) {}

    private final Cluster cluster;
    private final Machine machine;
    private @Nullable Running process;
    private long realNs;

    CoordinatorNode(Cluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
    }

    @Override
    public Machine machine() {
        return machine;
    }

    @Override
    public boolean isRunning() {
        return process != null;
    }

    @Override
    public void start() {
        if (isRunning()) {
            return;
        }
        World world = cluster.world();
        Actor actor = machine.newActor();
        Coordinator coordinator = new Coordinator(
                machine.name(),
                world.layout(),
                world.setup().coordinator(),
                world.brokers().connect(actor),
                (writer, message) -> cluster.send(this, writer, message),
                machine);
        process = new Running(actor, coordinator);
        actor.start(() -> dutyCycle(coordinator));
    }

    private long dutyCycle(Coordinator coordinator) {
        long startNs = System.nanoTime();
        long sleepNs = coordinator.doWork() ? 0 : coordinator.idleNs();
        realNs += System.nanoTime() - startNs;
        if (coordinator.failure() == null) {
            return sleepNs;
        }
        machine.scheduler().note(() -> machine + " fails: " + coordinator.failure());
        coordinator.close();
        kill();
        start();
        return 0;
    }

    @Override
    public void kill() {
        machine.kill();
        process = null;
    }

    boolean leads() {
        return isRunning() && coordinator().isLeader();
    }

    Coordinator coordinator() {
        return requireNonNull(process).coordinator();
    }

    /// Runs something on the coordinator's thread, unless the process dies first.
    public void run(Consumer<Coordinator> action) {
        Running target = process;
        if (target != null) {
            target.actor().post(() -> {
                long startNs = System.nanoTime();
                action.accept(target.coordinator());
                realNs += System.nanoTime() - startNs;
            });
        }
    }

    /// The real time spent in the coordinator's code. It has no effect on the run.
    public long realNs() {
        return realNs;
    }
}
