package dev.tidewater.core.bin;

import static java.lang.invoke.MethodHandles.lookup;
import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.internal.graph.Node;

/// Encodes a value, with its new key, for an exchange. It is a pattern; see [OperatorLink].
final class SendLink extends OperatorLink {
    private static final Node.Exchange EXCHANGE = constant(lookup(), 0);
    private static final Node.Feed FEED = constant(lookup(), 1);
    private static final String NAME = constant(lookup(), 2);
    private static final int CHANNEL = constant(lookup(), 3);

    @Override
    void accept(Frame frame, Object key, Object value) {
        String outer = frame.profiler.turnTo(NAME);
        ByteWriter bytes = frame.effects.bytes;
        int keyAt = bytes.length();
        EXCHANGE.keyCodec().encode(requireNonNull(FEED.key().apply(value), "a new key is null"), bytes);
        int valueAt = bytes.length();
        if (valueAt == keyAt) {
            throw new IllegalArgumentException("the key for stage '" + EXCHANGE.name() + "' is empty");
        }
        frame.writeExchangeHead();
        EXCHANGE.valueCodec().encode(value, bytes);
        frame.effects.addOutput(CHANNEL, keyAt, valueAt);
        frame.profiler.turnTo(outer);
    }
}
