package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Mark;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// The sinks hold all that a mark counts, with its digest and by its time, and nothing later lies before its offsets.
public final class MarksAreTrue implements Invariant {
    private record Stream(Bin bin, int series) {}

    private final Ledgers ledgers;
    private final Map<Stream, List<Sent>> outputs = new HashMap<>();

    public MarksAreTrue(Ledgers ledgers) {
        this.ledgers = ledgers;
    }

    @Override
    public void onOutput(Sent output) {
        outputs.computeIfAbsent(new Stream(output.bin(), output.series()), _ -> new ArrayList<>())
                .add(output);
        check(output.bin());
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (record instanceof LedgerRecord.Marked marked) {
            marked.mark().bins().stream().forEach(bin -> check(new Bin(lane, bin)));
        }
    }

    private void check(Bin bin) {
        Marks marks = ledgers.of(bin.lane()).marks();
        Mark.Place place = marks.place(bin.index());
        if (place == null) {
            return;
        }
        for (int series : marks.series().inSinks().toArray()) {
            int sink = marks.series().channel(series);
            List<Sent> sent = outputs.getOrDefault(new Stream(bin, series), List.of());
            int count = Math.toIntExact(marks.records(bin.index(), series));
            if (count > sent.size()) {
                throw broken("%s is marked at %d records, but its series %d has %d"
                        .formatted(bin, count, series, sent.size()));
            }
            if (count > 0
                    && (sent.get(count - 1).position().digest() != marks.digest(bin.index(), series)
                            || sent.get(count - 1).position().timeMs() > marks.timeMs(bin.index()))) {
                throw broken("the mark of " + bin + " does not end with " + sent.get(count - 1));
            }
            if (count < sent.size()
                    && sent.get(count).record().offset() < place.sinkOffsets().get(sink)) {
                throw broken(sent.get(count) + " follows a mark, but lies before its " + place);
            }
        }
    }
}
