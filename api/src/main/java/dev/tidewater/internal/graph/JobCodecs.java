package dev.tidewater.internal.graph;

import dev.tidewater.api.Form;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/// Finds the stored bytes that a job's own code reads. No check can tell whether two versions of such code read them
/// alike, so whoever upgrades the job has to say that they do.
public final class JobCodecs {
    private JobCodecs() {}

    /// Names what `next` takes over from `old` with a codec of the job's own, in either of them. A state is named
    /// `OPERATOR/STATE`, and a stage's keys and values by its topic or by the name of its exchange.
    public static SortedSet<String> between(Graph old, Graph next) {
        Map<String, Boolean> successors = placesIn(next);
        SortedSet<String> names = new TreeSet<>();
        placesIn(old).forEach((name, hasJobCode) -> {
            if (successors.containsKey(name) && (hasJobCode || successors.get(name))) {
                names.add(name);
            }
        });
        return names;
    }

    private static Map<String, Boolean> placesIn(Graph graph) {
        Map<String, Boolean> places = new TreeMap<>();
        for (Node node : graph.declaredNodes()) {
            switch (node) {
                case Node.Source source ->
                    add(
                            places,
                            source.bridgedTopic() == null ? source.topic() : source.bridgedTopic(),
                            Form.of(source.keyCodec()));
                case Node.Exchange exchange -> {
                    add(places, exchange.name(), Form.of(exchange.keyCodec()));
                    add(places, exchange.name(), Form.of(exchange.valueCodec()));
                }
                case Node.Keyed keyed ->
                    keyed.function()
                            .states()
                            .forEach(state -> add(places, nameOf(keyed, state.name()), state.storedForm()));
                case Node.Sink _, Node.Transform _ -> {}
            }
        }
        return places;
    }

    private static void add(Map<String, Boolean> places, String name, Form form) {
        places.merge(name, form.hasJobCode(), Boolean::logicalOr);
    }

    static String nameOf(Node.Keyed operator, String state) {
        return operator.name() + "/" + state;
    }
}
