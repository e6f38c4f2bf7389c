package dev.tidewater.core.bin;

import static java.lang.invoke.MethodHandles.lookup;
import static java.util.Objects.requireNonNull;

import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Node;

/// Runs a map or a filter. It is a pattern; see [OperatorLink].
final class TransformLink extends OperatorLink {
    private static final Node.Transform NODE = constant(lookup(), 0);
    private static final String NAME = constant(lookup(), 1);
    private static final OperatorLink NEXT = constant(lookup(), 2);

    @Override
    void accept(Frame frame, Object key, Object value) {
        if (NODE.function() instanceof Envelope.Opener opener) {
            NEXT.accept(frame, key, requireNonNull(opener.apply(frame.envelope, value)));
            return;
        }
        String outer = frame.profiler.turnTo(NAME);
        Object result = NODE.function() instanceof CausedBy && frame.isTimer
                ? CausedBy.applyForTimer(NODE, key, value)
                : NODE.function().apply(key, value);
        frame.profiler.turnTo(outer);
        if (result != null) {
            NEXT.accept(frame, key, result);
        }
    }
}
