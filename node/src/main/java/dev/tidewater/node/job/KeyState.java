package dev.tidewater.node.job;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.ListState;
import dev.tidewater.api.MapState;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.StateWriter;
import dev.tidewater.api.StateWriter.Timer;
import dev.tidewater.api.TableView;
import dev.tidewater.api.TimeToLive;
import dev.tidewater.api.Timeouts;
import dev.tidewater.api.Timers;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.internal.graph.ExpiringStates;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// What one operator has for one key, in memory, on its way out of a savepoint or into one.
final class KeyState<K> implements Context<K, Void> {
    private final Node.Keyed operator;
    private final K key;
    private final long timeMs;

    /// By state and entry.
    private final Map<String, Map<ByteBuffer, byte[]>> values = new LinkedHashMap<>();

    private final Set<Timer> timers = new LinkedHashSet<>();

    KeyState(Node.Keyed operator, K key, long timeMs) {
        this.operator = operator;
        this.key = key;
        this.timeMs = timeMs;
        operator.function().states().forEach(state -> values.put(state.name(), new LinkedHashMap<>()));
    }

    void add(Item item) {
        if (item instanceof Item.Value value) {
            valuesOf(value.state())
                    .put(ByteBuffer.wrap(value.entry().toArray()), value.value().toArray());
        } else if (item instanceof Item.Timer timer) {
            timers.add(new Timer(timer.timeMs(), timer.tag()));
        }
    }

    void showTo(Slice keyBytes, Item.Sink sink) throws IOException {
        for (Map.Entry<String, Map<ByteBuffer, byte[]>> state : values.entrySet()) {
            for (Map.Entry<ByteBuffer, byte[]> entry : state.getValue().entrySet()) {
                sink.accept(new Item.Value(
                        operator.name(),
                        state.getKey(),
                        keyBytes,
                        Slice.of(entry.getKey().array()),
                        Slice.of(entry.getValue())));
            }
        }
        for (Timer timer : timers) {
            sink.accept(new Item.Timer(operator.name(), keyBytes, timer.timeMs(), timer.tag()));
        }
    }

    /// As the job's function sees it. A time to live keeps other states, and timers of its own.
    Context<K, Void> view() {
        return operator.function() instanceof ExpiringStates expiring ? expiring.viewOf(this) : this;
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each entry wraps a whole array.
    StateWriter.Saved<K> saved() {
        return new StateWriter.Saved<>() {
            @Override
            public K key() {
                return key;
            }

            @Override
            public <T> @Nullable T get(ValueState<T> state) {
                return view().get(state);
            }

            @Override
            public <M, T> Map<M, T> entries(MapState<M, T> state) {
                Map<M, T> all = new LinkedHashMap<>();
                for (ByteBuffer bytes : List.copyOf(valuesOf(state.name()).keySet())) {
                    M entry = Codecs.decode(state.keyCodec(), bytes.array());
                    Optional.ofNullable(view().get(state, entry)).ifPresent(value -> all.put(entry, value));
                }
                return all;
            }

            @Override
            public <M extends Comparable<? super M>, T> Iterable<Map.Entry<M, T>> entries(SortedMapState<M, T> state) {
                return view().map(state);
            }

            @Override
            public <T> List<T> elements(ListState<T> state) {
                return view().list(state).toList();
            }

            @Override
            public List<Timer> timeouts() {
                Set<Long> tags = values.containsKey(Timeouts.STATE.name())
                        ? entries(Timeouts.STATE).keySet()
                        : Set.of();
                return tags.stream()
                        .flatMap(tag -> timeoutMs(tag).stream().mapToObj(dueMs -> new Timer(dueMs, tag)))
                        .toList();
            }

            @Override
            public List<Timer> timers() {
                Set<Timer> deleted = values.containsKey(Timers.DELETABLE.name())
                        ? entries(Timers.DELETABLE).keySet()
                        : Set.of();
                return timers.stream()
                        .filter(timer -> !deleted.contains(timer))
                        .filter(timer -> !(operator.function() instanceof OwnTimers own && own.isOwnTimer(timer.tag())))
                        .filter(timer ->
                                !(operator.function() instanceof ExpiringStates) || timer.tag() >= TimeToLive.LEAST_TAG)
                        .toList();
            }
        };
    }

    @Override
    public K key() {
        return key;
    }

    @Override
    public <T> T get(TableView<T> view) {
        throw new UnsupportedOperationException("only a running job can read a shared table");
    }

    @Override
    public long timeMs() {
        return timeMs;
    }

    /// Showing state is no input.
    @Override
    public void count(String name, long amount) {}

    @Override
    public void emit(Void value) {
        throw new IllegalArgumentException("a savepoint holds no output");
    }

    @Override
    public void setTimer(long dueMs, long tag) {
        if (dueMs <= timeMs) {
            throw new IllegalArgumentException("a timer for " + dueMs + " is not later than " + timeMs);
        }
        timers.add(new Timer(dueMs, tag));
    }

    @Override
    public <T> @Nullable T get(ValueState<T> state) {
        return read(state, ByteBuffer.allocate(0), state.codec());
    }

    @Override
    public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
        return read(state, bytesOf(state, entry), state.codec());
    }

    @Override
    public <T> void put(ValueState<T> state, T value) {
        write(state, ByteBuffer.allocate(0), Codecs.encode(state.codec(), value));
    }

    @Override
    public <M, T> void put(MapState<M, T> state, M entry, T value) {
        write(state, bytesOf(state, entry), Codecs.encode(state.codec(), value));
    }

    @Override
    public void remove(ValueState<?> state) {
        valuesOf(state.name()).remove(ByteBuffer.allocate(0));
    }

    @Override
    public <M> void remove(MapState<M, ?> state, M entry) {
        valuesOf(state.name()).remove(bytesOf(state, entry));
    }

    private static <M> ByteBuffer bytesOf(MapState<M, ?> state, M entry) {
        return ByteBuffer.wrap(Codecs.encode(state.keyCodec(), entry));
    }

    private <T> @Nullable T read(State state, ByteBuffer entry, Codec<T> codec) {
        byte[] value = valuesOf(state.name()).get(entry);
        return value == null ? null : Codecs.decode(codec, value);
    }

    private void write(State state, ByteBuffer entry, byte[] value) {
        if (entry.remaining() + value.length > Graph.MAX_RECORD_BYTES) {
            throw new IllegalArgumentException(
                    "a value of '" + state.name() + "' has more than " + Graph.MAX_RECORD_BYTES + " bytes");
        }
        valuesOf(state.name()).put(entry, value);
    }

    private Map<ByteBuffer, byte[]> valuesOf(String state) {
        Map<ByteBuffer, byte[]> found = values.get(state);
        if (found == null) {
            throw new IllegalArgumentException("operator '%s' has no state '%s'".formatted(operator.name(), state));
        }
        return found;
    }
}
