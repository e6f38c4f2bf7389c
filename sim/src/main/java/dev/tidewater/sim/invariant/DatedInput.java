package dev.tidewater.sim.invariant;

import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.log.Stored;
import dev.tidewater.testkit.LaneStamps;
import dev.tidewater.testkit.SourceLane;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/// Hands on a source's records with the stamps that count, in their order, as soon as their lane has settled those.
final class DatedInput {
    private final Signer signer;
    private final LaneId lane;
    private final Supplier<SourceLane> reference;
    private final Consumer<Stored> onDated;
    private final Queue<Stored> waiting = new ArrayDeque<>();
    private final LaneStamps stamps = new LaneStamps(this::firstAfter, this::firstAfter, this::firstAfter);

    /// @param reference has taken all that `onDated` has been given
    DatedInput(Signer signer, LaneId lane, Supplier<SourceLane> reference, Consumer<Stored> onDated) {
        this.signer = signer;
        this.lane = lane;
        this.reference = reference;
        this.onDated = onDated;
    }

    void add(Stored stored) {
        waiting.add(stored);
        if (waiting.size() > 1 && entryOf(stored).word() == null) {
            return;
        }
        while (!waiting.isEmpty()) {
            OptionalLong timeMs = stamps.timestampMs(entryOf(waiting.element()), reference.get());
            if (timeMs.isEmpty()) {
                return;
            }
            onDated.accept(waiting.remove().withTimestamp(timeMs.getAsLong()));
        }
    }

    /// How many events wait for a later record that settles their stamps.
    long undated() {
        return waiting.stream().filter(stored -> stored.payload().key() != null).count();
    }

    private Optional<LaneStamps.Entry> firstAfter(long offset, Predicate<LaneStamps.Entry> test) {
        return waiting.stream()
                .filter(stored -> stored.offset() > offset)
                .map(this::entryOf)
                .filter(test)
                .findFirst();
    }

    private LaneStamps.Entry entryOf(Stored stored) {
        LaneStamps.Word word = switch (stored.payload().control(signer, lane)) {
            case Control.Confirmation said -> new LaneStamps.Confirmation(said.timeMs());
            case Control.Ruling said -> new LaneStamps.Ruling(said.timeMs(), said.beforeOffset());
            case Control.Correction(long timeMs, long from, long before, long aheadMs) ->
                new LaneStamps.Correction(timeMs, from, before, aheadMs);
            case null, default -> null;
        };
        return new LaneStamps.Entry(stored.offset(), stored.timestampMs(), stored.isStampedByBroker(), word);
    }
}
