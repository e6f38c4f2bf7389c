package dev.tidewater.examples.telematics;

import static dev.tidewater.api.Codecs.json;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Measures;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.State;
import dev.tidewater.api.TableTime;
import dev.tidewater.api.TableView;
import dev.tidewater.api.ValueState;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/// Gives a fleet's geofence alerts, scores, trips, speeding, and ten fastest vehicles of each minute. Trips and top
/// tens go by the devices' own times, and a late upload corrects them. Both tables can change while the job runs.
public final class TelematicsJob implements Job {
    public record Fix(long atMs, double lat, double lon, int kph) {}

    public record Fence(double south, double north, double west, double east) {
        boolean contains(Fix fix) {
            return south <= fix.lat && fix.lat < north && west <= fix.lon && fix.lon < east;
        }
    }

    public record Vehicle(String fleet, int limitKph) {}

    public record Seen(Vehicle vehicle, Fix fix) {}

    public record Speed(String vehicle, String fleet, long atMs, int kph) {}

    public record Top(long startMs, List<Speed> fastest) {}

    public record Score(String model, double score) {}

    public record Trip(long fromMs, long toMs, long fixes, long maxKph) {}

    public record Alert(String fence, boolean entered, long atMs) {}

    private static final Duration GRACE = Duration.ofSeconds(2);
    private static final Vehicle UNKNOWN = new Vehicle("unknown", Integer.MAX_VALUE);
    private static final Comparator<Speed> FASTER =
            Comparator.comparingInt(Speed::kph).thenComparing(Speed::vehicle, Comparator.reverseOrder());

    @Override
    public String name() {
        return "telematics";
    }

    @Override
    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var fences = flow.sharedTable("fences", text, json(Fence.class));
        var registry = flow.keyedTable("registry", text, json(Vehicle.class), TableTime.loadedFirst());
        var gps = params.integer("bridged", 0) == 0
                ? flow.source("gps", text, json(Fix.class), Partitioning.JAVA)
                : flow.bridge("gps", text, json(Fix.class), BridgeTime.arrival());
        gps.process("crossings", new Crossings(fences.derive(FenceIndex::new))).sink("alerts", json(Alert.class));

        String model = params.text("model", "m1");
        double weight = params.decimal("weight", 1);
        gps.map(fix -> new Score(model, weight * fix.kph)).sink("scores", json(Score.class));

        Duration gap = params.duration("gap", Duration.ofMinutes(5));
        Duration lateness = params.duration("lateness", Duration.ofDays(1));
        var measures = Aggregate.measuring(Measure.count("fixes"), Measure.max("kph", Fix::kph));
        var trips = gps.sessionsByOwnTime("trips", Fix::atMs, gap, lateness, measures);
        trips.late().sink("late-fixes", json(Fix.class));
        trips.results()
                .mapWithKey(Map::entry)
                .sink("trips", row -> tripOf(row.getValue().session(), gap), json(Trip.class))
                .key(row -> row.getKey() + "/" + row.getValue().session().startMs(), text)
                .tombstoneIf(row -> row.getValue().isWithdrawal())
                .compacted();

        var seen = flow.leftJoin(
                "registered",
                gps.byKey(json(Fix.class)),
                registry,
                (fix, row) -> new Seen(requireNonNullElse(row, UNKNOWN), fix));
        seen.filter(each -> each.fix.kph > each.vehicle.limitKph).sink("speeding", json(Seen.class));

        Duration window = params.duration("window", Duration.ofMinutes(1));
        var minutes = Windows.tumbling(window).byOwnTime(Speed::atMs, GRACE);
        var topTen = Aggregate.top(10, FASTER, Speed::vehicle, json(Speed.class));
        seen.mapWithKey((id, each) -> new Speed(id, each.vehicle.fleet, each.fix.atMs, each.fix.kph))
                .window("fastest", minutes, Aggregate.top(Integer.MAX_VALUE, FASTER, Speed::fleet, json(Speed.class)))
                .flatMap("fleets", Windowed::value) // A vehicle that changes fleet has a best speed in each.
                .keyBy("by-fleet", Speed::fleet, text, json(Speed.class))
                .runningWindow("top", minutes, lateness.plus(window).plus(GRACE), topTen)
                .results()
                .map(top -> new Top(top.startMs(), top.value()))
                .sink("top10", json(Top.class));
    }

    private static Trip tripOf(Windowed<Measures> session, Duration gap) {
        Measures total = session.value();
        return new Trip(session.startMs(), session.endMs() - gap.toMillis(), total.get("fixes"), total.get("kph"));
    }

    private record Crossings(TableView<FenceIndex> fences) implements KeyedFunction<String, Fix, Alert> {
        private static final ValueState<List<String>> INSIDE =
                new ValueState<>("inside", Codecs.listOf(Codecs.strings()));

        @Override
        public List<State> states() {
            return List.of(INSIDE);
        }

        @Override
        public void onEvent(Fix fix, Context<String, Alert> context) {
            List<String> before = requireNonNullElse(context.get(INSIDE), List.of());
            List<String> now = context.get(fences).around(fix);
            if (!now.equals(before)) {
                before.stream()
                        .filter(id -> !now.contains(id))
                        .forEach(id -> context.emit(new Alert(id, false, fix.atMs)));
                now.stream()
                        .filter(id -> !before.contains(id))
                        .forEach(id -> context.emit(new Alert(id, true, fix.atMs)));
                context.put(INSIDE, now);
            }
        }
    }
}
