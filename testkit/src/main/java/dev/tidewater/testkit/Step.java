package dev.tidewater.testkit;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Headers;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.internal.graph.CausedBy;
import dev.tidewater.internal.graph.Counters;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.sharing.Handout;
import dev.tidewater.internal.table.TableVersion;
import dev.tidewater.testkit.Store.Cell;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// Takes one event or timer through one stage. Its effects stay here until [#commit], so a step that throws leaves
/// no trace.
final class Step {
    private final Topology topology;
    private final Store store;
    private final Inheritance inheritance;
    private final ColdCells cold;
    private final SharedParts.InCall sharedParts;
    private final TableVersion tables;
    private final Guard guard;
    private final Lane lane;
    private final long timeMs;
    private final byte[] cause;
    private final Bytes keyBytes;
    private final Object key;

    private final Map<Cell, @Nullable Bytes> writes = new HashMap<>();
    private final List<Timer> timers = new ArrayList<>();
    private final List<Output> outputs = new ArrayList<>();
    private final List<ExchangeRecord> exchanged = new ArrayList<>();
    private final Map<String, Long> counts = new HashMap<>();
    private Envelope envelope = Envelope.NONE;
    private boolean isTimer;
    private long outputBytes;
    private long writtenBytes;

    Step(
            Topology topology,
            Store store,
            Inheritance inheritance,
            ColdCells cold,
            SharedParts.InCall sharedParts,
            TableVersion tables,
            Guard guard,
            Lane lane,
            long timeMs,
            byte[] cause,
            Bytes keyBytes,
            Object key) {
        this.topology = topology;
        this.store = store;
        this.inheritance = inheritance;
        this.cold = cold;
        this.sharedParts = sharedParts;
        this.tables = tables;
        this.guard = guard;
        this.lane = lane;
        this.timeMs = timeMs;
        this.cause = cause;
        this.keyBytes = keyBytes;
        this.key = key;
    }

    /// Passes on the value of a stage's record.
    void receive(int root, Object value, Envelope itsEnvelope) {
        envelope = itsEnvelope;
        pass(root, value);
    }

    /// Gives a value that node `from` made to each node that reads it, depth first.
    private void pass(int from, Object made) {
        requireNonNull(made, "a value is null");
        List<Node> readers = topology.readersOf(from);
        Handout<Object> handout = topology.forkAfter(from).open(made);
        for (Node reader : readers) {
            Object value = handout.next();
            switch (reader) {
                case Node.Transform transform -> {
                    Object result = isTimer
                            ? CausedBy.applyForTimer(transform, key, value)
                            : transform
                                    .function()
                                    .apply(transform.function() instanceof Envelope.Opener ? envelope : key, value);
                    if (result != null) {
                        pass(transform.id(), result);
                    }
                }
                case Node.Keyed keyed -> keyed.function().onEvent(value, new NodeContext(keyed));
                case Node.Sink sink -> {
                    byte[] bytes = encodeOutput(sink.codec(), value, keyBytes.array().length);
                    outputs.add(
                            sink.kind() == Node.Sink.Kind.VALUES
                                    ? new Output(sink.topic(), lane, timeMs, keyBytes.array(), bytes, null)
                                    : unpack(sink.topic(), bytes));
                }
                case Node.Exchange exchange ->
                    exchange.feeds().stream()
                            .filter(feed -> feed.input() == from)
                            .forEach(feed -> send(exchange, feed.key().apply(value), value));
                case Node.Source source -> throw new AssertionError(source + " reads no node");
            }
        }
        handout.finish();
    }

    private Output unpack(String topic, byte[] packed) {
        ByteBuffer in = ByteBuffer.wrap(packed);
        int length = in.getInt();
        byte[] value = length < 0 ? null : new byte[length];
        if (value != null) {
            in.get(value);
        }
        Headers headers = Headers.CODEC.decode(packed, in.position(), in.remaining());
        return new Output(topic, lane, timeMs, keyBytes.array(), value, null, headers);
    }

    void fire(Timer timer) {
        isTimer = true;
        Node.Keyed keyed = requireNonNull(topology.operator(timer.node()));
        keyed.function().onTimer(timer.tag(), new NodeContext(keyed));
    }

    private void send(Node.Exchange exchange, Object newKey, Object value) {
        byte[] newKeyBytes = Codecs.encode(exchange.keyCodec(), requireNonNull(newKey, "a new key is null"));
        if (newKeyBytes.length == 0) {
            throw new IllegalArgumentException("the key for stage '" + exchange.name() + "' is empty");
        }
        byte[] itsCause = Causes.ofRecord(cause, exchanged.size());
        // A cluster sends a kind, the time and the cause, which has a timer's key, as part of the value.
        ByteWriter head = new ByteWriter();
        head.putByte(0);
        head.putVarint(timeMs);
        head.putVarint(itsCause.length + 1L);
        int takenBytes = newKeyBytes.length + head.length() + itsCause.length;
        exchanged.add(new ExchangeRecord(
                topology.stageOf(exchange.id()),
                timeMs,
                itsCause,
                newKeyBytes,
                encodeOutput(exchange.valueCodec(), value, takenBytes)));
    }

    private byte[] encodeOutput(Codec<Object> codec, Object value, int keyLength) {
        byte[] bytes = encode(codec, value, keyLength);
        outputBytes += keyLength + bytes.length;
        guard.checkEffects("outputs", outputs.size() + exchanged.size() + 1, outputBytes);
        return bytes;
    }

    private void change(Cell cell, @Nullable Bytes value) {
        writtenBytes += writes.containsKey(cell) ? 0 : cell.entry().array().length;
        writtenBytes += lengthOf(value) - lengthOf(writes.put(cell, value));
        guard.checkEffects("changes of state", writes.size(), writtenBytes);
    }

    private static int lengthOf(@Nullable Bytes value) {
        return value == null ? 0 : value.array().length;
    }

    private static <T> byte[] encode(Codec<T> codec, T value, int keyLength) {
        byte[] bytes = Codecs.encode(codec, value);
        if (bytes.length > Graph.MAX_RECORD_BYTES - keyLength) {
            throw new IllegalArgumentException("a key and value have more than " + Graph.MAX_RECORD_BYTES + " bytes");
        }
        return bytes;
    }

    void commit(Consumer<Output> onOutput, Consumer<ExchangeRecord> onExchange) {
        writes.forEach((cell, value) -> {
            inheritance.onWritten(cell);
            if (value == null) {
                store.cells().remove(cell);
            } else {
                store.cells().put(cell, value);
            }
        });
        sharedParts.commit();
        store.timers().addAll(timers);
        counts.forEach((name, amount) -> store.counters().merge(name, amount, Long::sum));
        outputs.forEach(onOutput);
        exchanged.forEach(onExchange);
    }

    private final class NodeContext implements Context<Object, Object> {
        private final Node.Keyed node;
        private final int number;

        NodeContext(Node.Keyed node) {
            this.node = node;
            this.number = topology.graph().numberOf(node);
        }

        @Override
        public Object key() {
            return key;
        }

        @Override
        public long timeMs() {
            return timeMs;
        }

        @Override
        public void emit(Object value) {
            pass(node.id(), value);
        }

        @Override
        public void setTimer(long atMs, long tag) {
            if (atMs <= timeMs) {
                throw new IllegalArgumentException("a timer for " + atMs + " is not later than " + timeMs);
            }
            timers.add(new Timer(atMs, keyBytes, number, tag));
            guard.checkEffects("timers", timers.size(), (long) timers.size() * keyBytes.array().length);
        }

        @Override
        public <T> @Nullable T get(ValueState<T> state) {
            return read(cell(state, Bytes.EMPTY), state.codec());
        }

        @Override
        public <M, T> @Nullable T get(MapState<M, T> state, M entry) {
            return read(entryCell(state, entry), state.codec());
        }

        @Override
        public <T> void put(ValueState<T> state, T value) {
            write(cell(state, Bytes.EMPTY), state.codec(), value);
        }

        @Override
        public <M, T> void put(MapState<M, T> state, M entry, T value) {
            write(entryCell(state, entry), state.codec(), value);
        }

        @Override
        public void remove(ValueState<?> state) {
            change(cell(state, Bytes.EMPTY), null);
        }

        @Override
        public <M> void remove(MapState<M, ?> state, M entry) {
            change(entryCell(state, entry), null);
        }

        @Override
        public <T> T get(TableView<T> view) {
            return tables.get(view);
        }

        @Override
        public void count(String name, long amount) {
            Counters.check(name, amount);
            counts.merge(name, amount, Long::sum);
        }

        private <M> Cell entryCell(MapState<M, ?> state, M entry) {
            return cell(state, new Bytes(Codecs.encode(state.keyCodec(), entry)));
        }

        private Cell cell(State state, Bytes entry) {
            for (State declared : topology.statesOf(node.id())) {
                if (declared.name().equals(state.name())) {
                    return new Cell(
                            keyBytes, number, topology.graph().numbering().cellsOf(node.name(), state.name()), entry);
                }
            }
            throw new IllegalArgumentException("state '" + state.name() + "' is missing from the function's states()");
        }

        private <T> @Nullable T read(Cell cell, Codec<T> codec) {
            if (!writes.containsKey(cell)) {
                inheritance.onRead(cell);
                cold.onRead(cell);
            }
            Bytes bytes =
                    writes.containsKey(cell) ? writes.get(cell) : store.cells().get(cell);
            if (bytes == null) {
                return null;
            }
            T value = Codecs.decode(codec, bytes.array());
            sharedParts.onRead(cell, value);
            return value;
        }

        private <T> void write(Cell cell, Codec<T> codec, T value) {
            int keyLength = keyBytes.array().length + cell.entry().array().length;
            change(cell, new Bytes(encode(codec, value, keyLength)));
            sharedParts.onPut(cell, codec, value);
        }
    }
}
