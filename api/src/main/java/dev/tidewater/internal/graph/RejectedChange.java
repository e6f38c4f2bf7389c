package dev.tidewater.internal.graph;

/// What a keyed table's source passes on in the place of a change that it has rejected, so that its joins give up the
/// row before it. It has no reason, since a replay need not repeat that text.
public enum RejectedChange {
    MARK;

    /// Whether a stage with this root does so.
    public static boolean isSentBy(Graph graph, Node root) {
        return graph.rules() >= Rules.SIXTH
                && root instanceof Node.Source source
                && source.bridging().isTable();
    }
}
