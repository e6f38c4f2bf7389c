import dev.tidewater.api.*;
import dev.tidewater.internal.graph.*;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Telemetry;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.Consumer;

/// Times the fleet job's own share of an event: its codecs and functions, over state in plain arrays with no timers.
///
/// Run with the fleet, API and Protobuf jars on the class path.
public class FleetCost {
    static final int VEHICLES = 1000;
    static final ByteWriter OUT = new ByteWriter();
    static Object key;
    static int vehicle;

    /// Gives each vehicle one value for each state, which is enough for one cell and one window.
    record Cells(State first, byte[][] stored, Consumer<Object> next) implements Context<Object, Object> {
        public Object key() { return key; }
        public long timeMs() { return 1_800_000_000_000L; }
        public void emit(Object value) { next.accept(value); }
        public void setTimer(long timeMs, long tag) {}
        public <T> T get(ValueState<T> state) { return read(state, state.codec()); }
        public <T> void put(ValueState<T> state, T value) { write(state, state.codec(), value); }
        public void remove(ValueState<?> state) { throw new UnsupportedOperationException(); }
        public <M> void remove(MapState<M, ?> state, M entry) { throw new UnsupportedOperationException(); }

        public <M, T> T get(MapState<M, T> state, M entry) {
            encode(state.keyCodec(), entry);
            return read(state, state.codec());
        }

        public <M, T> void put(MapState<M, T> state, M entry, T value) {
            encode(state.keyCodec(), entry);
            write(state, state.codec(), value);
        }

        <T> T read(State state, Codec<T> codec) {
            byte[] bytes = stored[2 * vehicle + (state == first ? 0 : 1)];
            return bytes == null ? null : Codecs.decode(codec, bytes);
        }

        <T> void write(State state, Codec<T> codec, T value) {
            encode(codec, value);
            int at = 2 * vehicle + (state == first ? 0 : 1);
            if (stored[at] == null) stored[at] = new byte[OUT.length()];
            System.arraycopy(OUT.array(), 0, stored[at], 0, OUT.length());
        }
    }

    static <T> void encode(Codec<T> codec, T value) {
        OUT.truncate(0);
        codec.encode(value, OUT);
    }

    static Consumer<Object> readers(Graph graph, int input) {
        List<Consumer<Object>> readers = new ArrayList<>();
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Transform transform && transform.input() == input) {
                Consumer<Object> next = readers(graph, node.id());
                readers.add(value -> {
                    Object result = transform.function().apply(key, value);
                    if (result != null) next.accept(result);
                });
            } else if (node instanceof Node.Keyed keyed && keyed.input() == input) {
                var cells = new Cells(keyed.function().states().getFirst(), new byte[2 * VEHICLES][], readers(graph, node.id()));
                readers.add(value -> keyed.function().onEvent(value, cells));
            } else if (node instanceof Node.Sink sink && sink.input() == input) {
                readers.add(value -> encode(sink.codec(), value));
            }
        }
        return readers.stream().reduce(Consumer::andThen).orElse(_ -> {});
    }

    public static void main(String[] args) {
        Graph graph = Flow.graphOf(new FleetJob(), Map.of());
        Node.Source source = (Node.Source) graph.nodes().getFirst();
        Consumer<Object> job = readers(graph, 0);
        SplittableRandom random = new SplittableRandom(1);
        byte[][] keys = new byte[VEHICLES][];
        Arrays.setAll(keys, n -> ("vehicle-" + n).getBytes());
        byte[][] events = new byte[10_007][];
        Arrays.setAll(events, n -> Telemetry.newBuilder()
                .setSeq(n).setDeviceTimeMs(1_800_000_000_000L + n).setFleet(7).setLatE6(59_300_000).setLonE6(18_000_000)
                .addAllSignals(random.ints(8, 0, 4096).boxed().toList()).setSentUs(1_800_000_000_000_000L)
                .build().toByteArray());
        var cpu = ManagementFactory.getThreadMXBean();
        long[] ns = new long[9];
        for (int round = -3; round < ns.length; round++) {
            long start = cpu.getCurrentThreadCpuTime();
            for (int n = 0; n < 500_000; n++) {
                vehicle = n % VEHICLES;
                key = Codecs.decode(source.keyCodec(), keys[vehicle]);
                job.accept(Codecs.decode(source.valueCodec(), events[n % events.length]));
            }
            if (round >= 0) ns[round] = (cpu.getCurrentThreadCpuTime() - start) / 500_000;
        }
        Arrays.sort(ns);
        System.out.printf("median %d ns (%d to %d)%n", ns[4], ns[0], ns[8]);
    }
}
