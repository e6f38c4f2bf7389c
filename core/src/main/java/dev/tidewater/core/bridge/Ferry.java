package dev.tidewater.core.bridge;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.graph.Node;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.Arrays;
import java.util.function.Consumer;

/// Copies the partitions that a bridge's lane merges to their home lanes, each record with its time, and tells the
/// lanes that get no record how time goes on.
///
/// What it decides need not be repeatable, since results follow from the home lanes alone. Nor need it be the only one.
/// Each ferry sends a lane all that it is owed from some acknowledged point on, in order. So the first copy of a
/// record always precedes any later time, however several ferries' appends interleave, and repeats are dropped there.
public final class Ferry implements AutoCloseable {
    /// After a record that did not come in time, or an outage, time waits this long for more before it leaps to the
    /// present. So a source that is steadily behind keeps its own time.
    public static final long HISTORY_MS = 5_000;

    private static final long PROBE_MS = 100;
    private static final long ANNOUNCE_MS = 50;

    private final Log log;
    private final JobSpec spec;
    private final Signer signer;
    private final BridgeShare share;
    private final Progress start;
    private final Rewinds rewinds;
    private final Consumer<Skip> onSkip;
    private final Merge merge;
    private final AddedPartitions added;
    private final Appender[] homes;
    /// For each home lane, the latest time that it has been sent.
    private final long[] toldMs;

    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private final ByteWriter origin = new ByteWriter();
    private final Slice originBytes = new Slice();
    private final Header[] headers = {new Header(Origin.HEADER, originBytes)};
    private final Header[] tooLargeHeaders = {headers[0], new Header(Topic.TOO_LARGE_HEADER, Slice.of(new byte[0]))};

    private int partitions;
    private long probedMs = Long.MIN_VALUE / 2;
    private long announcedMs = Long.MIN_VALUE / 2;

    public Ferry(
            Log log,
            Layout layout,
            Signer signer,
            LaneId lane,
            Progress start,
            Rewinds rewinds,
            Consumer<Skip> onSkip) {
        this.log = log;
        this.spec = layout.spec();
        this.signer = signer;
        this.share = BridgeShare.of(layout, lane);
        this.start = start;
        this.rewinds = rewinds;
        this.onSkip = onSkip;
        long sources = layout.graph().nodes().stream()
                .filter(Node.Source.class::isInstance)
                .count();
        this.merge = isUndated(start)
                ? new Merge(Dating.EARLIEST_MS, Dating.EARLIEST_MS + HISTORY_MS, sources > 1)
                : new Merge(start.timeMs(), Math.max(start.heardMs(), Dating.EARLIEST_MS), sources > 1);
        if (start.recopy() != null) {
            merge.beginWith(start.recopy());
        }
        this.added = new AddedPartitions(log, share.stage().partition(lane.index()));
        this.homes = new Appender[share.home().lanes()];
        Arrays.setAll(homes, home -> log.appender(share.home().partition(home)));
        this.toldMs = new long[homes.length];
    }

    /// Releases before 0.4.0 left both times at 0 after records without stamps. Later ones never record 0 as `heardMs`.
    private boolean isUndated(Progress start) {
        return start.timeMs() == Dating.NONE
                && start.heardMs() == 0
                && start.offsets().entrySet().stream()
                        .anyMatch(each ->
                                each.getValue() > spec.startOffset(share.stage().partition(each.getKey())));
    }

    /// Hears that the lane's bin has sent its copies of all records before an offset of its own partition.
    public void onOwnSent(long offset) {
        added.advance(offset);
    }

    /// Takes up to `limit` records, and returns how many.
    ///
    /// @throws LogGapException if the topic is no longer the one that was being read
    public int doWork(int limit, long nowMs, long presentMs) {
        if (nowMs - probedMs >= PROBE_MS) {
            probedMs = nowMs;
            openNewPartitions(presentMs);
            merge.probe(presentMs);
            added.probe();
        }
        int taken = merge.take(limit, presentMs, this::copy);
        if (share.hasSourceTime() && nowMs - announcedMs >= ANNOUNCE_MS) {
            merge.followClock();
            announce(nowMs);
        }
        return taken;
    }

    private void openNewPartitions(long presentMs) {
        boolean wasUnwatched =
                merge.timeMs() != Dating.NONE && presentMs - Math.max(merge.timeMs(), merge.heardMs()) > HISTORY_MS;
        for (int count = log.partitions(share.stage().topic()); partitions < count; partitions++) {
            if (share.merges(partitions)) {
                Partition partition = share.stage().partition(partitions);
                long offset = start.offsets().getOrDefault(partitions, spec.startOffset(partition));
                Inflow inflow = new Inflow(log, partition, offset, merge.timeMs(), wasUnwatched, onSkip);
                merge.add(inflow);
                if (!share.hasSourceTime()) {
                    added.add(inflow);
                }
            }
        }
    }

    private void copy(int partition, LogRecord record, long timeMs) {
        if (Leftovers.includes(record, share.stage().partition(partition), partitions)) {
            return;
        }
        key.set(record.key().array(), record.key().offset(), record.key().length());
        value.set(
                record.value().array(), record.value().offset(), record.value().length());
        int home = Copies.shape(key, value, share.home(), spec);
        if (share.feeds(home)) {
            toldMs[home] = share.hasSourceTime() ? timeMs : 0;
            new Origin(
                            new LaneId(share.stage().index(), partition),
                            rewinds.originOffset(partition, record.offset()),
                            toldMs[home])
                    .write(origin, signer, new LaneId(share.home().index(), home), key, value);
            originBytes.set(origin);
            homes[home].append(key, value, Copies.isTooLarge(record, spec) ? tooLargeHeaders : headers);
        }
    }

    private void announce(long nowMs) {
        for (int home = 0; home < homes.length; home++) {
            if (share.feeds(home) && toldMs[home] != merge.timeMs()) {
                toldMs[home] = merge.timeMs();
                new Control.Frontier(merge.timeMs())
                        .appendTo(homes[home], signer, new LaneId(share.home().index(), home));
                announcedMs = nowMs;
            }
        }
    }

    /// What will be true once all that it has appended is acknowledged.
    public Progress progress() {
        return new Progress(merge.positions(), merge.timeMs(), merge.heardMs(), null, 0, null, start.recopy());
    }

    /// How far behind the present it is, while there is a backlog. The usual wait for idle partitions is none.
    public long lagMs(long presentMs) {
        long behindMs = presentMs - merge.timeMs();
        return merge.isLevel() || merge.timeMs() == 0 || behindMs < 2 * Inflow.TRANSIT_MS ? 0 : behindMs;
    }

    /// How long until it should be called again, even if nothing arrives.
    public long idleMs(long nowMs) {
        long untilAnnouncementMs = announcedMs + ANNOUNCE_MS - nowMs;
        return Math.min(probedMs + PROBE_MS - nowMs, untilAnnouncementMs > 0 ? untilAnnouncementMs : Long.MAX_VALUE);
    }

    @Override
    public void close() {
        merge.close();
    }
}
