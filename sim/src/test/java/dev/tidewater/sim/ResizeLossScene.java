package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.losses.Recovery;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.restore.Succession;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.Node;
import dev.tidewater.sim.cluster.Resizer;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.fault.Archivist;
import dev.tidewater.sim.invariant.Standing;
import dev.tidewater.sim.log.SimPartition;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.sim.workload.Counting;
import dev.tidewater.sim.workload.Editions;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import dev.tidewater.state.savepoint.Savepoint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/// A [Counting] job that is resized and loses records, while its producers go on. A key's state is the list of its
/// inputs, so what is right follows from the producers' records that are left.
final class ResizeLossScene implements AutoCloseable {
    static final List<String> SINKS = List.of("counted", "regrouped", "bridged");

    /// The partitions that go back.
    enum Part {
        SOURCE("in-0"),
        ANNEX(".*\\.lanes\\..*"),
        BRIDGED("outside-.*"),
        COPIES(".*\\.bridge\\..*"),
        EXCHANGE(".*\\.exchange\\..*"),
        SINK("(counted|regrouped|bridged)-.*"),
        LEDGER(".*\\.ledger.*"),
        ALL(".*");

        private final String names;

        Part(String names) {
            this.names = names;
        }
    }

    final Dice dice;
    private final Scheduler scheduler = new Scheduler(null);
    private final List<Cluster> clusters = new ArrayList<>();
    private final Counting workload;
    private final World first;
    private final Map<String, Long> inputFrom = new TreeMap<>();
    private final List<Outcome> outcomes = new ArrayList<>();

    /// The last counts of the jobs that have been replaced.
    private final List<OutputCount> keptCounts = new ArrayList<>();

    /// For each sink, the inputs that it had answered by the time of every backup that was put back.
    private final Map<String, Set<Counting.Input>> settled = new HashMap<>();

    /// For a backup from during a resize, one from its start. The successor has yet to get some answered input.
    private final IdentityHashMap<Map<Partition, Long>, Map<Partition, Long>> settledBy = new IdentityHashMap<>();

    private Map<Partition, Long> beforeResize = Map.of();
    private boolean isQuiet;
    private long acceptedNs;
    private Cluster former;
    private final List<Resizer> resizers = new ArrayList<>();

    /// The job's first layout since it was created or replaced.
    private Cluster root;

    ResizeLossScene(long seed, int checkpointMs) {
        dice = new Dice(seed).split();
        workload = new Counting(dice, 1);
        JobSpec drawn = workload.layout().spec();
        Layout layout = new Layout(
                Editions.dated(workload.layout().graph()).under(Rules.NEWEST),
                new JobSpec(drawn.lanes(), drawn.bins(), 1, 3, "secret", drawn.startOffsets()));
        Setup setup = Setup.standard(2, 1)
                .withRealState()
                .withCheckpointInterval(checkpointMs)
                .withStandbys(dice.below(2));
        first = World.of(layout, setup, scheduler, dice.split());
        former = new Cluster(first);
        root = former;
        clusters.add(former);
        workload.feed(first, 1_000 * SECOND);
        passMs(4_000);
    }

    /// The layout that the job's record names.
    Cluster job() {
        Cluster job = root;
        for (Resizer resizer : resizers) {
            job = resizer.former().equals(job) ? resizer.result().orElse(job) : job;
        }
        return job;
    }

    boolean hasTakenOver() {
        return !job().equals(former);
    }

    void passMs(long ms) {
        for (long left = ms; left > 0; left -= 100) {
            Archivist.doChores(job());
            scheduler.runFor(Math.min(left, 100) * MS);
        }
    }

    /// Asks for other bins, and for so many times the lanes.
    void beginResize(int factor) {
        beforeResize = backUp();
        former = job();
        JobSpec spec = former.world().layout().spec();
        int lanes = spec.lanes() * factor;
        Sizes sizes =
                new Sizes(lanes, lanes * (spec.bins() == 2 * lanes ? 3 : 2), dice.between(spec.exchangeLanes(), 2), 4);
        if (resizers.stream().noneMatch(resizer -> resizer.former().equals(former) && !resizer.isSpent())) {
            resizers.add(new Resizer(former, clusters::add));
        }
        await(() -> ask(leader -> leader.resizes().begin(sizes)).isEmpty());
    }

    /// Waits until the former layout's leader has come to such a step.
    void awaitStep(Predicate<ResizeRun> step) {
        await(() -> {
            Coordinator leader = former.leader();
            return hasTakenOver()
                    || (leader != null && step.test(leader.resizes().view()));
        });
    }

    void awaitTakeover() {
        await(this::hasTakenOver);
    }

    void resize(int factor) {
        beginResize(factor);
        awaitTakeover();
    }

    /// Gives the source two more partitions, and the producers a second's start on the job's nodes.
    void addPartitions() {
        int count = first.brokers().partitions("in").size() + 2;
        first.brokers().addPartitions("in", count, SECOND);
        workload.spreadOver(count);
    }

    /// Returns the refusal, if there is one.
    Optional<String> beginSavepoint(String url, boolean isFinal) {
        return ask(leader -> leader.savepoints().take(url, isFinal, 0));
    }

    SavepointRun awaitSavepoint() {
        await(() -> job().leader() != null && lastSavepoint().state().isOver());
        return lastSavepoint();
    }

    SavepointRun lastSavepoint() {
        return requireNonNull(job().leader()).savepoints().view().runs().getLast();
    }

    /// Replaces the job by one from its final savepoint, with at least a lane for each of the source's partitions.
    /// Returns a backup from between the two jobs.
    Map<Partition, Long> replace() throws IOException {
        assertThat(beginSavepoint("final", true)).isEmpty();
        assertThat(awaitSavepoint()).returns(SavepointRun.State.WHOLE, SavepointRun::state);
        passMs(8_000);
        if (!logbook().accepted().isEmpty()) {
            keptCounts.addAll(requireNonNull(job().leader()).outputCounts());
        }
        Map<Partition, Long> atRestore = backUp();
        passMs(1_000);
        job().nodes().forEach(Node::kill);

        Savepoint savepoint = Savepoint.open(job().archive().at("final"));
        Set<String> shared = new HashSet<>(SINKS);
        shared.addAll(List.of("in", "outside", "counting.rejects"));
        Succession succession = savepoint.succession(job().recorded().spec(), shared);
        int lanes = first.brokers().partitions("in").size();
        List<Long> bridged = succession
                .startIn("outside", first.brokers().partitions("outside").size())
                .orElseThrow();
        Restoration start = new Restoration(
                "",
                savepoint.id(),
                savepoint.job().timeMs(),
                Restoration.FirstState.NONE,
                Math.max(9, job().recorded().spec().incarnation() + 1),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                Restoration.Inheritance.NONE);
        JobSpec spec = new JobSpec(
                        lanes,
                        2 * lanes,
                        1,
                        3,
                        job().recorded().spec().secret().equals("another") ? "a third" : "another",
                        Map.of("outside", bridged))
                .restoredBy(start);
        former = new Cluster(first.restored(new Layout(first.layout().graph(), spec), savepoint, succession));
        former.world()
                .logbook()
                .putBack(List.of(new Logbook.Restored(savepoint.manifest().landmarks(), List.of())));
        root = former;
        clusters.add(former);
        return atRestore;
    }

    /// Gives the restored job up for the one that it has replaced.
    void undoRestore(Cluster replaced) {
        job().nodes().forEach(Node::kill);
        Layout undone = job().world().layout();
        List<Logbook.Entry> entries = new ArrayList<>(replaced.world().logbook().entries());
        entries.removeIf(Logbook.Stopped.class::isInstance);
        entries.add(new Logbook.Unrestored(undone.spec().incarnation(), OutputCount.noneOf(undone)));
        replaced.world().logbook().putBack(entries);
        former = replaced;
        root = replaced;
        replaced.nodes().forEach(Node::start);
        passMs(12_000);
    }

    /// Where each partition ends.
    Map<Partition, Long> backUp() {
        Map<Partition, Long> ends = new HashMap<>();
        first.brokers().partitions().forEach(partition -> ends.put(partition.name(), partition.end()));
        if (!beforeResize.isEmpty() && !hasTakenOver()) {
            settledBy.put(ends, beforeResize);
        }
        return ends;
    }

    /// What appends each of the bridge's later copies once more, as a writer does that wakes up.
    List<Runnable> copiesSince(Map<Partition, Long> backup) {
        return first.brokers().partitions().stream()
                .filter(lane -> lane.toString().matches(Part.COPIES.names))
                .flatMap(lane -> lane.recordsFrom(requireNonNull(backup.get(lane.name()))).stream()
                        .<Runnable>map(copy -> () -> lane.produce(copy.payload())))
                .toList();
    }

    void stopProducers() {
        workload.end();
        isQuiet = true;
    }

    /// Returns whether any record was lost.
    boolean lose(Part part, Map<Partition, Long> backup) {
        List<SimPartition> losing = first.brokers().partitions().stream()
                .filter(partition -> partition.toString().matches(part.names))
                .filter(partition -> !partition.name().topic().contains(".pulse"))
                .filter(partition -> partition.end() > backup.getOrDefault(partition.name(), 0L))
                .toList();
        Map<Partition, Long> settledEnds = settledBy.getOrDefault(backup, backup);
        SINKS.forEach(sink -> settled.merge(sink, answeredBefore(sink, settledEnds), (some, others) -> {
            some.retainAll(others);
            return some;
        }));
        for (SimPartition partition : losing) {
            long end = backup.getOrDefault(partition.name(), 0L);
            first.brokers().goBack(partition, end);
            if (Counting.INPUT_TOPICS.contains(partition.name().topic())) {
                inputFrom.put(partition.toString(), isQuiet ? Recovery.KeepState.END : end);
            }
        }
        passMs(12_000);
        return !losing.isEmpty();
    }

    private Set<Counting.Input> answeredBefore(String sink, Map<Partition, Long> backup) {
        return first.brokers().partitions(sink).stream()
                .flatMap(partition -> partition.records().stream()
                        .filter(record -> record.offset() < backup.getOrDefault(partition.name(), 0L)))
                .map(record -> workload.inputOf(record.payload()))
                .collect(toCollection(HashSet::new));
    }

    /// Says where the new records begin in those of the producers' partitions that the job has found to have lost some.
    Recovery.KeepState keepState() {
        Set<String> lost = requireNonNull(job().leader()).losses().stream()
                .filter(loss -> loss.acceptedMs() == null)
                .map(loss -> new Partition(loss.topic(), loss.partition()).toString())
                .collect(toSet());
        Map<String, Long> named = new TreeMap<>(inputFrom);
        named.keySet().retainAll(lost);
        return new Recovery.KeepState(named);
    }

    /// Returns the refusal, if there is one. That must have changed nothing.
    Optional<String> accept(Recovery recovery) {
        Optional<String> refusal = ask(leader -> leader.acceptLosses(recovery));
        refusal.ifPresent(why -> assertThat(logbook().begun()).as(why).isNull());
        if (refusal.isEmpty()) {
            acceptedNs = scheduler.nowNs();
            outcomes.add(requireNonNull(logbook().accepted().getLast().outcome()));
        }
        return refusal;
    }

    /// Keeps the state, and gives up whatever that needs.
    void keepAtAnyCost() {
        accept(keepState()).ifPresent(why -> {
            assertThat(why).contains("--give-up ");
            String names = why.substring(why.lastIndexOf(' ') + 1);
            assertThat(accept(keepState().givingUp(names))).isEmpty();
        });
    }

    /// That drops all earlier restore points.
    boolean hasKeptState() {
        return outcomes.stream().anyMatch(each -> each.pointMs() == null);
    }

    /// Those of all acceptances in one. It has a point only if none of them has kept state.
    Outcome outcome() {
        List<Outcome> all = outcomes;
        return new Outcome(
                all.stream().anyMatch(each -> each.pointMs() == null)
                        ? null
                        : all.getLast().pointMs(),
                joined(all, Outcome::abandoned),
                joined(all, Outcome::repeated),
                joined(all, Outcome::gaps),
                joined(all, Outcome::expired),
                joined(all, Outcome::givenUp),
                joined(all, Outcome::unreplaced),
                null,
                all.getLast().formerSizes(),
                null);
    }

    private static <T> List<T> joined(List<Outcome> outcomes, Function<Outcome, List<T>> part) {
        return outcomes.stream().map(part).flatMap(List::stream).toList();
    }

    Optional<String> ask(Function<Coordinator, CompletableFuture<?>> command) {
        for (int tries = 0; tries < 50; tries++) {
            CompletableFuture<Object> answer = new CompletableFuture<>();
            await(() -> job().leader() != null);
            Cluster asked = job();
            asked.leaders().getFirst().run(leader -> {
                try {
                    var _ = command.apply(leader)
                            .whenComplete((_, failure) -> answer.complete(failure == null ? "" : failure));
                } catch (RefusedException e) {
                    answer.complete(e);
                }
            });
            await(() -> answer.isDone() || !job().equals(asked));
            answer.complete(new RefusedException(RefusedException.Kind.NOT_LEADER, "the job has another layout"));
            Object result = answer.join() instanceof CompletionException e ? e.getCause() : answer.join();
            if (!(result instanceof RefusedException refusal)) {
                assertThat(result).isEqualTo("");
                return Optional.empty();
            }
            if (refusal.kind() != RefusedException.Kind.NOT_LEADER) {
                return Optional.of(requireNonNull(refusal.getMessage()));
            }
            passMs(200);
        }
        throw new AssertionError("no leader takes the command: " + problems());
    }

    /// Ends the input, and judges the state and the output. Only an operator who keeps the state gives anything up.
    void demandRight() {
        passMs(10_000);
        workload.end();
        passMs(8_000);
        Set<Counting.Input> survivors = workload.survivors(first.brokers());
        workload.askForState(first);
        passMs(10_000);
        List<OutputCount> counts = new ArrayList<>(keptCounts);
        if (!logbook().accepted().isEmpty()) {
            counts.addAll(requireNonNull(job().leader()).outputCounts());
        }
        Standing standing = new Standing(counts, first.brokers());
        for (String sink : SINKS) {
            Set<Counting.Input> due = survivors.stream()
                    .filter(input -> input.sinks().contains(sink))
                    .collect(toSet());
            Map<String, List<Counting.Input>> state =
                    workload.stateIn(first.brokers().partitions(sink));
            if (outcome().givenUp().stream().noneMatch(partition -> feeds(partition, sink))) {
                demandState(sink, state, due);
                demandOutput(sink, state, due, standing);
            } else {
                demandWhatIsNotGivenUp(sink, state, due, standing);
            }
        }
    }

    /// An input that was answered before all losses, or came after the last acceptance, counts once. It has one answer
    /// that stands.
    private void demandWhatIsNotGivenUp(
            String sink, Map<String, List<Counting.Input>> state, Set<Counting.Input> due, Standing standing) {
        Set<Counting.Input> earlier = settled.getOrDefault(sink, Set.of());
        Predicate<Counting.Input> isSafe = input -> input.atNs() > acceptedNs || earlier.contains(input);
        List<Counting.Input> safe = due.stream().filter(isSafe).toList();
        assertThat(state.values().stream().flatMap(List::stream).filter(isSafe))
                .as("the safe input behind %s", sink)
                .containsExactlyInAnyOrderElementsOf(safe);
        assertThat(first.brokers().partitions(sink).stream()
                        .flatMap(partition -> partition.records().stream()
                                .filter(record ->
                                        standing.of(partition.name(), record.offset()) == Standing.Verdict.STANDS))
                        .map(Stored::payload)
                        .filter(answer -> !isQuestion(answer))
                        .map(workload::inputOf)
                        .filter(isSafe))
                .as("the safe input that is answered in %s", sink)
                .containsExactlyInAnyOrderElementsOf(safe);
    }

    private static boolean isQuestion(Stored.Payload answer) {
        return new String(requireNonNull(answer.value()), UTF_8).startsWith(Counting.QUESTION);
    }

    private static boolean feeds(Partition lane, String sink) {
        String name = lane.toString();
        if (name.matches(Part.EXCHANGE.names)) {
            return sink.equals("regrouped");
        }
        return name.matches(Part.COPIES.names) == sink.equals("bridged");
    }

    /// Each input that is left counts once. A lost one counts at most once, and only in state that was kept.
    private void demandState(String sink, Map<String, List<Counting.Input>> state, Set<Counting.Input> due) {
        List<Counting.Input> counted =
                state.values().stream().flatMap(List::stream).toList();
        assertThat(counted.stream().map(Counting.Input::number))
                .as("the state behind %s", sink)
                .doesNotHaveDuplicates();
        assertThat(numbersOf(due, Set.copyOf(counted)))
                .as("missing behind %s, with %s", sink, problems())
                .isEmpty();
        if (outcome().pointMs() != null && sink.equals("counted")) {
            state.forEach((key, inputs) -> assertThat(inputs)
                    .as("the order of %s", key)
                    .map(Counting.Input::number)
                    .isSorted());
        }
        if (outcome().pointMs() != null) {
            assertThat(numbersOf(Set.copyOf(counted), due))
                    .as("lost, but counted behind %s", sink)
                    .isEmpty();
        }
    }

    private static List<Integer> numbersOf(Set<Counting.Input> inputs, Set<Counting.Input> except) {
        return inputs.stream()
                .filter(input -> !except.contains(input))
                .map(Counting.Input::number)
                .sorted()
                .toList();
    }

    /// The answers that stand are those which the state has led to: one for each input, with its place in its key's
    /// list.
    private void demandOutput(
            String sink, Map<String, List<Counting.Input>> state, Set<Counting.Input> due, Standing standing) {
        Set<Counting.Input> unreplaced = new HashSet<>();
        List<Counting.Input> answered = new ArrayList<>();
        for (SimPartition partition : first.brokers().partitions(sink)) {
            for (Stored record : partition.records()) {
                Stored.Payload answer = record.payload();
                if (isQuestion(answer)) {
                    continue;
                }
                if (isUnreplaced(sink, answer)) {
                    unreplaced.add(workload.inputOf(answer));
                } else if (standing.of(partition.name(), record.offset()) == Standing.Verdict.STANDS) {
                    Counting.Input input = workload.inputOf(answer);
                    int place = requireNonNull(state.get(new String(requireNonNull(answer.key()), UTF_8)))
                                    .indexOf(input)
                            + 1;
                    assertThat(place)
                            .as("%s stands at %d of %s", input, record.offset(), partition)
                            .isPositive()
                            .isEqualTo(sink.equals("regrouped") ? place : Counting.countOf(answer));
                    answered.add(input);
                }
            }
        }
        assertThat(answered.stream().map(Counting.Input::number))
                .as("the answers in %s", sink)
                .doesNotHaveDuplicates();
        if (!hasKeptState()
                || outcome().gaps().stream()
                        .noneMatch(partition -> partition.topic().equals(sink))) {
            answered.addAll(unreplaced);
            assertThat(numbersOf(due, Set.copyOf(answered)))
                    .as("unanswered in %s", sink)
                    .isEmpty();
        }
    }

    private boolean isUnreplaced(String sink, Stored.Payload answer) {
        long timeMs = OutputPosition.read(Slice.of(answer.headers().get(OutputPosition.HEADER)))
                .timeMs();
        return outcome().unreplaced().stream()
                .anyMatch(each -> each.sink().equals(sink) && each.fromMs() <= timeMs && timeMs < each.toMs());
    }

    private Logbook logbook() {
        return new Logbook(job().world().logbook().entries());
    }

    String problems() {
        Coordinator leader = job().leader();
        return leader == null
                ? "no leader"
                : leader.status().problems() + " in " + leader.resizes().view();
    }

    void await(BooleanSupplier isDone) {
        for (long endNs = scheduler.nowNs() + 100 * SECOND; !isDone.getAsBoolean(); passMs(20)) {
            assertThat(scheduler.nowNs()).as(this::problems).isLessThan(endNs);
        }
    }

    @Override
    public void close() {
        clusters.forEach(cluster -> cluster.nodes().forEach(Node::kill));
    }
}
