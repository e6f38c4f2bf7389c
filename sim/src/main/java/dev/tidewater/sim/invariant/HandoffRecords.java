package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeTime;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.sim.invariant.Invariant.Bin;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.log.Stored;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/// Where each tenure's first handoff record has landed in its lane's time.
public final class HandoffRecords {
    /// @param untouched gives the lane's first time of which nothing was due yet
    /// @param stampMs the log's clock
    private record Landing(long plannedMs, LongSupplier untouched, long stampMs) {
        long untouchedMs() {
            return untouched.getAsLong();
        }

        long askedMs() {
            return plannedMs == Tenure.AT_ONCE ? untouchedMs() : plannedMs;
        }
    }

    private record Term(Bin bin, int generation) {}

    private final Layout layout;
    private final Signer signer;
    private final OutputEqualsReference outputs;
    private final Map<LaneId, Long> untouchedMs = new HashMap<>();
    private final Map<LaneId, ExchangeTime> exchangeTimes = new HashMap<>();
    private final Map<Term, Landing> landings = new HashMap<>();

    public HandoffRecords(Layout layout, Brokers brokers, OutputEqualsReference outputs) {
        this.outputs = outputs;
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        outputs.observeInput(this::onInput);
        for (LaneId lane : layout.lanes()) {
            Stage stage = layout.stage(lane.stage());
            if (stage.kind() != Stage.Kind.SOURCE) {
                brokers.partition(stage.partition(lane.index())).observe(stored -> onInput(lane, stored));
            }
        }
    }

    private void onInput(LaneId lane, Stored stored) {
        Control control = stored.payload().control(signer, lane);
        long byRecordMs = switch (layout.stage(lane.stage()).kind()) {
            case SOURCE -> outputs.source(lane).timeMs() + 1;
            case BRIDGE -> stored.timestampMs() + 1;
            case EXCHANGE ->
                exchangeTimes
                        .compute(
                                lane,
                                (_, before) -> requireNonNullElse(before, ExchangeTime.START)
                                        .after(control))
                        .untouchedMs();
        };
        long nowMs = untouchedMs.merge(lane, byRecordMs, Math::max);
        if (control instanceof Control.Handoff(var bins, int generation, long timeMs)) {
            Landing landing = new Landing(timeMs, untouchedAtRecord(lane, nowMs), stored.timestampMs());
            bins.stream().forEach(bin -> landings.putIfAbsent(new Term(new Bin(lane, bin), generation), landing));
        }
    }

    /// Behind a gate, the events before a record run first, as far as later frontiers pass them.
    private LongSupplier untouchedAtRecord(LaneId lane, long byFrontiersMs) {
        if (layout.stage(lane.stage()).kind() != Stage.Kind.SOURCE) {
            return () -> byFrontiersMs;
        }
        long stampMs = outputs.source(lane).mostTimeMs();
        return () -> Math.max(byFrontiersMs, Math.min(stampMs + 1, untouchedMs.getOrDefault(lane, 0L)));
    }

    /// The end that the record gave a tenure, or [Long#MAX_VALUE]. A time that has passed ends nothing, and the owner
    /// then releases where it stands.
    long endMs(Bin bin, int generation) {
        Landing landing = landings.get(new Term(bin, generation));
        return landing == null || landing.askedMs() < landing.untouchedMs() ? Long.MAX_VALUE : landing.askedMs();
    }

    /// Whether the record was in time by the log's clock, but its lane had run ahead of that and passed its time.
    boolean wasOutrun(Bin bin, int generation) {
        Landing landing = landings.get(new Term(bin, generation));
        return landing != null && landing.stampMs() < landing.askedMs() && landing.askedMs() < landing.untouchedMs();
    }
}
