package dev.tidewater.fleet;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.MapState;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import java.util.List;

/// Scores an event against what its vehicle has shown before in the same cell of the map.
final class AnomalyModel implements KeyedFunction<String, Reading, Scored> {
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    static final MapState<Long, Codebook> CODEBOOKS = new MapState<>("codebooks", Codecs.longs(), Codebook.CODEC);

    @Override
    public List<State> states() {
        return List.of(COUNT, CODEBOOKS);
    }

    @Override
    public void onEvent(Reading event, Context<String, Scored> context) {
        event.checkRanges();
        Long cell = event.cell();
        Codebook codebook = context.get(CODEBOOKS, cell);
        if (codebook == null) {
            codebook = Codebook.seeded(context.key(), cell);
        }
        Codebook.Match match = codebook.learn(event.signals());
        context.put(CODEBOOKS, cell, codebook);

        long count = requireNonNullElse(context.get(COUNT), 0L) + 1;
        context.put(COUNT, count);

        Verdict verdict =
                new Verdict(event.seq(), context.timeMs(), count, match.score(), match.anomalous(), event.sentUs());
        context.emit(new Scored(context.key(), event, verdict));
    }
}
