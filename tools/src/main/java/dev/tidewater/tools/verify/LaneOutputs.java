package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Headers;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.testkit.Output;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Everything that one lane's owners wrote: its sinks and its ledger.
final class LaneOutputs implements AutoCloseable {
    private final Scope scope;
    private final LaneId lane;
    private final TenureCheck tenures;
    private final Map<String, SinkCheck> sinks = new LinkedHashMap<>();

    LaneOutputs(Scope scope, LaneId lane) {
        this.scope = scope;
        this.lane = lane;
        Stage stage = scope.layout().stage(lane.stage());
        tenures = new TenureCheck(scope.layout(), lane, scope.rollbacksOf(lane));
        List<Partition> partitions = stage.sinks(lane.index());
        for (int sink = 0; sink < partitions.size(); sink++) {
            Partition partition = partitions.get(sink);
            sinks.put(partition.topic(), new SinkCheck(scope, lane, partition, tenures.writes(sink)));
        }
    }

    TenureCheck tenures() {
        return tenures;
    }

    void expect(String topic, long timeMs, byte @Nullable [] key, byte @Nullable [] value) {
        expect(topic, timeMs, key, value, Headers.NONE);
    }

    void expect(Output output) {
        expect(output.topic(), output.timeMs(), output.key(), output.value(), output.headers());
    }

    private void expect(String topic, long timeMs, byte @Nullable [] key, byte @Nullable [] value, Headers headers) {
        if (timeMs < scope.stoppedMs().get()) {
            requireNonNull(sinks.get(topic)).expect(key, value, headers, timeMs);
        }
    }

    void keepUp() {
        sinks.values().forEach(SinkCheck::keepUp);
    }

    /// Waits for what is due, and gives the verdict.
    ///
    /// @param undecidedFromMs the first time for which input past the ends may add outputs
    /// @param endsAreOrdered whether the sinks' ends were fixed before those of all the input that feeds them
    void finish(long undecidedFromMs, boolean endsAreOrdered) {
        Ends ends = scope.ends().join();
        Ledgers ledgers = new Ledgers(scope.layout(), scope.logs());
        History atTheEnds = ledgers.history(lane, ends.of(scope.layout().ledger(lane)));
        if (atTheEnds != null) {
            tenures.judgeHandoffs(atTheEnds, scope.verdict());
            sinks.values().forEach(sink -> sink.onCounts(atTheEnds.ledger()));
        }
        for (SinkCheck sink : sinks.values()) {
            long end = ends.of(sink.partition());
            sink.finish(
                    end,
                    found -> found.timeMs() >= undecidedFromMs
                            && found.timeMs() < scope.stoppedMs().get()
                            && (found.offset() >= end || !endsAreOrdered),
                    scope.verdict());
            scope.verdict().outputs(sink.partition().topic(), sink.matched());
            if (sink.firstMs() != Long.MIN_VALUE) {
                scope.verdict().comparedFrom(sink.partition().topic(), sink.firstMs());
            }
        }
        tenures.judgeOwners(ledgers.history(lane), scope.verdict());
    }

    @Override
    public void close() {
        sinks.values().forEach(SinkCheck::close);
    }
}
