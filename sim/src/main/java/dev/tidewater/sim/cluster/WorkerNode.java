package dev.tidewater.sim.cluster;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.sim.state.Drive;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A worker process: a few writers over one disk.
public final class WorkerNode implements Node {
    private final Cluster cluster;
    private final Machine machine;
    private final Drive drive;
    private final List<WriterThread> threads = new ArrayList<>();
    private Layout layout;
    private @Nullable String rack;
    private boolean leaving;
    private boolean isRestarting;

    WorkerNode(Cluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        this.layout = cluster.recorded();
        this.drive = cluster.world().store().newDrive(machine);
    }

    @Override
    public Machine machine() {
        return machine;
    }

    /// Two racks of unequal size, so that standbys have to be moved as workers come and go.
    Site site() {
        return new Site(rack != null ? rack : "rack " + cluster.workers().indexOf(this) % 3 / 2, machine.name());
    }

    /// Starts it again in a rack, which is unknown if its name is empty.
    public void restartIn(String newRack) {
        kill();
        rack = newRack;
        start();
    }

    /// Starts it again in a rack of its own, and with a core to spare for its standbys.
    public void restartRoomy() {
        restartIn(machine.name());
        threads.forEach(WriterThread::giveSpareCore);
    }

    Layout layout() {
        return layout;
    }

    void readRecord() {
        layout = cluster.recorded();
    }

    public Drive drive() {
        return drive;
    }

    public List<WriterThread> threads() {
        return List.copyOf(threads);
    }

    @Override
    public boolean isRunning() {
        return !threads.isEmpty();
    }

    @Override
    public void start() {
        if (!isRunning()) {
            readRecord();
            World world = cluster.world();
            layout.adoptedSinks()
                    .forEach(sink -> StagedThread.copying(
                                    world.brokers(),
                                    machine,
                                    sink,
                                    () -> stagedPartitions().keySet())
                            .start());
            layout.callSites()
                    .forEach(site -> StagedThread.calling(world, machine, site, this::stagedPartitions)
                            .start());
        }
        while (threads.size() < cluster.world().setup().threads()) {
            threads.add(new WriterThread(cluster, this, threads.size(), true));
        }
    }

    private Map<Partition, Graph> stagedPartitions() {
        Map<Partition, Graph> all = new HashMap<>();
        threads.forEach(thread -> all.putAll(thread.stagedPartitions));
        return all;
    }

    @Override
    public void kill() {
        threads.forEach(cluster::disconnect);
        machine.kill();
        drive.abandon();
        threads.clear();
        isRestarting = false;
        leaving = false;
    }

    /// Like SIGTERM: the process exits once it holds no bins.
    public void leave() {
        leaving = isRunning();
        threads.forEach(WriterThread::leave);
    }

    /// Like SIGTERM with nobody to take its bins: the process exits once it has recorded where its output ends.
    public void cease() {
        leave();
        threads.forEach(WriterThread::cease);
    }

    public boolean isLeaving() {
        return leaving;
    }

    /// Records the first of its calls that hangs, and starts afresh once that is acknowledged or has taken too long.
    void restartAfter(Partition ledger, LedgerRecord.Hung record) {
        if (isRestarting) {
            return;
        }
        isRestarting = true;
        Actor actor = machine.newActor();
        Appender appender = cluster.world().brokers().connect(actor).appender(ledger);
        LedgerCodec.append(appender, record);
        long deadlineMs = machine.nowMs() + 5_000;
        actor.start(() -> {
            if (appender.acknowledged() > 0 || machine.nowMs() >= deadlineMs) {
                kill();
                start();
            }
            return 10_000_000;
        });
    }

    void replace(int index) {
        threads.set(index, new WriterThread(cluster, this, index, false));
        if (leaving) {
            leave();
        }
    }

    void exitIfLeft() {
        if (leaving && threads.stream().allMatch(WriterThread::hasLeft)) {
            machine.scheduler().note(() -> machine + " has left");
            kill();
        }
    }
}
