package dev.tidewater.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.frontier.Aggregator;
import dev.tidewater.core.coordinator.frontier.ExchangeBoard;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.resize.ResizeBoard;
import dev.tidewater.core.table.Sequencer;
import dev.tidewater.core.table.TableBoard;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Machine;
import dev.tidewater.sim.world.Scheduler;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Drives a [Coordinator] and its [Aggregator].
public final class CoordinatorNode implements Node {
    private record Running(Actor actor, Coordinator coordinator, Aggregator aggregator, ResizeBoard board) {}

    /// Each thread of a real process may have a monotonic clock with an origin of its own.
    private record FreshClock(Clock machine, long originNs) implements Clock {
        @Override
        public long nowNs() {
            return machine.nowNs() - originNs;
        }

        @Override
        public long wallMs() {
            return machine.wallMs();
        }
    }

    private static final long SEQUENCERS_LEAD_NS = 60 * Scheduler.SECOND;
    /// Long enough for a coordinator to lead with a wiring that has gone back.
    private static final long STORES_ANSWER_NS = 8 * Scheduler.SECOND;

    private final Cluster cluster;
    private final Machine machine;
    private @Nullable Running process;
    private Layout layout;
    private long realNs;

    CoordinatorNode(Cluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        this.layout = cluster.recorded();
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
        layout = cluster.recorded();
        Actor actor = machine.newActor();
        Log log = world.brokers().connect(actor);
        ExchangeBoard board = new ExchangeBoard();
        Aggregator aggregator = new Aggregator(layout, board, log, machine);
        Coordinator coordinator = new Coordinator(
                machine.name(),
                layout,
                world.setup().coordinator(),
                log,
                (writer, message) -> cluster.send(this, writer, message),
                board,
                world.logbook().connect(actor),
                machine,
                task -> actor.postAfter(world.dice().scale(Scheduler.MS, 100 * Scheduler.MS), task));
        if (!world.layout().tableLogs().isEmpty()) {
            startSequencer(board.tables);
        }
        process = new Running(actor, coordinator, aggregator, board.resize);
        actor.start(() -> dutyCycle(coordinator, aggregator));
        if (cluster.stored().revision() > layout.revision()) {
            actor.postAfter(STORES_ANSWER_NS, this::restoreExtension);
        }
    }

    private void restoreExtension() {
        cluster.extend(cluster.stored());
        kill();
        start();
    }

    private void startSequencer(TableBoard board) {
        World world = cluster.world();
        Actor actor = machine.newActor();
        Sequencer sequencer = new Sequencer(
                world.layout(),
                board,
                world.brokers().connect(actor),
                new FreshClock(machine, machine.nowNs() - SEQUENCERS_LEAD_NS),
                world.setup().coordinator().summaryInterval());
        actor.start(() -> {
            if (sequencer.failure() != null) {
                actor.stop();
                startSequencer(board);
                return 0;
            }
            return sequencer.doWork() ? 0 : sequencer.idleNs();
        });
    }

    private long dutyCycle(Coordinator coordinator, Aggregator aggregator) {
        long startNs = System.nanoTime();
        boolean worked = aggregator.doWork();
        worked |= coordinator.doWork();
        long sleepNs = worked ? 0 : Math.min(coordinator.idleNs(), aggregator.idleNs());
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

    Layout layout() {
        return layout;
    }

    boolean leads() {
        return isRunning() && coordinator().isLeader();
    }

    ResizeBoard board() {
        return requireNonNull(process).board();
    }

    Coordinator coordinator() {
        return requireNonNull(process).coordinator();
    }

    void deliver(WorkerMessage message) {
        run(coordinator -> {
            if (message instanceof WorkerMessage.Frontiers report) {
                requireNonNull(process).aggregator().onReport(report);
            } else {
                coordinator.onMessage(message);
            }
        });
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
