package dev.tidewater.api;

import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.OwnTimers;
import dev.tidewater.internal.table.Rivals;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Keeps a join from giving a row that its table's topic has replaced, from the sixth rules on. It drops a change that
/// a later one has overtaken, and rejects the values of a key whose latest change was rejected.
record LatestRows<K, V, T, R>(LookingUp<K, V, T, R> rows, Predicate<K> hasNoBytes)
        implements KeyedFunction<K, Either<TableChange<T>, V>, R>, OwnTimers {
    /// It is read only for a key without a row, so a new row need not remove it.
    private static final ValueState<Long> REJECTED_MS = new ValueState<>("last-rejected-change", Codecs.longs());

    /// For each partition, the key's latest change, for as long as an earlier one may still come. Each has one
    /// timer.
    private static final MapState<Integer, byte[]> OVERTAKERS =
            new MapState<>("overtakers", Codecs.ints(), Codecs.bytes());

    /// It lasts for the millisecond of the rows that are loaded first.
    private static final ValueState<byte[]> RIVALS = new ValueState<>("loaded-rivals", Codecs.bytes());

    /// The tag of the timer that removes those. Any other tag is a partition.
    private static final long LOAD_ENDS = -1;

    /// That time of the last of those. A change with no place was copied before any that has one, by an earlier
    /// release.
    private static final ValueState<Long> OVERTAKES_TO_MS = new ValueState<>("overtakes-to", Codecs.longs());

    @Override
    public List<State> states() {
        return List.of(rows.row(), REJECTED_MS, OVERTAKERS, OVERTAKES_TO_MS, RIVALS);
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
        boolean counts = place == null
                ? context.get(OVERTAKES_TO_MS) == null
                : place.isLoaded() ? winsLoad(place, context) : isLatest(place, context);
        if (!counts) {
            return;
        }
        rows.apply(change, context);
        if (change.wasRejected()) {
            context.put(REJECTED_MS, context.timeMs());
        } else if (change.row() == null) {
            context.remove(REJECTED_MS);
        }
    }

    private static boolean winsLoad(ChangePlace place, Context<?, ?> context) {
        Rivals rivals = new Rivals(context.get(RIVALS));
        boolean wins = rivals.admit(place.partition(), place.offset(), place.loadedStampMs());
        context.put(RIVALS, rivals.toBytes());
        context.setTimer(context.timeMs() + 1, LOAD_ENDS);
        return wins;
    }

    private static boolean isLatest(ChangePlace place, Context<?, ?> context) {
        ChangePlace overtaker = overtakerIn(place.partition(), context);
        if (overtaker != null && place.isBefore(overtaker)) {
            return false;
        }
        if (place.overtakesToMs() > context.timeMs()) {
            context.put(OVERTAKERS, place.partition(), place.toBytes());
            context.put(OVERTAKES_TO_MS, place.overtakesToMs());
            if (overtaker == null) {
                context.setTimer(place.overtakesToMs() + 1, place.partition());
            }
        }
        return true;
    }

    private void join(V value, Context<K, R> context) {
        T found = context.get(rows.row());
        if (found == null && context.get(REJECTED_MS) != null) {
            throw new IllegalStateException(
                    "the key's row is not known, since the table's latest change to it was rejected: replace or delete the row");
        }
        if (found == null && hasNoBytes.test(context.key())) {
            throw new IllegalStateException(
                    "the key's row is not known, since Protobuf writes a key of defaults with no bytes, and the table takes no change with an empty key");
        }
        rows.join(value, found, context);
    }

    @Override
    public void onTimer(long tag, Context<K, R> context) {
        if (tag == LOAD_ENDS) {
            context.remove(RIVALS);
            return;
        }
        ChangePlace overtaker = overtakerIn((int) tag, context);
        if (overtaker != null && overtaker.overtakesToMs() >= context.timeMs()) {
            context.setTimer(overtaker.overtakesToMs() + 1, tag);
            return;
        }
        context.remove(OVERTAKERS, (int) tag);
        Long lastMs = context.get(OVERTAKES_TO_MS);
        if (lastMs != null && lastMs < context.timeMs()) {
            context.remove(OVERTAKES_TO_MS);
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
