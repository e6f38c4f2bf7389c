package dev.tidewater.testkit;

import dev.tidewater.api.State;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.Wiring;
import dev.tidewater.internal.sharing.Fork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// A graph, indexed for running: its stages, and who reads each node.
final class Topology {
    private final Graph graph;
    private final SortedMap<Integer, Node> roots = new TreeMap<>();
    private final Map<Integer, Node.Keyed> operators = new HashMap<>();
    private final List<List<Node>> readers = new ArrayList<>();
    private final List<Fork> forks = new ArrayList<>();
    private final List<List<State>> states = new ArrayList<>();
    private final List<Set<Integer>> sources = new ArrayList<>();
    private final List<Integer> depths = new ArrayList<>();
    private final int[] stages;

    Topology(Graph graph) {
        this.graph = graph;
        this.stages = new int[graph.nodes().size()];
        for (Node node : graph.nodes()) {
            stages[node.id()] = graph.stageOf(node.id());
            readers.add(graph.readersOf(node.id()).stream()
                    .map(Node::id)
                    .distinct()
                    .map(graph.nodes()::get)
                    .toList());
            forks.add(Fork.after(graph, node.id()));
            states.add(node instanceof Node.Keyed keyed ? keyed.function().states() : List.of());
        }
        graph.operators().forEach(operator -> operators.put(graph.numberOf(operator), operator));
        graph.wiring().stages().forEach(this::add);
    }

    private void add(Wiring.Stage stage) {
        int index = sources.size();
        if (stage.kind() != Wiring.Kind.BRIDGE) {
            roots.put(index, graph.rootOfStage(index));
        }
        Set<Integer> upstream = new TreeSet<>();
        stage.feeders().forEach(feeder -> upstream.addAll(sources.get(feeder)));
        sources.add(stage.kind() == Wiring.Kind.SOURCE ? Set.of(index) : upstream);
        depths.add(
                stage.feeders().stream().mapToInt(feeder -> depthOf(feeder) + 1).reduce(0, Math::max));
    }

    Graph graph() {
        return graph;
    }

    /// The operator that has a number, unless it has been dropped.
    Node.@Nullable Keyed operator(int number) {
        return operators.get(number);
    }

    /// The source or exchange of each stage but the bridges. A stage is fed only by stages before it.
    SortedMap<Integer, Node> roots() {
        return roots;
    }

    int stageOf(int node) {
        return stages[node];
    }

    /// The nodes that read a node's values, in order of their ids.
    List<Node> readersOf(int node) {
        return readers.get(node);
    }

    Fork forkAfter(int node) {
        return forks.get(node);
    }

    List<State> statesOf(int node) {
        return states.get(node);
    }

    /// The most exchanges between a source and a stage.
    int depthOf(int stage) {
        return depths.get(stage);
    }

    /// The source stages whose input can reach a stage.
    Set<Integer> sourcesOf(int stage) {
        return sources.get(stage);
    }
}
