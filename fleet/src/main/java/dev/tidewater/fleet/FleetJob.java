package dev.tidewater.fleet;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Params;
import dev.tidewater.api.Partitioning;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.Anomaly;
import dev.tidewater.fleet.proto.FleetWindow;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.fleet.proto.Telemetry;
import dev.tidewater.fleet.proto.VehicleWindow;
import java.time.Duration;

/// Scores each vehicle's telemetry against a model of its own, raises alerts by fleet, and sums up by window.
public final class FleetJob implements Job {
    public static final String TELEMETRY = "fleet.telemetry";
    public static final String SCORES = "fleet.scores";
    public static final String ALERTS = "fleet.alerts";
    public static final String VEHICLE_WINDOWS = "fleet.vehicle-windows";
    public static final String FLEET_WINDOWS = "fleet.fleet-windows";
    public static final String REJECTS = "fleet.rejects";

    private static final Codec<Integer> FLEET_NUMBER =
            Codecs.mapped(Codecs.strings(), Integer::parseUnsignedInt, Integer::toUnsignedString);

    @Override
    public String name() {
        return "fleet";
    }

    @Override
    public void define(Flow flow, Params params) {
        Duration window = params.duration("window", Duration.ofSeconds(60));
        Windows.Closing closing = vehicleClosing(window, params.duration("grace", Duration.ofSeconds(2)));

        KeyedStream<String, Scored> scored = readingsOf(flow, params)
                .process(LearnedState.NODE, new AnomalyModel())
                .unguarded(); // No reader changes an event's signals.

        KeyedStream<String, Windowed<Totals>> closed = null;
        if (hasOwnTimers(params)) {
            KeyedStream<String, Object> both = scored.process(
                            "vehicle-timers", new TimerWindows(window.toMillis(), closing))
                    .unguarded();
            scored = both.fromEvents().map(Scored.class::cast).unguarded();
            closed = both.fromTimers().map(total -> ((TimerWindows.Closed) total).window());
        }

        scored.map(Scored::verdict).sink(SCORES, Codecs.protobuf(Score.getDefaultInstance(), Verdict.class));

        scored.filter(Scored::anomalous)
                .map(Scored::toAnomaly)
                .keyBy("alerts", Anomaly::getFleet, FLEET_NUMBER, Codecs.protobuf(Anomaly.getDefaultInstance()))
                .process("alert-numbers", new AlertNumbers())
                .sink(ALERTS, Codecs.protobuf(Alert.getDefaultInstance()));

        Codec<VehicleWindow> vehicleWindowCodec = Codecs.protobuf(VehicleWindow.getDefaultInstance());
        if (closed == null) {
            closed = scored.window(
                    "vehicle-windows",
                    Windows.tumbling(window).byOwnTime(Scored::deviceTimeMs, closing),
                    new Aggregate<>(Totals.CODEC, Totals::of, (sum, event) -> sum.plus(Totals.of(event))));
        }
        KeyedStream<String, VehicleWindow> vehicleWindows = closed.map(Totals::toVehicleWindow);
        vehicleWindows.sink(VEHICLE_WINDOWS, vehicleWindowCodec);

        vehicleWindows
                .keyBy("fleets", VehicleWindow::getFleet, FLEET_NUMBER, vehicleWindowCodec)
                .window(
                        "fleet-windows",
                        Windows.tumbling(window)
                                .byOwnTime(VehicleWindow::getStartMs, (_, _, nowMs) -> nextSecond(nowMs)),
                        FleetTotals.AGGREGATE)
                .map(FleetTotals::toFleetWindow)
                .sink(FLEET_WINDOWS, Codecs.protobuf(FleetWindow.getDefaultInstance()));
    }

    private static KeyedStream<String, Reading> readingsOf(Flow flow, Params params) {
        Codec<Reading> codec = Codecs.protobuf(Telemetry.getDefaultInstance(), Reading.class);
        Partitioning partitioning = partitioningOf(params);
        String kind = params.text("input", "source");
        return switch (kind) {
            case "source" -> flow.source(TELEMETRY, Codecs.strings(), codec, partitioning);
            case "bridge" -> flow.bridge(TELEMETRY, Codecs.strings(), codec, BridgeTime.arrival());
            default -> throw new IllegalArgumentException("input must be source or bridge, not " + kind);
        };
    }

    private static Partitioning partitioningOf(Params params) {
        String kind = params.text("partitioning", "any");
        return switch (kind) {
            case "any" -> Partitioning.ANY;
            case "java" -> Partitioning.JAVA;
            default -> throw new IllegalArgumentException("partitioning must be any or java, not " + kind);
        };
    }

    /// With `vehicle-windows=timers` it gives the same results more slowly. That is for measuring a user's own crowd
    /// of timers; see `journal/crowds-of-timers.md`.
    private static boolean hasOwnTimers(Params params) {
        String kind = params.text("vehicle-windows", "built-in");
        return switch (kind) {
            case "built-in" -> false;
            case "timers" -> true;
            default -> throw new IllegalArgumentException("vehicle-windows must be built-in or timers, not " + kind);
        };
    }

    /// The rule of `docs/fleet-job.md`: a window that opens late or early counts its grace from its opening.
    private static Windows.Closing vehicleClosing(Duration window, Duration grace) {
        long sizeMs = window.toMillis();
        long graceMs = grace.toMillis();
        return (_, endMs, nowMs) -> Math.clamp(endMs, nowMs, nowMs + sizeMs) + graceMs;
    }

    private static long nextSecond(long timeMs) {
        return (Math.floorDiv(timeMs, 1000) + 1) * 1000;
    }
}
