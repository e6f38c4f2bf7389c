package dev.tidewater.internal.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.table.DeclaredTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/// A job's operators, in the order that they were declared.
///
/// @param unguarded the nodes whose readers share the very same objects
/// @param loader the context class loader of any thread while it runs their code
/// @param rules the number of the [Rules] by which they run
/// @param wiring the job's, which may have more than this version uses
/// @param tables the shared tables that its functions may read
/// @param schemas what its codecs need of a registry
public record Graph(
        String name,
        List<Node> nodes,
        Set<Integer> unguarded,
        ClassLoader loader,
        int rules,
        Numbering numbering,
        Wiring wiring,
        List<DeclaredTable<?, ?>> tables,
        Schemas schemas) {
    /// The largest key and value, together, of an output or a piece of state. A larger one rejects its input.
    public static final int MAX_RECORD_BYTES = 4 << 20;

    /// A job's first version.
    public Graph(String name, List<Node> nodes, Set<Integer> unguarded, ClassLoader loader, int rules) {
        this(
                name,
                nodes,
                unguarded,
                loader,
                rules,
                Numbering.byPlace(nodes),
                Wiring.of(nodes),
                List.of(),
                new Schemas());
    }

    /// Operators run with the context class loader and the rules that they were declared with.
    public Graph(String name, List<Node> nodes, Set<Integer> unguarded) {
        this(name, nodes, unguarded, Thread.currentThread().getContextClassLoader(), Rules.ofCaller());
    }

    public Graph(String name, List<Node> nodes) {
        this(name, nodes, Set.of());
    }

    /// The same operators, for the engine to run by other rules.
    public Graph under(int otherRules) {
        return new Graph(name, nodes, unguarded, loader, otherRules, numbering, wiring, tables, schemas);
    }

    /// The same operators, with these shared tables.
    public Graph reading(List<DeclaredTable<?, ?>> shared) {
        return new Graph(name, nodes, unguarded, loader, rules, numbering, wiring, shared, schemas);
    }

    /// The same operators, whose codecs have found these.
    public Graph using(Schemas found) {
        return new Graph(name, nodes, unguarded, loader, rules, numbering, wiring, tables, found);
    }

    public List<String> tableTopics() {
        return tables.stream().map(DeclaredTable::topic).toList();
    }

    /// The same operators, as a later version of a job.
    public Graph numbered(Numbering inherited) {
        return new Graph(name, nodes, unguarded, loader, rules, inherited, wiring, tables, schemas);
    }

    /// The same in a job whose wiring [Wiring#covers] it. Each stage that it lacks gets a root with no operators.
    public Graph within(Wiring whole) {
        List<Node> all = new ArrayList<>(declaredNodes());
        for (Wiring.Stage stage : whole.stages()) {
            if (all.stream().noneMatch(stage::hasRoot)) {
                all.add(Vacancy.root(all.size(), stage));
            }
        }
        return new Graph(name, List.copyOf(all), unguarded, loader, rules, numbering, whole, tables, schemas);
    }

    /// Whether a root stands for a source that an upgrade is adding, and no version so far has had. Its events wait
    /// from one whole second to the next, and its first version begins at one. No lane thus has to look ahead.
    public boolean awaits(Node root) {
        return Vacancy.isAt(root)
                && wiredStageOf(root).keepsEarly()
                && wiredStageOf(root).since() > numbering.sourcesThrough();
    }

    /// The first time from this one on at which such a wait can end.
    public static long endOfWaitMs(long timeMs) {
        return Math.ceilDiv(timeMs, 1_000) * 1_000;
    }

    Wiring.Stage wiredStageOf(Node node) {
        return wiring.stages().get(stageOf(node.id()));
    }

    /// Without those that [#within] has added.
    public List<Node> declaredNodes() {
        return nodes.stream().filter(node -> !Vacancy.isAt(node)).toList();
    }

    /// Its keyed functions.
    public List<Node.Keyed> operators() {
        return keyedAmong(nodes);
    }

    static List<Node.Keyed> keyedAmong(List<Node> nodes) {
        return nodes.stream()
                .filter(Node.Keyed.class::isInstance)
                .map(Node.Keyed.class::cast)
                .toList();
    }

    /// See [Numbering#operators].
    public int numberOf(Node.Keyed operator) {
        return requireNonNull(numbering.operators().get(operator.name()));
    }

    /// The number of the stage that runs a node.
    public int stageOf(int id) {
        return wiring.stageAt(rootOf(id));
    }

    /// The source or exchange at which a stage starts. For a bridge, it is the source that gets the copies.
    public Node rootOfStage(int stage) {
        return nodes.stream()
                .filter(wiring.stages().get(stage)::hasRoot)
                .findFirst()
                .orElseThrow();
    }

    public String rejectsTopic() {
        return name + ".rejects";
    }

    /// The nodes that read a node, in order. An exchange is listed once for each of its feeds that does.
    public List<Node> readersOf(int input) {
        return nodes.stream()
                .flatMap(node -> inputsOf(node).filter(read -> read == input).mapToObj(_ -> node))
                .toList();
    }

    private static IntStream inputsOf(Node node) {
        return switch (node) {
            case Node.Source _ -> IntStream.empty();
            case Node.Transform transform -> IntStream.of(transform.input());
            case Node.Keyed keyed -> IntStream.of(keyed.input());
            case Node.Sink sink -> IntStream.of(sink.input());
            case Node.Exchange exchange -> exchange.feeds().stream().mapToInt(Node.Feed::input);
        };
    }

    /// The source or exchange that starts the stage which a node runs in.
    public Node rootOf(int id) {
        return rootAmong(nodes, id);
    }

    public static Node rootAmong(List<Node> nodes, int id) {
        return switch (nodes.get(id)) {
            case Node.Source source -> source;
            case Node.Exchange exchange -> exchange;
            case Node.Transform transform -> rootAmong(nodes, transform.input());
            case Node.Keyed keyed -> rootAmong(nodes, keyed.input());
            case Node.Sink sink -> rootAmong(nodes, sink.input());
        };
    }
}
