package dev.tidewater.internal.graph;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import java.util.List;

/// Stands in for a stage that a job has, and one of its versions lacks. Nothing reads it, and it rejects any input
/// that does not wait for a later version.

final class Vacancy implements Codec<Object> {
    private final Wiring.Stage stage;

    private Vacancy(Wiring.Stage stage) {
        this.stage = stage;
    }

    @SuppressWarnings("unchecked") // No operator gets its keys.
    static Node root(int id, Wiring.Stage stage) {
        Codec<Object> keys = (Codec<Object>) (Codec<?>) Codecs.bytes();
        return stage.kind() == Wiring.Kind.EXCHANGE
                ? new Node.Exchange(id, List.of(), stage.name(), keys, new Vacancy(stage))
                : new Node.Source(id, stage.name(), null, keys, new Vacancy(stage));
    }

    static boolean isAt(Node node) {
        return (node instanceof Node.Source source && source.valueCodec() instanceof Vacancy)
                || (node instanceof Node.Exchange exchange && exchange.valueCodec() instanceof Vacancy);
    }

    @Override
    public String type() {
        return "nothing";
    }

    @Override
    public void encode(Object value, ByteWriter out) {
        throw refusal();
    }

    @Override
    public Object decode(byte[] bytes, int offset, int length) {
        throw refusal();
    }

    private IllegalArgumentException refusal() {
        return new IllegalArgumentException("the job's version at this time has no " + stage.inWords());
    }
}
