package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.SharedTable;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableDraft;
import dev.tidewater.internal.table.TableHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Takes the records that a [JobTester] is sent for its shared tables.
final class TestedTables {
    private final Map<String, DeclaredTable<?, ?>> declared = new HashMap<>();
    private final List<TableHistory> histories;
    private final TestedRegistry registry;
    private boolean isLoading = true;

    TestedTables(Graph graph, TestedRegistry registry, List<TableHistory> histories) {
        this.registry = registry;
        this.histories = histories;
        takeCodecsOf(graph);
    }

    void takeCodecsOf(Graph version) {
        version.tables().forEach(table -> declared.put(table.topic(), table));
    }

    boolean has(String topic) {
        return declared.containsKey(topic);
    }

    /// From now on, changes wait for their table's delay.
    void endLoading() {
        isLoading = false;
    }

    void send(String topic, long clockMs, Object key, @Nullable Object value) {
        DeclaredTable<?, ?> table = requireNonNull(declared.get(topic));
        sendBytes(
                topic,
                clockMs,
                encode(table.keyCodec(), key),
                value == null ? null : encode(table.valueCodec(), value));
    }

    @SuppressWarnings("unchecked")
    private byte[] encode(Codec<?> codec, Object value) {
        return FixedDefaults.during(() -> Codecs.encode(registry.clientOf((Codec<Object>) codec), value));
    }

    void sendBytes(String topic, long clockMs, byte @Nullable [] key, byte @Nullable [] value) {
        long fromMs =
                isLoading ? Long.MIN_VALUE : requireNonNull(declared.get(topic)).effectiveMs(clockMs);
        TableDraft draft = new TableDraft(
                histories.getFirst().at(fromMs).tables().getOrDefault(topic, Rows.NONE),
                SharedTable.MAX_BYTES,
                requireNonNull(declared.get(topic)).hasJsonKeys());
        String refusal = draft.put(key == null ? null : key.clone(), value == null ? null : value.clone());
        if (refusal != null) {
            throw new IllegalArgumentException(
                    "shared table '%s' refuses the record, since %s".formatted(topic, refusal));
        }
        Rows rows = draft.rows();
        histories.forEach(history -> history.set(topic, fromMs, rows));
    }
}
