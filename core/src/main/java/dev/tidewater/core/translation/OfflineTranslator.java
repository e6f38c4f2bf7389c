package dev.tidewater.core.translation;

import dev.tidewater.core.bin.Cover;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.Total;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Leap;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.internal.graph.OwnTimers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Turns one lane's bins into the items of an offline savepoint. No input is read again after that, so it keeps every
/// record that waits. Records and built-in operators that a wrong clock has put in the future are brought back.
///
/// The timers of the job's own functions keep their times, since those functions may have stored them.
public final class OfflineTranslator implements Exporter.Translator {
    private record Kept(long timeMs, Slice entry) {}

    private final Layout layout;
    private final Stage stage;
    private final LaneId lane;
    private final long presentMs;
    private final long leapMs;
    private final ItemTranslator translator;
    /// The built-in operators by their names, if the lane has leapt.
    private final Map<String, OwnTimers> leapt = new HashMap<>();

    /// Null unless the stage takes totals.
    private final @Nullable WaitingTotals totals;

    /// Those of the bin in hand, in the order in which they count, and without repeats.
    private final SortedSet<Kept> records = new TreeSet<>(Comparator.comparingLong(Kept::timeMs)
            .thenComparing(kept -> Entries.causeOf(kept.entry()), Entries::compare));

    /// The `laneMs` is the first time that the lane had not touched.
    public OfflineTranslator(Layout layout, LaneId lane, long laneMs, long presentMs, Map<String, Reuse> reused) {
        this.stage = layout.stage(lane.stage());
        this.lane = lane;
        this.layout = layout;
        Combination combination = Combination.at(layout.graph(), stage.root());
        this.totals = combination == null ? null : new WaitingTotals(combination);
        this.presentMs = presentMs;
        this.leapMs = laneMs > presentMs + AgreedClock.TOLERANCE_MS ? laneMs - presentMs : 0;
        for (Node node : layout.graph().nodes()) {
            if (leapMs > 0 && node instanceof Node.Keyed keyed && keyed.function() instanceof OwnTimers builtIn) {
                leapt.put(keyed.name(), builtIn);
            }
        }
        this.translator = new ItemTranslator(
                layout,
                lane.stage(),
                laneMs,
                false,
                reused,
                (timeMs, entry) -> records.add(new Kept(timeMs, Slice.of(entry.toArray()))));
    }

    @Override
    public void readCell(Slice name, Slice value, Item.Sink sink) throws IOException {
        translator.readCell(name, value, item -> take(item, sink));
    }

    @Override
    public BinCounts readExtra(int bin, ByteBuffer extra, Item.Sink sink) throws IOException {
        return translator.readExtra(bin, extra, item -> take(item, sink));
    }

    private void take(Item item, Item.Sink sink) throws IOException {
        if (totals == null) {
            sink.accept(broughtBack(item));
        } else {
            totals.take(broughtBack(item), sink);
        }
    }

    private Item broughtBack(Item item) {
        Leap leap = new Leap(presentMs, leapMs);
        return switch (item) {
            case Item.Window open ->
                new Item.Window(
                        open.operator(),
                        open.key(),
                        open.startMs(),
                        timerMs(leap, open.operator(), open.closingMs(), open.startMs()),
                        open.total());
            case Item.Waiting bridged ->
                new Item.Waiting(
                        bridged.key(),
                        bridged.timeMs() - leapMs,
                        bridged.partition(),
                        bridged.offset(),
                        bridged.value(),
                        bridged.envelope());
            case Item.Timer timer ->
                new Item.Timer(
                        timer.operator(),
                        timer.key(),
                        timerMs(leap, timer.operator(), timer.timeMs(), timer.tag()),
                        timer.tag());
            case Item.Value cell -> {
                OwnTimers owner = leapt.get(cell.operator());
                if (owner == null) {
                    yield cell;
                }
                byte[] value = owner.valueWithout(
                        leap, cell.state(), cell.entry().toArray(), cell.value().toArray());
                yield new Item.Value(cell.operator(), cell.state(), cell.key(), cell.entry(), Slice.of(value));
            }
        };
    }

    private long timerMs(Leap leap, String operator, long timeMs, long tag) {
        OwnTimers owner = leapt.get(operator);
        return owner == null ? timeMs : owner.timerWithout(leap, timeMs, tag);
    }

    /// A record's bin and rank stand in for its partition and offset.
    @Override
    public void endBin(int bin, Item.Sink sink) throws IOException {
        Entries parts = new Entries();
        long rank = 0;
        Map<Long, Cover> covers = new HashMap<>();
        for (Kept kept : records) {
            parts.read(kept.entry());
            long timeMs = Math.min(kept.timeMs() - leapMs, presentMs);
            Cover cover = covers.get(kept.timeMs());
            if (cover != null && cover.includes(parts)) {
                continue;
            }
            if (Block.isIn(parts.cause)) {
                if (totals == null
                        || !totals.merge(parts.key, Total.read(parts.value), kept.timeMs(), kept.timeMs() - timeMs)) {
                    throw new IllegalStateException(
                            "%s holds a total that waits for %s, and its window may close before that. Take a final savepoint instead."
                                    .formatted(stage.topic(), Instant.ofEpochMilli(kept.timeMs())));
                }
                covers.computeIfAbsent(kept.timeMs(), _ -> new Cover(layout)).add(parts);
                continue;
            }
            if (totals != null) {
                totals.onRecord(parts.key, timeMs);
            }
            sink.accept(new Item.Waiting(
                    parts.key,
                    timeMs,
                    stage.binNumber(lane.index(), bin),
                    rank++,
                    parts.value,
                    parts.envelope(kept.timeMs())));
        }
        records.clear();
        if (totals != null) {
            totals.flush(sink);
        }
    }
}
