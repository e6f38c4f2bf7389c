package dev.tidewater.sim.cluster;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.resizing.Bequest;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.Successor;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.sim.world.Violation;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Does for one resize what a real node's threads do. The successor has machines of its own, so that faults can strike
/// the two layouts apart. Only the coordinators with the same number count as one process.
public final class Resizer {
    private final Cluster former;
    private final World world;
    private final Consumer<Cluster> onStart;
    private @Nullable Cluster successor;
    private int lastIncarnation;
    private boolean isRecorded;
    private boolean isUndone;

    /// @param onStart is given each successor, since a resize that fails may be asked for again
    public Resizer(Cluster former, Consumer<Cluster> onStart) {
        this.former = former;
        this.world = former.world();
        this.onStart = onStart;
        world.scheduler().every(50 * Scheduler.MS, this::look);
    }

    /// The successor, once the job's record names it as the job.
    public Optional<Cluster> result() {
        return Optional.ofNullable(successor).filter(_ -> isRecorded && !isUndone);
    }

    public Cluster former() {
        return former;
    }

    /// Whether it has had its takeover, and so does nothing for a further resize.
    public boolean isSpent() {
        return isRecorded;
    }

    /// Some of the successor's processes run on for long. Those of the former layout start afresh.
    private void undo(Cluster job) {
        isUndone = true;
        job.nodes().forEach(node -> world.scheduler().after(world.dice().scale(1, 20_000) * Scheduler.MS, node::kill));
        former.nodes().forEach(Node::kill);
        if (!world.logbook().isUndone(world.layout().spec().incarnation())) {
            former.nodes().forEach(Node::start);
        }
    }

    private void look() {
        if (isRecorded && !isUndone && world.logbook().isUndone(lastIncarnation)) {
            undo(requireNonNull(successor));
        }
        for (int index = 0; index < former.coordinators().size() && !isRecorded; index++) {
            CoordinatorNode node = former.coordinators().get(index);
            if (node.leads()) {
                node.run(leader -> {
                    if (leader.isLeader() && !isRecorded) {
                        nextStep(leader).ifPresent(run -> act(node, leader, run));
                    }
                });
            } else if (successor != null) {
                successor.coordinators().get(index).kill();
            }
        }
    }

    private Optional<ResizeRun> nextStep(Coordinator leader) {
        Optional<ResizeRun> recorded = leader.resizes().recorded();
        Optional<ResizeRun> stored = storedTakeover();
        if (stored.isPresent() && recorded.isPresent() && !stored.equals(recorded)) {
            throw new Violation(Resizer.class, "the leader asks for " + recorded.get() + " after " + stored.get());
        }
        return stored.or(() -> recorded);
    }

    /// The cluster's ledger may have lost it.
    private Optional<ResizeRun> storedTakeover() {
        return Optional.ofNullable(new Logbook(world.logbook().entries()).stopped())
                .map(Logbook.Stopped::resize);
    }

    private void act(CoordinatorNode node, Coordinator leader, ResizeRun run) {
        if (run.incarnation() < lastIncarnation) {
            return;
        }
        if (successor != null && (run.state() == ResizeRun.State.FAILED || run.incarnation() > lastIncarnation)) {
            successor.nodes().forEach(Node::kill);
            successor = null;
        }
        if (run.state() == ResizeRun.State.DIVIDING) {
            if (run.incarnation() > lastIncarnation) {
                try {
                    divide(run, leader.resizes().bequest());
                } catch (RefusedException _) {
                    return; // A real coordinator asks again too, until the leader has read every ledger.
                }
            }
            leader.resizes().onDivided(run, null);
        } else if (successor != null && run.takeover() != null) {
            CoordinatorNode twin =
                    successor.coordinators().get(former.coordinators().indexOf(node));
            if (twin.isRunning()) {
                twin.board().takeOver(run.takeover());
            }
            if (world.dice().chance(0.1)) {
                record(successor, run.takeover());
            }
        } else if (successor != null) {
            CoordinatorNode twin =
                    successor.coordinators().get(former.coordinators().indexOf(node));
            twin.start();
            node.board().setSuccessor(twin.board());
        }
    }

    private void divide(ResizeRun run, Bequest bequest) {
        try {
            Savepoint savepoint = Savepoint.open(former.archive().at(run.url()));
            JobSpec spec =
                    bequest.addTo(Successor.of(former.recorded(), run, savepoint.id(), savepoint.job(), world::ends));
            World next = world.restored(new Layout(world.layout().graph(), spec), savepoint, spec.inheritance());
            next.logbook().putBack(bequest.entries());
            successor = new Cluster(next);
            lastIncarnation = run.incarnation();
            onStart.accept(successor);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Each process reads the record in its own time, and some of the former layout's run on for long.
    private void record(Cluster job, Takeover agreed) {
        isRecorded = true;
        job.takeOver(new Layout(
                world.layout().graph(), Successor.takingOver(job.recorded().spec(), agreed)));
        former.nodes()
                .forEach(node -> world.scheduler().after(world.dice().scale(1, 20_000) * Scheduler.MS, () -> {
                    if (!isUndone) {
                        node.kill();
                    }
                }));
        job.coordinators()
                .forEach(node -> world.scheduler().after(world.dice().scale(1, 500) * Scheduler.MS, () -> {
                    node.start();
                    node.board().takeOver(agreed);
                }));
    }
}
