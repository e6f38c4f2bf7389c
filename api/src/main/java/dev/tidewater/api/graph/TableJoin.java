package dev.tidewater.api.graph;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/// A join with a keyed table. It keeps the table's rows as its own state, so it has to have seen the whole topic.
///
/// @param name that of both its stage and its operator
/// @param delayMs the table's. With another, a later change could overtake one that waits for its time.
public record TableJoin(String name, String topic, long delayMs) {
    public static List<TableJoin> in(Graph graph) {
        List<TableJoin> joins = new ArrayList<>();
        for (Node node : graph.declaredNodes()) {
            if (node instanceof Node.Exchange stage
                    && graph.rootOf(stage.feeds().getFirst().input()) instanceof Node.Source source
                    && source.bridgedTopic() != null
                    && source.bridging().isTable()) {
                joins.add(new TableJoin(
                        stage.name(), source.bridgedTopic(), source.bridging().delayMs()));
            }
        }
        return joins;
    }

    /// Whether it takes its rows over from an earlier version, of which these operators and states are dropped.
    public boolean hasRowsFrom(Graph earlier, Collection<String> dropped) {
        return in(earlier).contains(this)
                && dropped.stream().noneMatch(each -> each.equals(name) || each.startsWith(name + "/"));
    }
}
