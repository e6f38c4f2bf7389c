package dev.tidewater.internal.graph;

import dev.tidewater.api.Form;
import dev.tidewater.internal.table.DeclaredTable;
import java.util.ArrayList;
import java.util.List;

/// Finds the codecs of a job that cannot do what it uses them for.
public final class CodecFlaws {
    /// Flaws are known by their texts, and these words are in that of a key with a linked set or map. Unlike others, it
    /// refuses an upgrade even if the job has it already.
    public static final String SPLITS_KEYS = "may differ in order, and would be different keys";

    private final List<Form.Flaw> found = new ArrayList<>();

    private final boolean includesTopics;

    private CodecFlaws(boolean includesTopics) {
        this.includesTopics = includesTopics;
    }

    /// Each flaw's text says where it is.
    public static List<Form.Flaw> in(Graph graph) {
        CodecFlaws flaws = new CodecFlaws(true);
        graph.nodes().forEach(flaws::visit);
        for (DeclaredTable<?, ?> table : graph.tables()) {
            flaws.add(
                    "the keys of shared table " + table.topic(),
                    table.keyCodec().storedForm());
            flaws.add(
                    "the values of shared table " + table.topic(),
                    table.valueCodec().storedForm());
        }
        return List.copyOf(flaws.found);
    }

    /// Refuses a job that has yet to be created, for which no flaw is tolerated.
    ///
    /// @throws IllegalArgumentException if it has any
    public static void refuseAny(Graph graph) {
        List<String> texts = in(graph).stream().map(Form.Flaw::text).toList();
        if (!texts.isEmpty()) {
            throw new IllegalArgumentException(String.join("; ", texts));
        }
    }

    /// Those in keys, in state and between stages.
    public static List<Form.Flaw> inOwnBytes(Graph graph) {
        CodecFlaws flaws = new CodecFlaws(false);
        graph.nodes().forEach(flaws::visit);
        return List.copyOf(flaws.found);
    }

    private void visit(Node node) {
        switch (node) {
            case Node.Source source -> {
                add(
                        "the keys of " + GraphShape.nameOf(source),
                        source.keyCodec().storedForm());
                addInTopic(
                        "the values of " + GraphShape.nameOf(source),
                        source.valueCodec().storedForm());
            }
            case Node.Exchange exchange -> {
                add("the keys of stage " + exchange.name(), exchange.keyCodec().storedForm());
                add(
                        "the values of stage " + exchange.name(),
                        exchange.valueCodec().storedForm());
            }
            case Node.Keyed keyed ->
                keyed.function()
                        .states()
                        .forEach(state -> add(GraphShape.stateIn(keyed.name(), state.name()), state.storedForm()));
            case Node.Sink sink ->
                addInTopic("sink " + sink.topic(), sink.codec().storedForm());
            case Node.Transform _ -> {}
        }
    }

    private void addInTopic(String place, Form form) {
        if (includesTopics) {
            add(place, form);
        }
    }

    private void add(String place, Form form) {
        form.flaws().forEach(flaw -> found.add(new Form.Flaw("in " + place + ", " + flaw.text(), flaw.tolerated())));
    }
}
