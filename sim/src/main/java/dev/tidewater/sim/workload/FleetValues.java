package dev.tidewater.sim.workload;

import dev.tidewater.fleet.proto.Telemetry;
import dev.tidewater.sim.world.Dice;

/// Telemetry from two map cells, so that models settle within a short run and outliers raise alerts.
public final class FleetValues {
    private FleetValues() {}

    public static byte[] next(Dice dice, long wallMs) {
        Telemetry.Builder event = Telemetry.newBuilder()
                .setSeq(dice.below(1 << 20))
                .setDeviceTimeMs(wallMs + (dice.chance(0.1) ? dice.between(-3_000, 3_000) : 0))
                .setFleet(dice.below(4))
                .setLatE6(dice.chance(0.9) ? 0 : 50_000);
        boolean outlier = dice.chance(0.1);
        for (int i = 0; i < 8; i++) {
            event.addSignals(outlier ? dice.below(4_096) : 1_000 + dice.below(8));
        }
        return event.build().toByteArray();
    }
}
