package dev.tidewater.testkit.workload;

import static dev.tidewater.testkit.workload.OperatorsJob.KEYS;
import static dev.tidewater.testkit.workload.OperatorsJob.VALUES;
import static dev.tidewater.testkit.workload.OperatorsJob.idOf;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Either;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Measures;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.time.Duration;

/// Has its values combined before two exchanges. It takes the orders of [OperatorsJob]. Totals are sums of hashes, so
/// a value that is lost or doubled shows.
///
/// ```
/// orders ─┬─ window ─┬─ by group ─ sliding window ─┬─► groups
///         └─ a few ──┘                             └─ keyBy ─ window ─► all
/// ```
public final class TotalsJob implements Job {
    public static final String NAME = "totals";

    /// It rejects a value now and then, which must not take the others with it.
    private static final Aggregate<Long, Measures> SUM =
            Aggregate.measuring(VALUES.type(), Measure.sum("hashes", value -> {
                long hash = OperatorsJob.stir(1, value);
                if (idOf(hash) < 4) {
                    throw new IllegalArgumentException("an unlucky value");
                }
                return hash;
            }));

    @Override
    public String name() {
        return NAME;
    }

    @Override
    public void define(Flow flow, Params params) {
        Duration unit = params.duration("unit", Duration.ofSeconds(1));
        KeyedStream<String, Long> orders = flow.source("totals.orders", KEYS, VALUES);
        KeyedStream<String, Long> closed = orders.window(
                        "subtotals", Windows.tumbling(unit).byOwnTime(OperatorsJob::timeOf, unit), SUM)
                .map(TotalsJob::sum);
        KeyedStream<String, Long> groups = flow.merge(
                        "by-group",
                        KEYS,
                        closed.by(TotalsJob::groupOf, VALUES),
                        orders.filter(order -> idOf(order) % 8 == 0).by(TotalsJob::groupOf, VALUES))
                .map(either -> switch (either) {
                    case Either.Left<Long, Long>(Long total) -> total;
                    case Either.Right<Long, Long>(Long order) -> order;
                })
                .filter(value -> idOf(value) % 16 != 1)
                .window("groups", Windows.sliding(unit.multipliedBy(2), unit), SUM)
                .map(TotalsJob::sum);
        groups.sink("totals.groups", VALUES);
        groups.keyBy("together", _ -> "all", KEYS, VALUES)
                .map(value -> value + 1)
                .window("all", Windows.tumbling(Duration.ofMillis(1)), SUM)
                .map(TotalsJob::sum)
                .sink("totals.all", VALUES);
    }

    private static long sum(Windowed<Measures> window) {
        return OperatorsJob.sum(new Windowed<>(
                window.startMs(),
                window.endMs(),
                window.timeMs(),
                window.value().exact("hashes").longValue()));
    }

    /// Half of all values are the first group's.
    private static String groupOf(long value) {
        return "g" + Integer.numberOfTrailingZeros(idOf(OperatorsJob.stir(2, value)) | 16);
    }
}
