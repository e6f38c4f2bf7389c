package dev.tidewater.internal.graph;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// An exchange whose values can be added up before they are sent. Each goes, perhaps through maps and filters, to one
/// tumbling or sliding window whose aggregate has a merge, and to nothing else.
public record Combination(
        Node.Exchange exchange,
        List<Node.Transform> transforms,
        Node.Keyed window,
        FixedWindows<Object, Object> operator) {

    /// The one that starts at a node, or null.
    @SuppressWarnings("unchecked") // The graph has matched its types with its neighbours.
    public static @Nullable Combination at(Graph graph, int node) {
        if (!(graph.nodes().get(node) instanceof Node.Exchange exchange)) {
            return null;
        }
        List<Node.Transform> transforms = new ArrayList<>();
        Node next = onlyReader(graph, node);
        while (next instanceof Node.Transform transform) {
            transforms.add(transform);
            next = onlyReader(graph, transform.id());
        }
        if (next instanceof Node.Keyed window
                && window.function() instanceof FixedWindows<?, ?> any
                && any.aggregate().merge() != null) {
            return new Combination(exchange, List.copyOf(transforms), window, (FixedWindows<Object, Object>) any);
        }
        return null;
    }

    /// The same, if workers send totals for it. Earlier releases did for any merge, so a receiver still takes those.
    public static @Nullable Combination provenAt(Graph graph, int node) {
        Combination found = at(graph, node);
        return found != null && ProvenMerge.isIn(found.operator.aggregate()) ? found : null;
    }

    private static @Nullable Node onlyReader(Graph graph, int input) {
        List<Node> readers = graph.readersOf(input);
        return readers.size() == 1 ? readers.getFirst() : null;
    }
}
