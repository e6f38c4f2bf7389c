package dev.tidewater.sim.workload;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import java.util.List;

/// Later versions of any job. Each marks every output and changes the numbers that its functions take in, so a step
/// that runs under the wrong version shows. All of its functions count as having timers, unlike the first version's.
public final class Editions {
    private Editions() {}

    /// The version whose id is a number, as text.
    public static Graph of(Graph first, String id) {
        int mark = Integer.parseInt(id);
        return new Graph(
                first.name(),
                first.nodes().stream()
                        .map(node -> switch (node) {
                            case Node.Sink sink ->
                                new Node.Sink(sink.id(), sink.input(), sink.topic(), new Marked(sink.codec(), mark));
                            case Node.Keyed keyed ->
                                new Node.Keyed(
                                        keyed.id(), keyed.input(), keyed.name(), new Salted(keyed.function(), mark));
                            case Node.Source _, Node.Transform _, Node.Exchange _ -> node;
                        })
                        .toList());
    }

    private record Marked(Codec<Object> codec, int mark) implements Codec<Object> {
        @Override
        public String type() {
            return codec.type();
        }

        @Override
        public void encode(Object value, ByteWriter out) {
            codec.encode(value, out);
            out.putInt(mark);
        }

        @Override
        public Object decode(byte[] bytes, int offset, int length) {
            return codec.decode(bytes, offset, length - Integer.BYTES);
        }
    }

    private record Salted(KeyedFunction<Object, Object, Object> function, int mark)
            implements KeyedFunction<Object, Object, Object> {
        @Override
        public List<State> states() {
            return function.states();
        }

        @Override
        public void onEvent(Object value, Context<Object, Object> context) {
            function.onEvent(value instanceof Long number ? (Object) (number ^ mark) : value, context);
        }

        @Override
        public void onTimer(long tag, Context<Object, Object> context) {
            function.onTimer(tag, context);
        }
    }
}
