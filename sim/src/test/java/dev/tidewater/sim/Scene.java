package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;

/// A cluster with one lane of four bins, for a test that tells its story step by step. The job keeps a text for each
/// key, and answers every event with the event's value, a space and that text.
final class Scene implements AutoCloseable {
    private enum Rekeying {
        NONE,
        BEFORE,
        AFTER
    }

    private record Keeping(String name, boolean isBridged, Rekeying rekeying, UnaryOperator<String> step)
            implements Job {
        private static final ValueState<String> TEXT = new ValueState<>("text", Codecs.strings());

        @Override
        public void define(Flow flow, Params params) {
            var events = isBridged
                    ? flow.bridge("in", Codecs.strings(), Codecs.strings())
                    : flow.source("in", Codecs.strings(), Codecs.strings());
            if (rekeying == Rekeying.BEFORE) {
                events = events.keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings());
            }
            events = events.process("keep", new KeyedFunction<String, String, String>() {
                @Override
                public List<State> states() {
                    return List.of(TEXT);
                }

                @Override
                public void onEvent(String value, Context<String, String> context) {
                    String text = step.apply(requireNonNullElse(context.get(TEXT), ""));
                    context.put(TEXT, text);
                    context.emit(value + " " + text);
                }
            });
            if (rekeying == Rekeying.AFTER) {
                events = events.keyBy("again", _ -> "all", Codecs.strings(), Codecs.strings());
            }
            events.sink("out", Codecs.strings());
        }
    }

    final World world;
    final Cluster cluster;
    final SimPartition source;
    final SimPartition sink;

    /// The text is the count of the key's events.
    Scene(Setup setup) {
        this(setup, 1);
    }

    /// The same, with more lanes, of which the other methods know only the first.
    Scene(Setup setup, int lanes) {
        this(setup, lanes, Scene::count);
    }

    /// The same, for a job that keeps a format, as it does while a node of that release runs.
    static Scene heldAt(int format, Setup setup, int lanes) {
        Scene scene = new Scene(setup, lanes, new Keeping("job", false, Rekeying.NONE, Scene::count), format);
        scene.cluster.holdFormat();
        return scene;
    }

    /// The same, with `in` read through a bridge.
    static Scene bridged(Setup setup) {
        return bridged(setup, Formats.NEWEST);
    }

    /// The same, for a job that was created with a format.
    static Scene bridged(Setup setup, int format) {
        return new Scene(setup, 1, new Keeping("job", true, Rekeying.NONE, Scene::count), format);
    }

    /// The same, once its job record has been amended.
    static Scene bridged(Setup setup, int format, Migration migration) {
        Keeping job = new Keeping("job", true, Rekeying.NONE, Scene::count);
        return new Scene(setup, job, specOf(1, job, format).after(migration));
    }

    /// The same with two lanes, whose events a later stage counts under one key.
    static Scene bridgedAndRekeyed(Setup setup) {
        return new Scene(setup, 2, new Keeping("job", true, Rekeying.BEFORE, Scene::count), Formats.NEWEST);
    }

    /// One lane, whose answers pass through a later stage.
    static Scene withLaterStage(Setup setup, UnaryOperator<String> step) {
        return new Scene(setup, 1, new Keeping("job", false, Rekeying.AFTER, step), Formats.NEWEST);
    }

    /// One lane, whose events a later stage takes under one key.
    static Scene inLaterStage(Setup setup, UnaryOperator<String> step) {
        return new Scene(setup, 1, new Keeping("job", false, Rekeying.BEFORE, step), Formats.NEWEST);
    }

    static String count(String before) {
        return Integer.toString(before.isEmpty() ? 1 : Integer.parseInt(before) + 1);
    }

    /// @param step gives a key's next text from its last, which is empty at first
    Scene(Setup setup, int lanes, UnaryOperator<String> step) {
        this(setup, lanes, new Keeping("job", false, Rekeying.NONE, step), Formats.NEWEST);
    }

    private Scene(Setup setup, int lanes, Keeping job, int format) {
        this(setup, job, specOf(lanes, job, format));
    }

    private static JobSpec specOf(int lanes, Keeping job, int format) {
        return new JobSpec(lanes, 4, 1, 1, "secret", job.isBridged() ? Map.of("in", List.of(0L)) : Map.of(), format);
    }

    private Scene(Setup setup, Keeping job, JobSpec spec) {
        this(setup, new Layout(Flow.graphOf(job, Map.of()), spec));
    }

    /// One lane, in a world that has room for all of the job's [Shapes].
    static Scene reshapable(Setup setup, boolean isBridged) {
        Keeping job = new Keeping("job", isBridged, Rekeying.NONE, Scene::count);
        return new Scene(
                setup,
                Shapes.wiredFor(new Layout(Flow.graphOf(job, Map.of()), specOf(1, job, Formats.NEWEST)), Shapes.LAST));
    }

    Scene(Setup setup, Layout layout) {
        world = World.of(layout, setup, new Scheduler(null), new Dice(1));
        cluster = new Cluster(world, Shapes.wiredFor(layout, 0));
        source = world.brokers().partition(new Partition("in", 0));
        sink = world.brokers().partition(new Partition("out", 0));
    }

    /// Follows the lane's ledger, which must be empty so far and must not go back.
    LaneLedger watchLedger() {
        return new Ledgers(world.layout(), world.brokers(), world.scheduler()).of(new LaneId(0, 0));
    }

    void pass(int seconds) {
        world.scheduler().runFor(seconds * SECOND);
    }

    void await(BooleanSupplier isDone) {
        await(world.scheduler(), isDone);
    }

    static void await(Scheduler scheduler, BooleanSupplier isDone) {
        long deadlineNs = scheduler.nowNs() + 400 * SECOND;
        while (!isDone.getAsBoolean()) {
            if (scheduler.nowNs() > deadlineNs) {
                throw new AssertionError("the scene has waited in vain");
            }
            scheduler.runFor(Scheduler.MS);
        }
    }

    void send(String key, String value) {
        source.produce(new Stored.Payload(key.getBytes(UTF_8), value.getBytes(UTF_8), Map.of()));
    }

    /// Returns what takes every partition back to where it ends now.
    Runnable backUpKafka() {
        List<Runnable> restores = world.brokers().partitions().stream()
                .filter(partition -> !partition.name().equals(world.layout().pulse()))
                .<Runnable>map(partition -> {
                    long end = partition.end();
                    return () -> world.brokers().goBack(partition, end);
                })
                .toList();
        return () -> restores.forEach(Runnable::run);
    }

    /// Leaves the logbook's acceptances as release 0.5.0 wrote them, with no ranges of holes. No leader may be running.
    void forgetAcceptedRanges() {
        world.logbook()
                .putBack(world.logbook().entries().stream()
                        .map(entry -> entry instanceof Logbook.Accepted each ? withoutRanges(each) : entry)
                        .toList());
    }

    private static Logbook.Entry withoutRanges(Logbook.Accepted accepted) {
        List<Logbook.Found> losses = accepted.losses().stream()
                .map(found -> new Logbook.Found(
                        found.acceptances(),
                        found.wallMs(),
                        new Sighting(found.lost().partition(), found.lost().landmark())))
                .toList();
        return new Logbook.Accepted(
                accepted.number(), accepted.wallMs(), losses, accepted.wentBackTo(), accepted.outcome());
    }

    /// Retention removes all that the sinks hold.
    void expireSinks() {
        world.layout().stage(0).sinks(0).stream()
                .map(world.brokers()::partition)
                .forEach(partition -> partition.trim(partition.end()));
    }

    /// What a consumer has received that read all the time, before anything expired.
    List<String> output() {
        return sink.records().stream()
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    /// The answers that stand by the manual's rule, after an acceptance.
    List<String> standing() {
        Standing standing = new Standing(leader().outputCounts(), world.brokers());
        return sink.records().stream()
                .filter(record -> standing.of(sink.name(), record.offset()) == Standing.Verdict.STANDS)
                .map(record -> new String(requireNonNull(record.payload().value()), UTF_8))
                .toList();
    }

    Coordinator leader() {
        return requireNonNull(cluster.leader());
    }

    List<String> problems() {
        return leader().status().problems();
    }

    void acceptLosses() {
        acceptLosses(Recovery.GO_BACK);
    }

    void acceptLosses(Recovery recovery) {
        var accepted = leader().acceptLosses(recovery);
        await(accepted::isDone);
        var _ = accepted.join();
        pass(20);
    }

    @Override
    public void close() {
        cluster.nodes().forEach(Node::kill);
    }
}
