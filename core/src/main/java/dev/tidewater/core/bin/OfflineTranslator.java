package dev.tidewater.core.bin;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.wire.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Comparator;
import java.util.SortedSet;
import java.util.TreeSet;
/// Turns one lane's bins into the items of an offline savepoint. No input is read again after that, so it keeps every
/// record that waits. Windows and records that a wrong clock has put in the future are brought back to the present.
///
/// Timers keep their times, since their functions may have stored those.

public final class OfflineTranslator implements Exporter.Translator {
    private record Kept(long timeMs, Slice entry) {}

    private final Stage stage;
    private final LaneId lane;
    private final long presentMs;
    private final long leapMs;
    private final ItemTranslator translator;

    /// Those of the bin in hand, in the order in which they count, and without repeats.
    private final SortedSet<Kept> records = new TreeSet<>(Comparator.comparingLong(Kept::timeMs)
            .thenComparing(kept -> Entries.causeOf(kept.entry()), Entries::compare));

    /// The `laneMs` is the first time that the lane had not touched.
    public OfflineTranslator(Layout layout, LaneId lane, long laneMs, long presentMs) {
        this.stage = layout.stage(lane.stage());
        this.lane = lane;
        this.presentMs = presentMs;
        this.leapMs = laneMs > presentMs + AgreedClock.TOLERANCE_MS ? laneMs - presentMs : 0;
        this.translator = new ItemTranslator(
                layout,
                lane.stage(),
                laneMs,
                false,
                (timeMs, entry) -> records.add(new Kept(timeMs, Slice.of(entry.toArray()))));
    }

    @Override
    public void readCell(Slice name, Slice value, Item.Sink sink) throws IOException {
        translator.readCell(name, value, item -> sink.accept(broughtBack(item)));
    }

    @Override
    public BinCounts readExtra(int bin, ByteBuffer extra, Item.Sink sink) throws IOException {
        return translator.readExtra(bin, extra, item -> sink.accept(broughtBack(item)));
    }

    private Item broughtBack(Item item) {
        return switch (item) {
            case Item.Window open ->
                new Item.Window(open.operator(), open.key(), open.startMs(), open.closingMs() - leapMs, open.total());
            case Item.Waiting bridged ->
                new Item.Waiting(
                        bridged.key(),
                        bridged.timeMs() - leapMs,
                        bridged.partition(),
                        bridged.offset(),
                        bridged.value(),
                        bridged.envelope());
            case Item.Value _, Item.Timer _ -> item;
        };
    }

    /// A record's bin and rank stand in for its partition and offset.
    @Override
    public void endBin(int bin, Item.Sink sink) throws IOException {
        Entries parts = new Entries();
        long rank = 0;
        for (Kept kept : records) {
            parts.read(kept.entry());
            if (Block.isIn(parts.cause)) {
                throw new IllegalStateException("%s holds a total that waits for %s, and a savepoint cannot hold one."
                        .formatted(stage.topic(), Instant.ofEpochMilli(kept.timeMs())));
            }
            sink.accept(new Item.Waiting(
                    parts.key,
                    Math.min(kept.timeMs() - leapMs, presentMs),
                    stage.binNumber(lane.index(), bin),
                    rank++,
                    parts.value,
                    parts.envelope()));
        }
        records.clear();
    }
}
