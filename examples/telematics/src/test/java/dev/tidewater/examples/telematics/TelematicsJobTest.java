package dev.tidewater.examples.telematics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.examples.telematics.TelematicsJob.Alert;
import dev.tidewater.examples.telematics.TelematicsJob.Fence;
import dev.tidewater.examples.telematics.TelematicsJob.Fix;
import dev.tidewater.examples.telematics.TelematicsJob.Score;
import dev.tidewater.examples.telematics.TelematicsJob.Speed;
import dev.tidewater.examples.telematics.TelematicsJob.Top;
import dev.tidewater.examples.telematics.TelematicsJob.Trip;
import dev.tidewater.examples.telematics.TelematicsJob.Vehicle;
import dev.tidewater.testkit.Emitted;
import dev.tidewater.testkit.JobTester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TelematicsJobTest {
    private final JobTester tester = new JobTester(TelematicsJob::new);

    @Test
    void aVehicleIsHeldToItsLimitOfTheTime() {
        var slow = new TelematicsJob.Vehicle("north", 80);
        tester.send("registry", "van", slow);
        tester.send("gps", "van", new Fix(1, 0, 0, 90));
        tester.advanceTo(1_000);
        tester.send("registry", "van", new TelematicsJob.Vehicle("north", 100));
        tester.advanceTo(3_000);
        tester.send("gps", "van", new Fix(2, 0, 0, 90));
        tester.advanceTo(4_000);

        assertThat(tester.output("speeding", Codecs.strings(), Codecs.json(TelematicsJob.Seen.class)))
                .extracting(Emitted::value)
                .containsExactly(new TelematicsJob.Seen(slow, new Fix(1, 0, 0, 90)));
    }

    @Test
    void aVehicleCrossesFencesThatChange() {
        tester.send("fences", "depot", new Fence(52.0, 52.1, 4.0, 4.1));
        tester.send("gps", "van", new Fix(1, 51.9, 4.05, 50));
        tester.send("gps", "van", new Fix(2, 52.05, 4.05, 10));
        tester.advanceTo(1_000);
        tester.delete("fences", "depot");
        tester.send("fences", "yard", new Fence(52.04, 52.06, 4.0, 4.1));
        tester.send("gps", "van", new Fix(3, 52.05, 4.05, 0));
        tester.advanceTo(6_000);
        tester.send("gps", "van", new Fix(4, 52.05, 4.05, 0));

        assertThat(tester.output("alerts", Codecs.strings(), Codecs.json(Alert.class)))
                .extracting(Emitted::value)
                .containsExactly(new Alert("depot", true, 2), new Alert("depot", false, 4), new Alert("yard", true, 4));
    }

    @Test
    void anUpgradeSwitchesTheModel() {
        JobTester bridged = new JobTester(TelematicsJob::new, Map.of("bridged", "1"));
        bridged.send("gps", "van", new Fix(0, 0, 0, 10));
        bridged.upgrade(TelematicsJob::new, Map.of("bridged", "1", "model", "m2", "weight", "0.5"));
        bridged.send("gps", "van", new Fix(1, 0, 0, 10));
        bridged.advanceTo(1_000);

        assertThat(bridged.output("scores", Codecs.strings(), Codecs.json(Score.class)))
                .extracting(Emitted::value)
                .containsExactly(new Score("m1", 10), new Score("m2", 5));
    }

    @Test
    void aVehicleThatChangesFleetWithinAMinuteCountsInBoth() {
        tester.send("registry", "van", new Vehicle("north", 100));
        tester.send("gps", "van", new Fix(0, 0, 0, 90));
        tester.advanceTo(1_000);
        tester.send("registry", "van", new Vehicle("south", 100));
        tester.advanceTo(3_000);
        tester.send("gps", "van", new Fix(3_000, 0, 0, 70));
        tester.advanceTo(120_000);

        assertThat(tester.output("top10", Codecs.strings(), Codecs.json(Top.class)))
                .map(top -> top.key() + " " + top.value().fastest().getFirst().kph())
                .containsExactlyInAnyOrder("north 90", "south 70");
    }

    /// Half an hour of 30 vehicles' fixes, uploaded in any order over an hour and more.
    private List<Speed> upload() {
        Random random = new Random(1);
        List<Speed> sent = new ArrayList<>();
        for (int vehicle = 0; vehicle < 25; vehicle++) {
            tester.send("registry", "v" + vehicle, new Vehicle("north", 100));
        }
        for (int i = 0; i < 700; i++) {
            int vehicle = random.nextInt(random.nextInt(10, 31));
            Speed speed = new Speed(
                    "v" + vehicle, vehicle < 25 ? "north" : "unknown", random.nextInt(1_800_000), random.nextInt(40));
            tester.advance(Duration.ofMillis(random.nextInt(12_000)));
            tester.send("gps", speed.vehicle(), new Fix(speed.atMs(), 0, 0, speed.kph()));
            sent.add(speed);
        }
        tester.advance(Duration.ofHours(1));
        assertThat(tester.rejects()).isEmpty();
        return sent;
    }

    @Test
    void tripsEndAsIfAllFixesHadComeInOrder() {
        Map<String, Trip> expected = new HashMap<>();
        Map<String, Trip> latest = new HashMap<>();
        upload().stream().sorted(Comparator.comparingLong(Speed::atMs)).forEach(fix -> {
            Trip trip = latest.merge(
                    fix.vehicle(),
                    new Trip(fix.atMs(), fix.atMs(), 1, fix.kph()),
                    (old, alone) -> fix.atMs() - old.toMs() >= 300_000
                            ? alone
                            : new Trip(old.fromMs(), fix.atMs(), old.fixes() + 1, Math.max(old.maxKph(), fix.kph())));
            expected.put(fix.vehicle() + "/" + trip.fromMs(), trip);
        });

        var rows = tester.records("trips", Codecs.strings(), Codecs.json(Trip.class));
        Map<String, Trip> compacted = new HashMap<>();
        rows.forEach(row -> compacted.compute(row.key(), (_, _) -> row.value()));
        assertThat(compacted).isEqualTo(expected);
        assertThat(rows).anyMatch(row -> row.value() == null);
    }

    @Test
    void eachMinutesLastTopTenCoversAllItsFixes() {
        Map<String, Map<String, Integer>> fastest = new HashMap<>();
        for (Speed fix : upload()) {
            fastest.computeIfAbsent(fix.fleet() + fix.atMs() / 60_000, _ -> new TreeMap<>())
                    .merge(fix.vehicle(), fix.kph(), Math::max);
        }
        Map<String, List<Map.Entry<String, Integer>>> last = new HashMap<>();
        for (var top : tester.output("top10", Codecs.strings(), Codecs.json(Top.class))) {
            last.put(
                    top.key() + top.value().startMs() / 60_000,
                    top.value().fastest().stream()
                            .map(speed -> Map.entry(speed.vehicle(), speed.kph()))
                            .toList());
        }

        assertThat(fastest.values()).anyMatch(vehicles -> vehicles.size() > 10);
        assertThat(last).containsOnlyKeys(fastest.keySet());
        fastest.forEach((minute, vehicles) -> assertThat(last.get(minute))
                .isEqualTo(vehicles.entrySet().stream()
                        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                        .limit(10)
                        .toList()));
    }
}
