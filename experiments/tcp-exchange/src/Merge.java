package dev.tidewater.node.exchange;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.coordinator.Coverage;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.wire.Control;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// One reader of an exchange lane. The socket thread merges all senders' streams into it, and the writer reads it.
final class Merge implements LogReader {
    /// A frontier that releases no record only serves timers and checkpoints.
    private static final long BARE_FRONTIER_MS = 10;

    final LaneId lane;
    private final long startOffset;
    private final Map<LaneId, Coverage> feeds = new HashMap<>();
    private final NavigableMap<Long, TreeSet<Item>> waiting = new TreeMap<>();
    private final Queue<Item> ready = new ConcurrentLinkedQueue<>();
    /// All records before this time have been released.
    private long releasedMs;

    private boolean reported;
    private volatile boolean isLive;
    private volatile boolean isClosed;
    private long position;

    Merge(Layout layout, LaneId lane, long offset) {
        this.lane = lane;
        startOffset = offset;
        position = offset;
        releasedMs = Item.timeAt(offset);
        for (LaneId feed : layout.lanes()) {
            if (layout.stage(feed.stage()).channels().contains(new Channel.Exchange(lane.stage()))) {
                feeds.put(feed, new Coverage(layout.stage(feed.stage()).binsPerLane()));
            }
        }
    }

    long releasedMs() {
        return releasedMs;
    }

    boolean isClosed() {
        return isClosed;
    }

    void onRecord(Item item) {
        if (item.timestampMs() >= releasedMs) {
            waiting.computeIfAbsent(item.timestampMs(), _ -> new TreeSet<>(Item::compareContent))
                    .add(item);
        }
    }

    void onFrontier(LaneId feed, BinSet bins, long timeMs) {
        feeds.get(feed).report(bins, timeMs);
        reported = true;
    }

    /// Passes on what the lowest frontier allows, and returns whether the writer has something new to read.
    boolean release() {
        if (!reported) {
            return false;
        }
        reported = false;
        long frontierMs = Long.MAX_VALUE;
        for (Coverage feed : feeds.values()) {
            feed.update();
            frontierMs = Math.min(frontierMs, feed.frontierMs());
        }
        isLive = frontierMs >= releasedMs && frontierMs > 0;
        Map<Long, TreeSet<Item>> due = waiting.headMap(frontierMs);
        if (due.isEmpty() && frontierMs / BARE_FRONTIER_MS <= releasedMs / BARE_FRONTIER_MS) {
            return false;
        }
        due.forEach((timeMs, items) -> {
            long offset = timeMs << Item.INDEX_BITS;
            for (Item item : items) {
                if (++offset >= startOffset) {
                    ready.add(new Item(offset, timeMs, item.key(), item.value()));
                }
            }
        });
        due.clear();
        releasedMs = frontierMs;
        ByteWriter value = new ByteWriter();
        value.putByte(Control.UNSIGNED_FRONTIER);
        value.putLong(frontierMs);
        ready.add(new Item(frontierMs << Item.INDEX_BITS, frontierMs, new Slice(), new Slice().set(value)));
        return true;
    }

    @Override
    public @Nullable LogRecord peek() {
        return ready.peek();
    }

    @Override
    public void advance() {
        position = ready.remove().offset() + 1;
    }

    @Override
    public long position() {
        return position;
    }

    @Override
    public boolean atEnd() {
        return isLive && ready.isEmpty();
    }

    @Override
    public void preview(int limit, Consumer<LogRecord> visitor) {
        ready.stream().limit(limit).forEach(visitor);
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
