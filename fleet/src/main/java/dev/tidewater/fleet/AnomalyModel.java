package dev.tidewater.fleet;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.fleet.proto.Telemetry;
import java.util.List;

/// Scores an event against what its vehicle has shown before in the same cell of the map.
final class AnomalyModel implements KeyedFunction<String, Telemetry, Scored> {
    private static final int CELL_SIZE_E6 = 50_000;
    private static final long DEVICE_TIME_LIMIT_MS = 1L << 48;

    private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    private static final MapState<Long, Codebook> CODEBOOKS =
            new MapState<>("codebooks", Codecs.longs(), Codebook.CODEC);

    @Override
    public List<State> states() {
        return List.of(COUNT, CODEBOOKS);
    }

    @Override
    public void onEvent(Telemetry event, Context<String, Scored> context) {
        if (event.getDeviceTimeMs() < 0 || event.getDeviceTimeMs() >= DEVICE_TIME_LIMIT_MS) {
            throw new IllegalArgumentException("device_time_ms is out of range: " + event.getDeviceTimeMs());
        }
        int[] signals = signalsOf(event);

        Long cell = cellOf(event);
        Codebook codebook = context.get(CODEBOOKS, cell);
        if (codebook == null) {
            codebook = Codebook.seeded(context.key(), cell);
        }
        Codebook.Match match = codebook.learn(signals);
        context.put(CODEBOOKS, cell, codebook);

        long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
        context.put(COUNT, count);

        Score score = Score.newBuilder()
                .setSeq(event.getSeq())
                .setTimeMs(context.timeMs())
                .setCount(count)
                .setScore(match.score())
                .setAnomalous(match.anomalous())
                .setSentUs(event.getSentUs())
                .build();
        context.emit(new Scored(context.key(), event, score));
    }

    private static int[] signalsOf(Telemetry event) {
        if (event.getSignalsCount() != Codebook.SIGNALS) {
            throw new IllegalArgumentException("expected 8 signals, but found " + event.getSignalsCount());
        }
        int[] signals = new int[Codebook.SIGNALS];
        for (int i = 0; i < signals.length; i++) {
            signals[i] = event.getSignals(i);
            if (signals[i] < 0 || signals[i] > Codebook.MAX_SIGNAL) {
                throw new IllegalArgumentException("signal " + i + " is out of range: " + signals[i]);
            }
        }
        return signals;
    }

    private static long cellOf(Telemetry event) {
        long row = Math.floorDiv(event.getLatE6(), CELL_SIZE_E6);
        int column = Math.floorDiv(event.getLonE6(), CELL_SIZE_E6);
        return (row << 32) | Integer.toUnsignedLong(column);
    }
}
