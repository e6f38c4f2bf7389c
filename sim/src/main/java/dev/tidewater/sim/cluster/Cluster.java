package dev.tidewater.sim.cluster;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.sim.state.Archive;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A job's workers and coordinators, and the connections between them.
public final class Cluster {
    private final World world;
    private final Archive archive;
    private final List<WorkerNode> workers = new ArrayList<>();
    private final List<CoordinatorNode> coordinators = new ArrayList<>();
    private final Map<Long, WriterThread> writers = new HashMap<>();
    private int coordinatorsFormat = Formats.NEWEST;
    private Layout recorded;
    private Layout stored;
    private BiConsumer<Writer, Object> tap = (_, _) -> {};

    /// Starts every process.
    public Cluster(World world) {
        this(world, world.layout());
    }

    /// The same for a job that has yet to gain some of the world's sinks and stages.
    public Cluster(World world, Layout recorded) {
        this.recorded = recorded;
        this.stored = recorded;
        this.world = world;
        this.archive = new Archive(
                world.store(),
                world.network(),
                world.layout().lanes(),
                new Machine("archive", world.scheduler(), new Dice(0)));
        for (int i = 1; i <= world.setup().coordinators(); i++) {
            coordinators.add(new CoordinatorNode(this, world.newMachine("c" + i)));
            coordinators.getLast().start();
        }
        for (int i = 0; i < world.setup().workers(); i++) {
            addWorker();
        }
    }

    public Archive archive() {
        return archive;
    }

    /// Has workers report a coordinator of an earlier release, so that the job keeps its first rules, and
    /// gets no later format than [Formats#OLDEST_PEER].
    public void holdFormat() {
        coordinatorsFormat = Math.max(Formats.OLDEST_PEER, world.layout().spec().format());
    }

    /// Ends [#holdFormat], as the upgrade of the last node does.
    public void releaseFormat() {
        coordinatorsFormat = Formats.NEWEST;
    }

    int coordinatorsFormat() {
        return coordinatorsFormat;
    }

    public World world() {
        return world;
    }

    /// What the job's record gives a process that reads it now.
    public Layout recorded() {
        return recorded;
    }

    /// The latest wiring of which the store has a copy.
    Layout stored() {
        return stored;
    }

    public Layout layoutOfWriter(long id) {
        return Objects.requireNonNull(writers.get(id)).layout;
    }

    /// Amends the record, unless it has a later wiring already.
    public void extend(Layout layout) {
        recorded = layout.revision() > recorded.revision() ? layout : recorded;
        stored = layout.revision() > stored.revision() ? layout : stored;
    }

    /// Puts the record back to an earlier wiring, as a backup of Kafka does.
    public void loseExtensionsSince(Layout earlier) {
        recorded = earlier;
    }

    /// Amends the record of a resized job.
    void takeOver(Layout layout) {
        recorded = layout;
    }

    public void addWorker() {
        workers.add(new WorkerNode(this, world.newMachine("w" + (workers.size() + 1))));
        workers.getLast().start();
    }

    public List<WorkerNode> workers() {
        return Collections.unmodifiableList(workers);
    }

    public List<CoordinatorNode> coordinators() {
        return Collections.unmodifiableList(coordinators);
    }

    public List<Node> nodes() {
        return Stream.<Node>concat(workers.stream(), coordinators.stream()).toList();
    }

    /// The coordinators that believe that they lead, rightly or not.
    public List<CoordinatorNode> leaders() {
        return coordinators.stream().filter(CoordinatorNode::leads).toList();
    }

    /// The coordinator that leads, if exactly one believes so.
    public @Nullable Coordinator leader() {
        List<CoordinatorNode> leaders = leaders();
        return leaders.size() == 1 ? leaders.getFirst().coordinator() : null;
    }

    /// The thread that runs a writer, or null if it has retired or died.
    public @Nullable WriterThread writer(long id) {
        WriterThread thread = writers.get(id);
        return thread == null || thread.actor().isStopped() ? null : thread;
    }

    /// Shows every message that is sent between a writer and a coordinator, with that writer.
    public void tap(BiConsumer<Writer, Object> observer) {
        tap = observer;
    }

    void register(long id, WriterThread thread) {
        writers.put(id, thread);
    }

    void send(WriterThread from, CoordinatorNode to, WorkerMessage message) {
        tap.accept(from.writer(), message);
        world.network().send(from.actor().machine(), to.machine(), () -> to.deliver(message));
    }

    /// Has each coordinator see a writer's connection close, if the network lets it.
    public void disconnect(WriterThread thread) {
        coordinators.forEach(to ->
                send(thread, to, new WorkerMessage.Disconnected(thread.writer().id())));
    }

    void send(CoordinatorNode from, long writer, CoordinatorMessage message) {
        WriterThread to = writer(writer);
        if (to != null) {
            tap.accept(to.writer(), message);
            world.network().send(from.machine(), to.actor().machine(), () -> to.receive(from, message));
        }
    }
}
