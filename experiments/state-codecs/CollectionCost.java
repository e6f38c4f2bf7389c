package dev.tidewater.core.bin;

import dev.tidewater.api.*;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.*;
import java.util.function.*;

/// Prints the thread's CPU time for each value that a key gathers and gives back, as it holds ever more. It drives a
/// worker's `BinRunner` with cells on the heap, so it leaves out Kafka and the storage engine. `run` builds it.
public class CollectionCost {
    static final Codec<Long> LONGS = Codecs.longs();
    static final ListState<Long> LIST = new ListState<>("list", LONGS);
    static final SortedMapState<Long, Long> MAP = new SortedMapState<>("map", LONGS, LONGS);
    static final Duration ROUND = Duration.ofSeconds(1);

    record Steps(State state, BiConsumer<Long, Context<String, Long>> add, ToLongFunction<Context<String, Long>> take)
            implements KeyedFunction<String, Long, Long> {
        public List<State> states() { return List.of(state); }

        public void onEvent(Long value, Context<String, Long> context) {
            add.accept(value, context);
            if (value == 1) context.setTimer(context.timeMs() + 500, 0);
        }

        public void onTimer(long tag, Context<String, Long> context) { if (tag == 0) context.emit(take.applyAsLong(context)); }
    }

    static long sum(Iterable<Long> all) {
        long sum = 0;
        for (long each : all) sum += each;
        return sum;
    }

    public static void main(String[] args) {
        Steps list = new Steps(LIST, (value, context) -> context.list(LIST).add(value), context -> {
            long sum = sum(context.list(LIST));
            context.list(LIST).clear();
            return sum;
        });
        Steps map = new Steps(MAP, (value, context) -> context.map(MAP).put(value * 7919 % 1_000_003, value), context -> {
            long sum = 0;
            for (var entry : context.map(MAP)) sum += entry.getValue();
            context.map(MAP).clear();
            return sum;
        });
        Steps timers = new Steps(dev.tidewater.api.Timers.DELETABLE, (value, context) -> {
            context.setTimer(context.timeMs() + 400, value);
            context.deleteTimer(context.timeMs() + 400, value);
        }, _ -> 0);
        Aggregate<Long, List<Long>> listing = new Aggregate<>(Codecs.listOf(LONGS), value -> new ArrayList<>(List.of(value)), (all, value) -> {
            all.add(value);
            return all;
        });
        Map<String, UnaryOperator<KeyedStream<String, Long>>> cases = new LinkedHashMap<>();
        cases.put("aggregate", in -> in.window("w", Windows.tumbling(ROUND), listing).map(all -> sum(all.value())));
        cases.put("collect", in -> in.collect("w", Windows.tumbling(ROUND), LONGS).map(all -> sum(all.value())));
        cases.put("sessions", in -> in.collectSessions("w", ROUND.dividedBy(2), LONGS).map(all -> sum(all.value())));
        cases.put("list", in -> in.process("f", list));
        cases.put("list+life", in -> in.process("f", list, LIST.expiresAfter(ROUND)));
        cases.put("map", in -> in.process("f", map));
        cases.put("map+life", in -> in.process("f", map, MAP.expiresAfter(ROUND)));
        cases.put("timers", in -> in.process("f", timers));
        cases.forEach((name, operator) -> {
            boolean isQuadratic = name.equals("aggregate");
            StringBuilder row = new StringBuilder(name);
            time(operator, 100, isQuadratic ? 20_000 : 100_000, name.equals("timers"));
            for (int size = 100; size <= (isQuadratic ? 10_000 : 100_000); size *= 10) {
                row.append(" %d:%.1f".formatted(size, time(operator, size, isQuadratic ? 10_000 : 100_000, name.equals("timers"))));
            }
            System.out.println(row);
        });
    }

    static double time(UnaryOperator<KeyedStream<String, Long>> operator, int size, int events, boolean givesZero) {
        OneBin one = new OneBin(0, 1 << 28, in -> operator.apply(in.map(Long::valueOf)).map(Object::toString).sink("out", Codecs.strings()));
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int i = 0; i < events; i++) one.applyInTurn(OneBin.Event.of(2_000L * (1 + i / size), "k", "" + (1 + i % size)));
        one.workOff(Long.MAX_VALUE / 2);
        double us = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e3 / events;
        String right = "=" + (givesZero ? 0 : size * (size + 1L) / 2);
        List<String> out = one.outputs.get(1);
        if (out.size() != events / size || !out.stream().allMatch(line -> line.endsWith(right))) throw new AssertionError(one.outputs);
        return us;
    }
}
