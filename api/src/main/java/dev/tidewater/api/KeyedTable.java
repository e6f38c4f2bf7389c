package dev.tidewater.api;

import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.RejectedChange;
import dev.tidewater.internal.graph.Rules;
import org.jspecify.annotations.Nullable;

/// The latest value of each key of a topic of any size, from [Flow#keyedTable]. Its rows are state of each stage that
/// joins with it.
public final class KeyedTable<K, V> {
    /// Stands for a record with a null value.
    enum Tombstone {
        DELETED
    }

    final Codec<K> keyCodec;
    final Codec<V> valueCodec;
    private final KeyedStream<K, Object> records;

    KeyedTable(KeyedStream<K, Object> records, Codec<K> keyCodec, Codec<V> valueCodec) {
        this.records = records;
        this.keyCodec = keyCodec;
        this.valueCodec = valueCodec;
    }

    Side<K, TableChange<V>> changes() {
        KeyedStream<K, TableChange<V>> changes = Rules.ofCaller() >= Rules.SIXTH
                ? records.opened((envelope, value) -> changeOf(value, ChangePlace.in((Envelope) envelope)))
                : records.map(value -> changeOf(value, null));
        return changes.byKey(new TableChangeCodec<>(Codecs.listOf(valueCodec)));
    }

    @SuppressWarnings("unchecked")
    private TableChange<V> changeOf(Object value, @Nullable ChangePlace place) {
        boolean wasRejected = value instanceof RejectedChange;
        return new TableChange<>(wasRejected || value instanceof Tombstone ? null : (V) value, wasRejected, place);
    }
}
