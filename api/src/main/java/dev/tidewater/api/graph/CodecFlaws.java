package dev.tidewater.api.graph;

import dev.tidewater.api.Form;
import java.util.ArrayList;
import java.util.List;

/// Finds the codecs of a job that cannot do what it uses them for.
public final class CodecFlaws {
    private final List<Form.Flaw> found = new ArrayList<>();

    private CodecFlaws() {}

    /// Each flaw's text says where it is.
    public static List<Form.Flaw> in(Graph graph) {
        CodecFlaws flaws = new CodecFlaws();
        graph.nodes().forEach(flaws::visit);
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

    private void visit(Node node) {
        switch (node) {
            case Node.Source source -> {
                add(
                        "the keys of " + GraphShape.nameOf(source),
                        source.keyCodec().storedForm());
                add(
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
            case Node.Sink sink -> add("sink " + sink.topic(), sink.codec().storedForm());
            case Node.Transform _ -> {}
        }
    }

    private void add(String place, Form form) {
        form.flaws().forEach(flaw -> found.add(new Form.Flaw("in " + place + ", " + flaw.text(), flaw.tolerated())));
    }
}
