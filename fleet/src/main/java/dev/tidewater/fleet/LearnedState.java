package dev.tidewater.fleet;

import dev.tidewater.api.ByteWriter;

/// The model's state in its stored form, as one event in each of a vehicle's map cells leaves it. It is for seeding.
public final class LearnedState {
    public static final String NODE = "model";
    public static final String COUNT = AnomalyModel.COUNT.name();
    public static final String CODEBOOKS = AnomalyModel.CODEBOOKS.name();

    private LearnedState() {}

    public static void writeCount(long events, ByteWriter out) {
        AnomalyModel.COUNT.codec().encode(events, out);
    }

    public static long cellAt(int latE6, int lonE6) {
        return Reading.cellAt(latE6, lonE6);
    }

    public static void writeEntry(long cell, ByteWriter out) {
        AnomalyModel.CODEBOOKS.keyCodec().encode(cell, out);
    }

    public static void writeCodebook(String vehicle, long cell, int[] signals, ByteWriter out) {
        Codebook codebook = Codebook.seeded(vehicle, cell);
        codebook.learn(signals);
        Codebook.CODEC.encode(codebook, out);
    }
}
