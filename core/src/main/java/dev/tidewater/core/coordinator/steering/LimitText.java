package dev.tidewater.core.coordinator.steering;

import dev.tidewater.core.control.Limit;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.model.Layout;
import java.util.function.Supplier;

/// Says in words what the controller has found to be the job's limit.
final class LimitText {
    private LimitText() {}

    static String of(Limit limit, Layout layout, Supplier<TopView> top) {
        return switch (limit) {
            case Limit.OneBin one -> ofBin(one, layout, top.get());
            case Limit.OneLane(var lane, int owners, double times) ->
                "lane %s is the limit: it has %d times the load of its stage's other lanes, and %s behind. Each owner reads the whole lane, so `resize` to more lanes, or spread its keys"
                        .formatted(
                                lane,
                                Math.round(times),
                                owners == 1 ? "its owner is" : "all " + owners + " of its owners are");
        };
    }

    private static String ofBin(Limit.OneBin one, Layout layout, TopView top) {
        int stage = one.lane().stage();
        int number = layout.stage(stage).binNumber(one.lane().index(), one.bin());
        String load = "bin %d of stage %d asks for %d%% of a thread on %s"
                .formatted(
                        number, stage, Math.round(100 * one.load()), one.owner().worker());
        return top.keys().stream()
                .filter(key -> key.stage() == stage && key.bin() == number && 2 * key.busy() > Math.min(1, one.load()))
                .findFirst()
                .map(key ->
                        "one key is the limit: %s, mostly for the key '%s'%s. No move or worker helps, so split that key, or make its events cheaper"
                                .formatted(load, key.key(), key.hex() ? " (hex)" : ""))
                .orElse("one bin is the limit: " + load + ". No move or worker helps, so `resize` to more bins");
    }
}
