package dev.tidewater.sim.cluster;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.Worker;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.sim.log.SimLog;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// Drives one [Worker] until it retires, and is its link to the coordinators.
public final class WriterThread implements Link {
    private static final long CEASED_POLL_NS = 5_000_000;
    private static final long ECHO_NS = 300_000_000;

    final Layout layout;

    private final Cluster cluster;
    private final WorkerNode node;
    private final Writer writer;
    private final Actor actor;
    private final StateBackend backend;
    private final SlowVersions versions;
    private final Worker worker;
    private final Queue<CoordinatorMessage> inbox = new ArrayDeque<>();
    private @Nullable CoordinatorNode leader;
    private WorkerMessage.@Nullable Heartbeat heartbeat;
    Map<Partition, Graph> stagedPartitions = Map.of();
    private long term;
    private boolean leaving;
    private boolean ceasing;
    private boolean ceased;
    private boolean hangs;

    WriterThread(Cluster cluster, WorkerNode node, int index, boolean isFirst) {
        this.cluster = cluster;
        this.node = node;
        this.layout = node.layout();
        World world = cluster.world();
        actor = node.machine().newActor();
        SimLog log = world.brokers().connect(actor);
        writer = new Writer(log.producerId(), node.machine().name(), index);
        backend = node.drive().open(writer.id(), actor);
        versions = new SlowVersions(world, writer.id());
        worker = new Worker(
                writer,
                node.site(),
                isFirst,
                layout,
                versions,
                world.setup().worker(),
                log,
                backend,
                this,
                node.machine());
        worker.setExporter(cluster.archive().exporterOf(actor));
        worker.onStagedPartitions(own -> stagedPartitions = own);
        cluster.register(writer.id(), this);
        world.scheduler().note(() -> writer + " starts");
        actor.start(this::dutyCycle);
    }

    /// See [SlowVersions#releaseAll].
    public List<Integer> releaseVersions() {
        return versions.releaseAll();
    }

    private long dutyCycle() {
        if (hangs) {
            return CEASED_POLL_NS;
        }
        Guard.ofThisThread().onHang(hang -> hangs = worker.report(hang, node::restartAfter));
        if (ceasing) {
            ceased = worker.cease();
            node.exitIfLeft();
            return CEASED_POLL_NS;
        }
        boolean worked = worker.doWork();
        echoWhileBusy();
        if (worker.retired() == null) {
            long sleepNs = worked ? 0 : worker.idleNs();
            node.exitIfLeft();
            return sleepNs;
        }
        cluster.world().scheduler().note(() -> writer + " retires: " + worker.retired());
        cluster.disconnect(this);
        worker.close();
        node.drive().close(backend);
        actor.stop();
        if (worker.isOutgrown()) {
            node.readRecord();
        }
        node.replace(writer.thread());
        return 0;
    }

    /// A worker's link repeats its last heartbeat while the thread is in job code.
    private void echoWhileBusy() {
        Scheduler scheduler = cluster.world().scheduler();
        WorkerMessage last = heartbeat;
        for (long afterNs = 0; last != null && afterNs < scheduler.spentNs() - ECHO_NS / 2; ) {
            afterNs += ECHO_NS / 2;
            scheduler.after(afterNs, () -> {
                if (!actor.isStopped() && !node.machine().isPaused()) {
                    sendToAll(last);
                }
            });
        }
    }

    void giveSpareCore() {
        worker.setCoreToSpare(true);
    }

    /// See [Worker#binVisits].
    public long binVisits() {
        return worker.binVisits();
    }

    public WorkerNode node() {
        return node;
    }

    public boolean holdsBins() {
        return worker.holdsBins();
    }

    public boolean isLevelWithSources() {
        return worker.isLevelWithSources();
    }

    public Writer writer() {
        return writer;
    }

    public StateBackend backend() {
        return backend;
    }

    Actor actor() {
        return actor;
    }

    void leave() {
        actor.post(() -> {
            worker.leave();
            leaving = true;
        });
    }

    boolean hasLeft() {
        return ceased || (leaving && !worker.holdsBins());
    }

    void cease() {
        actor.post(() -> ceasing = true);
    }

    void receive(CoordinatorNode from, CoordinatorMessage message) {
        actor.post(() -> {
            if (message instanceof CoordinatorMessage.Directions directions && directions.term() >= term) {
                term = directions.term();
                leader = from;
            }
            inbox.add(message);
        });
    }

    @Override
    public void sendToAll(WorkerMessage message) {
        heartbeat = message instanceof WorkerMessage.Heartbeat latest ? latest : heartbeat;
        cluster.coordinators().forEach(coordinator -> cluster.send(this, coordinator, message));
    }

    @Override
    public void sendToLeader(WorkerMessage message) {
        if (leader != null) {
            cluster.send(this, leader, message);
        }
    }

    /// Only the end of a process closes a link at once.
    @Override
    public List<String> unreached() {
        return cluster.coordinators().stream()
                .filter(coordinator -> !coordinator.isRunning())
                .map(coordinator -> coordinator.machine().name())
                .toList();
    }

    @Override
    public @Nullable CoordinatorMessage poll() {
        return inbox.poll();
    }

    @Override
    public int coordinatorsFormat() {
        return cluster.coordinatorsFormat();
    }
}
