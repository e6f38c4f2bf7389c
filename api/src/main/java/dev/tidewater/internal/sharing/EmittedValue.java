package dev.tidewater.internal.sharing;

/// A value that a function has emitted, and may go on to use. A reader's change to it cannot be hidden from that
/// function, so the call is stopped, and made again with a copy for each reader.
record EmittedValue<T>(SharedValue<T> shared, int node, Trials trials) implements Handout<T> {
    @Override
    public T next() {
        if (trials.copiesAfter(node)) {
            return shared.copy();
        }
        finish();
        return shared.value();
    }

    @Override
    public void finish() {
        if (!shared.changes().isEmpty()) {
            throw trials.stopAtEmit(node);
        }
    }
}
