package dev.tidewater.api;

import dev.tidewater.api.graph.ChangePlace;
import dev.tidewater.api.graph.OwnTimers;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Keeps a join from giving a row that its table's topic has replaced, from the sixth rules on. It drops a change that
/// a later one has overtaken, and rejects the values of a key whose latest change was rejected.
record LatestRows<K, V, T, R>(LookingUp<K, V, T, R> rows)
        implements KeyedFunction<K, Either<TableChange<T>, V>, R>, OwnTimers {
    /// It is read only for a key without a row, so a new row need not remove it.
    private static final ValueState<Long> REJECTED_MS = new ValueState<>("last-rejected-change", Codecs.longs());

    /// For each partition, the key's latest change, for as long as an earlier one may still come.
    private static final MapState<Integer, byte[]> OVERTAKERS =
            new MapState<>("overtakers", Codecs.ints(), Codecs.bytes());

    @Override
    public List<State> states() {
        return List.of(rows.row(), REJECTED_MS, OVERTAKERS);
    }

    @Override
    public void onEvent(Either<TableChange<T>, V> either, Context<K, R> context) {
        switch (either) {
            case Either.Left<TableChange<T>, V>(TableChange<T> change) -> apply(change, context);
            case Either.Right<TableChange<T>, V>(V value) -> join(value, context);
        }
    }

    private void apply(TableChange<T> change, Context<K, R> context) {
        ChangePlace place = change.place();
        if (place != null) {
            ChangePlace overtaker = overtakerIn(place.partition(), context);
            if (overtaker != null && place.isBefore(overtaker)) {
                return;
            }
            if (place.overtakesToMs() > context.timeMs()) {
                context.put(OVERTAKERS, place.partition(), place.toBytes());
                context.setTimer(place.overtakesToMs() + 1, place.partition());
            }
        }
        rows.apply(change, context);
        if (change.wasRejected()) {
            context.put(REJECTED_MS, context.timeMs());
        } else if (change.row() == null) {
            context.remove(REJECTED_MS);
        }
    }

    private void join(V value, Context<K, R> context) {
        T found = context.get(rows.row());
        if (found == null && context.get(REJECTED_MS) != null) {
            throw new IllegalStateException(
                    "the key's row is not known, since the table's latest change to it was rejected: replace or delete the row");
        }
        rows.join(value, found, context);
    }

    @Override
    public void onTimer(long partition, Context<K, R> context) {
        ChangePlace overtaker = overtakerIn((int) partition, context);
        if (overtaker != null && overtaker.overtakesToMs() < context.timeMs()) {
            context.remove(OVERTAKERS, (int) partition);
        }
    }

    private static @Nullable ChangePlace overtakerIn(int partition, Context<?, ?> context) {
        byte[] bytes = context.get(OVERTAKERS, partition);
        return bytes == null ? null : ChangePlace.read(ByteBuffer.wrap(bytes));
    }

    @Override
    public boolean emitsOnTimers() {
        return false;
    }

    @Override
    public boolean wrapsJobsFunction() {
        return true;
    }
}
