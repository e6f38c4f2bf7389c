package dev.tidewater.core.bin;

import static java.lang.invoke.MethodHandles.lookup;

import dev.tidewater.internal.sharing.Fork;
import dev.tidewater.internal.sharing.Handout;

/// Gives a value to readers that must not see each other's changes. It is a pattern; see [OperatorLink].
final class GuardedForkLink extends OperatorLink {
    private static final Fork FORK = constant(lookup(), 0);
    private static final OperatorLink[] READERS = constant(lookup(), 1);

    @Override
    void accept(Frame frame, Object key, Object value) {
        Handout<Object> handout = FORK.open(value);
        for (OperatorLink reader : READERS) {
            reader.accept(frame, key, handout.next());
        }
        handout.finish();
    }
}
