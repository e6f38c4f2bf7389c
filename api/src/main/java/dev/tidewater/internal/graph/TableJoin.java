package dev.tidewater.internal.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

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

    /// Names the joins of `next` that would take over rows without some fields that it reads. The topic may have those,
    /// so their defaults would be wrong.
    public static List<String> lackingFields(Graph old, Graph next, Collection<String> dropped) {
        List<String> obstacles = new ArrayList<>();
        for (TableJoin join : in(next)) {
            if (join.hasRowsFrom(old, dropped)
                    && !(join.codecIn(old) instanceof KeepsUnknownFields codec && codec.keepsUnknownFields())) {
                List<String> gained = gained(
                                join.codecIn(old).storedForm(),
                                join.codecIn(next).storedForm())
                        .toList();
                if (!gained.isEmpty()) {
                    obstacles.add(
                            "the join '%1$s' has stored the rows of %2$s without %3$s: load them again, in a restore with --drop-state %1$s"
                                    .formatted(join.name, join.topic, gained));
                }
            }
        }
        return obstacles;
    }

    private Codec<?> codecIn(Graph version) {
        return version.declaredNodes().stream()
                .flatMap(node -> node instanceof Node.Source source && topic.equals(source.bridgedTopic())
                        ? Stream.of(source.valueCodec())
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
    }

    /// A new constant or case is no field, but a new member of a Protobuf message's `oneof` is.
    private static Stream<String> gained(Form old, Form next) {
        return next.parts().entrySet().stream().flatMap(each -> {
            Form.Part before = old.parts().get(each.getKey());
            Form.Part part = each.getValue();
            if (before != null) {
                return gained(before.form(), part.form());
            }
            boolean isField = part.addition() != Form.Addition.WITHIN_A_STAGE
                    || next.kind().equals("message");
            return isField ? Stream.of(part.label()) : Stream.empty();
        });
    }

    /// Whether it takes its rows over from an earlier version, of which these operators and states are dropped.
    public boolean hasRowsFrom(Graph earlier, Collection<String> dropped) {
        return in(earlier).contains(this)
                && dropped.stream().noneMatch(each -> each.equals(name) || each.startsWith(name + "/"));
    }
}
