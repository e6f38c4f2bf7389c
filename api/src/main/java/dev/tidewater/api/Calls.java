package dev.tidewater.api;

import dev.tidewater.internal.graph.CallMessage;
import dev.tidewater.internal.graph.CallNames;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.registry.Schemas;

/// Builds a [call][KeyedStream#call] from a source, a stage, a keyed function and a sink.
///
/// ```
/// values ──┬─► Calling ─┬─► results
/// answers ─┘            └─► requests ┄┄► a caller, who writes the answers
/// ```
final class Calls {
    /// The names of its counters may have 100.
    private static final int MOST_NAME_CHARS = 80;

    private Calls() {}

    static <K, V, R> KeyedStream<K, Called<V, R>> add(
            Flow flow, String name, Codec<K> keyCodec, Side<K, V> values, Service<V, R> service) {
        if (Rules.ofCaller() < Rules.SEVENTH) {
            throw new IllegalArgumentException(
                    "nodes before 0.7.0 cannot make the call '%s'. Try again once all nodes run this release"
                            .formatted(name));
        }
        if (name.length() > MOST_NAME_CHARS) {
            throw new IllegalArgumentException("the name of the call '" + name + "' has over 80 characters");
        }
        CallNames names = new CallNames(flow.jobName, name);
        Codec<K> keys = Schemas.inStage(
                names.stage(), () -> ProtobufKeys.around(keyCodec).forUse(Use.KEY));
        Side<K, CallMessage> replies = flow.source(
                        names.answers(), Codecs.bytes(), CallMessage.CODEC, Partitioning.JAVA)
                .by(reply -> Codecs.decode(keys, reply.ticket().key()), CallMessage.CODEC);
        // Each value reaches only one of the two readers.
        KeyedStream<K, Either<Called<V, R>, CallMessage>> both = flow.merge(names.stage(), keyCodec, values, replies)
                .process(name, new Calling<>(names, service, keys, values.codec))
                .unguarded();
        both.<CallMessage>transform(
                        (_, either) -> either instanceof Either.Right<?, CallMessage>(var right) ? right : null)
                .sink(names.requests(), CallMessage.CODEC);
        return both.transform((_, either) -> either instanceof Either.Left<Called<V, R>, ?>(var left) ? left : null);
    }
}
