package dev.tidewater.testkit.workload;

import static dev.tidewater.testkit.workload.OperatorsJob.KEYS;
import static dev.tidewater.testkit.workload.OperatorsJob.VALUES;
import static dev.tidewater.testkit.workload.OperatorsJob.idOf;
import static dev.tidewater.testkit.workload.OperatorsJob.stir;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Context;
import dev.tidewater.api.Either;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.SortedMapState;
import dev.tidewater.api.State;
import dev.tidewater.api.Timeouts;
import dev.tidewater.api.Windows;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;

/// Uses the operators that revise their results, timeouts, a sorted map, a window join and a union. It takes the
/// orders of [OperatorsJob], and its totals are hashes likewise.
public final class OwnTimeJob implements Job {
    private static final Aggregate<Long, Long> HASH = Aggregate.merging(VALUES, value -> value, OperatorsJob::stir);
    private static final Aggregate<long[], Long> TAKING =
            Aggregate.merging(VALUES, order -> order[0]++, OperatorsJob::stir);

    @Override
    public String name() {
        return "own-time";
    }

    @Override
    public void define(Flow flow, Params params) {
        Duration unit = params.duration("unit", Duration.ofSeconds(1));
        Duration lateness = unit.multipliedBy(20);
        Windows<Long> sliding = Windows.sliding(unit.multipliedBy(2), unit);
        var orders = flow.source("own-time.orders", KEYS, VALUES);

        var sessions = orders.sessionsByOwnTime("sessions", OperatorsJob::timeOf, unit, lateness, HASH);
        sessions.results()
                .map(revision -> stir(OperatorsJob.sum(revision.session()), revision.isWithdrawal() ? 1 : 0))
                .sink("own-time.sessions", VALUES);
        // Nothing else in this stage shares a value, and each window changes the one that it is given.
        var windows = orders.keyBy("sliding", order -> "s" + idOf(order) % 16, KEYS, VALUES)
                .map(order -> new long[] {order})
                .runningWindow(
                        "windows", sliding.byOwnTime(order -> OperatorsJob.timeOf(order[0]), unit), lateness, TAKING);
        windows.results().map(OperatorsJob::sum).sink("own-time.windows", VALUES);

        var sorted = orders.flatMap("parts", order -> List.of(order, -order, stir(order, 1)))
                .process("sorted", new Sorter(unit.toMillis()));
        flow.union(
                        "all",
                        KEYS,
                        VALUES,
                        List.of(sorted, sessions.late(), windows.late().map(order -> order[0])))
                .aggregate("top", Aggregate.top(3, Comparator.naturalOrder(), VALUES), lateness)
                .map(top -> top.stream().reduce(0L, OperatorsJob::stir))
                .aggregate("trail", HASH)
                .sink("own-time.trails", VALUES);

        Windows<Either<Long, Long>> joined =
                sliding.byOwnTime(either -> either.fold(OperatorsJob::timeOf, OperatorsJob::timeOf), lateness);
        var lefts = orders.filter(order -> idOf(order) < 32).byKey(VALUES);
        var rights = orders.filter(order -> idOf(order) >= 192).byKey(VALUES);
        flow.windowJoin("pairs", KEYS, lefts, rights, joined)
                .results()
                .map(pair -> stir(
                        pair.startMs(), stir(pair.value().left(), pair.value().right())))
                .sink("own-time.pairs", VALUES);
    }

    /// Holds values until their key pauses, or until an order's id says so, and then gives a hash of them in order.
    private record Sorter(long unitMs) implements KeyedFunction<String, Long, Long> {
        static final SortedMapState<Long, Long> HELD = new SortedMapState<>("held", VALUES, VALUES);

        @Override
        public List<State> states() {
            return List.of(HELD, Timeouts.STATE);
        }

        @Override
        public void onEvent(Long value, Context<String, Long> context) {
            context.map(HELD).put(value, context.timeMs());
            int id = idOf(value);
            if (id < 4) {
                onTimer(2, context);
            } else if (id < 64) {
                context.cancelTimeout(id % 2);
            } else {
                context.setTimeout(context.timeMs() + unitMs * (1 + id % 7), id % 2);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, Long> context) {
            long hash = tag;
            for (var entry : context.map(HELD)) {
                hash = stir(stir(hash, entry.getKey()), entry.getValue());
                context.map(HELD).remove(entry.getKey());
            }
            context.emit(hash);
        }
    }
}
