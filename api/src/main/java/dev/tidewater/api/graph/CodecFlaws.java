package dev.tidewater.api.graph;

import dev.tidewater.api.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Finds the codecs of a job that cannot do what it uses them for.
public final class CodecFlaws {
    /// Flaws are known by their texts, and this is that of a state's class with fields that its JSON leaves out.
    private static final Pattern DROPPED_FROM_STATE = Pattern.compile("(in state .*), JSON would drop (.*): add .*");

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

    /// Names the fields that a job of the first [Edition] may not keep in its state, and how an upgrade settles each.
    public static List<String> resetFieldsIn(Graph graph) {
        return in(graph).stream()
                .map(flaw -> DROPPED_FROM_STATE.matcher(flaw.text()))
                .filter(Matcher::matches)
                .map(flaw ->
                        ("%s, each read may reset %s, in the JSON of a job that Tidewater 0.1.0 created. In an upgrade,"
                                        + " make a field transient if it is a cache or a setter restores it, and give any other"
                                        + " @JsonProperty and a type that is not primitive")
                                .formatted(flaw.group(1), flaw.group(2)))
                .toList();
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
