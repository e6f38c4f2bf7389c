import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/// Every operator of device time, and windows that close together. Each output begins with the name of its series.
public final class Devices implements Job {
    public record Fix(long atMs, long n) {}

    @Override
    public String name() {
        return "devices";
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var fixes = flow.source("in", text, Codecs.json(Fix.class));
        Aggregate<Fix, Long> sum = Aggregate.sum(Fix::n).withMerge(Long::sum);
        Windows<Fix> own = Windows.tumbling(Duration.ofSeconds(3)).byOwnTime(Fix::atMs, Duration.ofSeconds(1));
        var busy = fixes.filter(fix -> fix.n() > 0);

        var trips = busy.sessionsByOwnTime("trips", Fix::atMs, Duration.ofSeconds(1), Duration.ofSeconds(20), sum);
        trips.late().map(fix -> "late " + fix.n()).sink("late", text);
        trips.results().map(trip -> show(trip.session()) + (trip.isWithdrawal() ? " withdrawn" : "")).sink("trips", text);
        busy.runningWindow("running", own, Duration.ofSeconds(20), sum).results().map(Devices::show).sink("running", text);
        var uploads = busy.process("uploads", new Uploads());
        uploads.fromEvents().sink("neighbours", text);
        uploads.fromTimers().sink("uploads", text);

        var windows = fixes.window("windows", own, sum);
        windows.map(Devices::show).sink("windows", text);
        windows.map(Windowed::value)
                .keyBy("classes", total -> "c" + Math.floorMod(total, 7), text, Codecs.longs())
                .window("totals", Windows.tumbling(Duration.ofSeconds(1)),
                        Aggregate.measuring(Measure.count("count"), Measure.sum("sum", Long::longValue)))
                .map(total -> "total " + total.startMs() + " " + total.value().get("count") + " " + total.value().get("sum"))
                .sink("totals", text);
    }

    static String show(Windowed<Long> window) {
        return window.startMs() + " " + window.endMs() + " " + window.timeMs() + " " + window.value();
    }

    /// Most timeouts fall on a multiple of five seconds, and so are due together.
    static final class Uploads implements KeyedFunction<String, Fix, String> {
        static final SortedMapState<Long, Long> HELD = new SortedMapState<>("held", Codecs.longs(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(HELD, Timeouts.STATE);
        }

        @Override
        public void onEvent(Fix fix, Context<String, String> context) {
            var held = context.map(HELD);
            context.emit("near " + first(held.descendingFrom(fix.atMs())) + " " + first(held.from(fix.atMs())));
            held.put(fix.atMs(), fix.n());
            switch ((int) (fix.n() % 8)) {
                case 0 -> context.cancelTimeout(0);
                case 1 -> context.setTimeout(context.timeMs() + 1 + fix.n() % 700, 0);
                default -> context.setTimeout((context.timeMs() / 5_000 + 1 + fix.n() % 2) * 5_000, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            long digest = 0;
            for (var entry : context.map(HELD).between(0L, context.timeMs() - 10_000)) {
                digest = (digest * 31 + entry.getValue()) % 1_000_000_007;
                context.map(HELD).remove(entry.getKey());
            }
            context.emit("upload " + context.timeMs() + " " + digest);
        }

        private static long first(Iterable<Map.Entry<Long, Long>> entries) {
            var walk = entries.iterator();
            return walk.hasNext() ? walk.next().getValue() : 0;
        }
    }
}
