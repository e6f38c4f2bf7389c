package dev.tidewater.fleet;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.fleet.proto.Alert;
import dev.tidewater.fleet.proto.Anomaly;
import java.util.List;

/// Numbers each fleet's alerts from 1.
final class AlertNumbers implements KeyedFunction<Integer, Anomaly, Alert> {
    private static final ValueState<Long> LAST = new ValueState<>("last", Codecs.longs());

    @Override
    public List<State> states() {
        return List.of(LAST);
    }

    @Override
    public void onEvent(Anomaly anomaly, Context<Integer, Alert> context) {
        long number = requireNonNullElse(context.get(LAST), 0L) + 1;
        context.put(LAST, number);
        context.emit(anomaly.getAlert().toBuilder().setNumber(number).build());
    }
}
