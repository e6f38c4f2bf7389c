package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Use;
import dev.tidewater.internal.graph.CallMessage;
import dev.tidewater.internal.graph.CallMessage.Ending;
import dev.tidewater.internal.graph.CallMessage.Request;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;

/// Stands in for a [JobTester]'s callers. It loses no call, so it has no use for probes.
final class TestedCalls {
    private final Set<UUID> ended = new HashSet<>();

    /// @param answers takes a record's key and value
    <V> List<TestedCall<V>> openIn(List<Output> requests, Codec<V> codec, BiConsumer<byte[], byte[]> answers) {
        Codec<V> stored = codec.forUse(Use.STORED);
        List<TestedCall<V>> open = new ArrayList<>();
        for (Output output : requests) {
            if (Codecs.decode(CallMessage.CODEC, requireNonNull(output.value())) instanceof Request request
                    && !ended.contains(request.ticket().id())) {
                V value = FixedDefaults.during(() -> Codecs.decode(stored, request.value()));
                open.add(new TestedCall<>(request.ticket(), value, ending -> end(ending, answers)));
            }
        }
        return open;
    }

    private void end(Ending ending, BiConsumer<byte[], byte[]> answers) {
        ended.add(ending.ticket().id());
        answers.accept(ending.ticket().recordKey(), Codecs.encode(CallMessage.CODEC, ending));
    }
}
