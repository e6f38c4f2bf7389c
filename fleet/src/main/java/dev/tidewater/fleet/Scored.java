package dev.tidewater.fleet;

import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.Anomaly;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.fleet.proto.Telemetry;

/// An event with what the model made of it.
record Scored(String vehicle, Telemetry event, Score score) {
    boolean anomalous() {
        return score.getAnomalous();
    }

    long deviceTimeMs() {
        return event.getDeviceTimeMs();
    }

    Anomaly toAnomaly() {
        Alert.Builder alert = Alert.newBuilder()
                .setTimeMs(score.getTimeMs())
                .setVehicle(vehicle)
                .setSeq(event.getSeq())
                .setScore(score.getScore())
                .setSentUs(event.getSentUs());
        return Anomaly.newBuilder().setFleet(event.getFleet()).setAlert(alert).build();
    }
}
