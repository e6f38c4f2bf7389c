package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.TailReader;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.ExchangeTime;
import dev.tidewater.core.wire.Signer;
import java.util.ArrayList;
import java.util.List;

/// Finds the latest frontier that any exchange of a halted stage has been given.
final class PassedTime {
    private static final int RECORDS_PER_STEP = 4_096;

    private final Log log;
    private final Layout layout;
    private final Signer signer;
    private final List<Lane> senders;
    private final List<Lane> receivers;
    private final List<TailReader> tails = new ArrayList<>();
    private long timeMs;

    /// @param lanes all of the job's
    PassedTime(Log log, Layout layout, Stage stage, List<Lane> lanes) {
        this.log = log;
        this.layout = layout;
        this.signer = new Signer(layout.spec());
        this.senders = lanes.stream()
                .filter(lane -> lane.id().stage() == stage.index() && lane.hold() == Lane.Hold.HALTED)
                .toList();
        this.receivers = lanes.stream()
                .filter(lane -> layout.exchangesFedBy(stage.index())
                        .contains(layout.stage(lane.id().stage())
                                .partition(lane.id().index())))
                .toList();
    }

    /// Reads on, and returns whether it knows. Frontiers rest only once the senders' fences are recorded.
    boolean advance() {
        if (tails.isEmpty() && senders.stream().allMatch(Resumption::isEmpty)) {
            receivers.forEach(this::open);
        }
        tails.forEach(tail -> tail.advance(RECORDS_PER_STEP));
        return tails.size() == receivers.size() && tails.stream().allMatch(TailReader::isDone);
    }

    /// A checkpoint may be further than what is left of its lane.
    private void open(Lane lane) {
        LaneId id = lane.id();
        lane.ledger().footing().checkpoints().forEach(each -> timeMs = Math.max(timeMs, each.timeMs()));
        tails.add(new TailReader(log, layout.stage(id.stage()).partition(id.index()), record -> note(id, record)));
    }

    private boolean note(LaneId lane, LogRecord record) {
        long frontierMs = Control.isIn(record)
                ? ExchangeTime.START
                        .after(Control.read(record.value(), signer, lane))
                        .timeMs()
                : 0;
        timeMs = Math.max(timeMs, frontierMs);
        return frontierMs > 0;
    }

    long timeMs() {
        return timeMs;
    }

    void close() {
        tails.forEach(TailReader::close);
    }
}
