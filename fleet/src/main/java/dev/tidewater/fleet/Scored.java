package dev.tidewater.fleet;

import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.Anomaly;

/// An event with what the model made of it.
record Scored(String vehicle, Reading event, Verdict verdict) {
    boolean anomalous() {
        return verdict.anomalous();
    }

    long deviceTimeMs() {
        return event.deviceTimeMs();
    }

    Anomaly toAnomaly() {
        Alert.Builder alert = Alert.newBuilder()
                .setTimeMs(verdict.timeMs())
                .setVehicle(vehicle)
                .setSeq(event.seq())
                .setScore(verdict.score())
                .setSentUs(event.sentUs());
        return Anomaly.newBuilder().setFleet(event.fleet()).setAlert(alert).build();
    }
}
