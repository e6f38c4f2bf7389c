package dev.tidewater.internal.graph;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.tidewater.internal.table.DeclaredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// An upgrade of a running job from one version to the next.
///
/// @param old the newest version, with its [Numbering] and the job's [Wiring]
/// @param declared the next, as its definition gave it
/// @param dropped the operators, and as `OPERATOR/STATE` the states, whose contents are given up
public record GraphChange(Graph old, Graph declared, Set<String> dropped) {
    /// The numbers of the next version's later stages, by whether the old one has them too.
    public record Exchanges(List<Integer> added, List<Integer> kept) {}

    /// The next version as the job runs it, if there is no [#refusal].
    public Graph next() {
        return numbered().within(old.wiring().extendedBy(declared));
    }

    private Graph numbered() {
        return declared.numbered(Numbering.after(old, declared, dropped));
    }

    public Exchanges exchanges() {
        List<Integer> before = exchangesOf(old);
        List<Integer> after = exchangesOf(next());
        return new Exchanges(
                after.stream().filter(stage -> !before.contains(stage)).toList(),
                after.stream().filter(before::contains).toList());
    }

    private static List<Integer> exchangesOf(Graph version) {
        return version.declaredNodes().stream()
                .filter(Node.Exchange.class::isInstance)
                .map(root -> version.stageOf(root.id()))
                .toList();
    }

    /// Whether all stages, sinks and operators are where releases before 0.5.0 would look for them.
    public boolean keepsPlaces() {
        return Wiring.of(declared.declaredNodes()).equals(old.wiring())
                && numbered().numbering().equals(Numbering.byPlace(declared.nodes()));
    }

    /// What it adds, removes and drops, in a phrase for each.
    public List<String> inWords() {
        List<String> before = partsOf(old);
        List<String> after = partsOf(declared);
        return Stream.of(
                        after.stream().filter(part -> !before.contains(part)).map("adds %s"::formatted),
                        before.stream().filter(part -> !after.contains(part)).map("removes %s"::formatted),
                        dropped.stream().sorted().map("drops the state of %s"::formatted))
                .flatMap(Function.identity())
                .toList();
    }

    private static List<String> partsOf(Graph version) {
        return version.declaredNodes().stream()
                .flatMap(node -> switch (node) {
                    case Node.Source _ -> Stream.of(GraphShape.nameOf(node));
                    case Node.Exchange exchange -> Stream.of("stage " + exchange.name());
                    case Node.Keyed keyed -> Stream.of("operator " + keyed.name());
                    case Node.Sink sink ->
                        Stream.of((sink.adopted() == null ? "sink " : "adopted sink ") + sink.namedTopic());
                    case Node.Transform _ -> Stream.<String>empty();
                })
                .toList();
    }

    /// Why it cannot be made, and what to do instead. It is empty if it can.
    ///
    /// @param timed see [GraphShape#obstaclesTo(GraphShape, Supplier)]
    public Optional<String> refusal(Supplier<Set<String>> timed) {
        GraphShape before = GraphShape.of(old);
        GraphShape after = GraphShape.of(declared);
        if (!before.droppable().containsAll(dropped)) {
            return Optional.of("--drop-state takes only these for this job: " + String.join(", ", before.droppable()));
        }
        return refusalForState(before.obstaclesToRestoring(after, timed, dropped))
                .or(() -> refusalWhileRunning(before.obstaclesWhileRunning(after)))
                .or(() -> refusalWhileRunning(Stream.of(
                                changedFeeders(),
                                reusedTopics(),
                                changedCompaction(),
                                timersOutOfOrder(),
                                changedTables(),
                                joinsWithoutRows(),
                                TableJoin.lackingFields(old, declared, dropped).stream())
                        .flatMap(Function.identity())
                        .toList()))
                .or(this::refusalForHiddenFields);
    }

    private Optional<String> refusalForHiddenFields() {
        List<String> hidden = HiddenFields.declaredIn(declared);
        return hidden.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "This version has to say whether some fields belong in its JSON, so nothing has changed:\n- "
                                + String.join("\n- ", hidden));
    }

    public static Optional<String> refusalForState(List<String> obstacles) {
        return refusal(
                "the job's state",
                obstacles,
                "give up that state with --drop-state OPERATOR or --drop-state OPERATOR/STATE");
    }

    private static Optional<String> refusalWhileRunning(List<String> obstacles) {
        return refusal(
                "while the job runs",
                obstacles,
                "keep the state by way of a savepoint: `tidewater savepoint --final`, and then `tidewater up --from` with this code");
    }

    private static Optional<String> refusal(String what, List<String> obstacles, String remedy) {
        return obstacles.isEmpty()
                ? Optional.empty()
                : Optional.of("This version cannot take over " + what + ", so nothing has changed:\n- "
                        + String.join("\n- ", obstacles) + "\nChange it, or " + remedy + ".");
    }

    /// A stage that comes back is still fed as it was.
    private Stream<String> changedFeeders() {
        List<Wiring.Stage> had = old.wiring().stages();
        List<Wiring.Stage> wanted = Wiring.of(declared.declaredNodes()).stages();
        return had.stream()
                .filter(stage -> wanted.stream()
                        .anyMatch(next ->
                                next.isSameAs(stage) && !feedersOf(next, wanted).equals(feedersOf(stage, had))))
                .map(stage -> "%s was fed by %s in an earlier version: give the new stage another name"
                        .formatted(stage.inWords(), feedersOf(stage, had)));
    }

    private static List<String> feedersOf(Wiring.Stage stage, List<Wiring.Stage> all) {
        return stage.feeders().stream().map(feeder -> all.get(feeder).inWords()).toList();
    }

    private Stream<String> changedCompaction() {
        Wiring wiring = old.wiring().extendedBy(declared);
        return declared.nodes().stream()
                .flatMap(node -> node instanceof Node.Sink sink ? Stream.of(sink) : Stream.empty())
                .filter(sink -> wiring.compacts(sink.topic()) != (sink.kind() == Node.Sink.Kind.COMPACTED))
                .map(sink -> "the sink %s would begin or cease to be compacted: write to a new topic"
                        .formatted(sink.topic()));
    }

    private Stream<String> changedTables() {
        return tablesOf(old).equals(tablesOf(declared))
                ? Stream.empty()
                : Stream.of("the shared tables were %s, and would be %s".formatted(tablesOf(old), tablesOf(declared)));
    }

    private Stream<String> joinsWithoutRows() {
        return TableJoin.in(declared).stream()
                .filter(join -> !join.hasRowsFrom(old, dropped))
                .map(join -> TableJoin.in(old).stream()
                                .anyMatch(earlier ->
                                        earlier.topic().equals(join.topic()) && earlier.delayMs() != join.delayMs())
                        ? "the keyed table %s would have another delay".formatted(join.topic())
                        : "the join '%s' would lack the rows that the table %s has now"
                                .formatted(join.name(), join.topic()));
    }

    private static List<String> tablesOf(Graph version) {
        return version.tables().stream().map(DeclaredTable::toString).sorted().toList();
    }

    private Stream<String> reusedTopics() {
        List<Map.Entry<String, String>> uses = new ArrayList<>();
        for (Wiring.Stage stage : old.wiring().extendedBy(declared).stages()) {
            if (stage.kind() != Wiring.Kind.EXCHANGE) {
                uses.add(Map.entry(stage.name(), "an input"));
            }
            stage.sinks()
                    .forEach(sink -> uses.add(
                            sink.adopted() == null
                                    ? Map.entry(sink.topic(), "a sink of " + stage.inWords())
                                    : Map.entry(sink.adopted(), "an adopted sink of " + stage.inWords())));
        }
        return uses.stream()
                .collect(groupingBy(Map.Entry::getKey, TreeMap::new, mapping(Map.Entry::getValue, toList())))
                .entrySet()
                .stream()
                .filter(topic -> topic.getValue().size() > 1)
                .map(topic -> "the topic %s would be %s in turn, but it has to keep its use"
                        .formatted(topic.getKey(), String.join(" and ", topic.getValue())));
    }

    private Stream<String> timersOutOfOrder() {
        Graph next = numbered();
        return next.operators().stream()
                .flatMap(emitter -> next.operators().stream()
                        .filter(reader -> next.numberOf(reader) < next.numberOf(emitter)
                                && Numbering.mustFireFirst(next, reader, emitter))
                        .map(reader ->
                                "operator '%s' emits from timers into '%s', and the order of the stored timers has no room for it there"
                                        .formatted(emitter.name(), reader.name())));
    }
}
