package dev.tidewater.core.resize;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Beat;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Cost;
import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The log as a resized job sees it. An added lane begins in a former partition; see [Splice]. Until the takeover, the
/// added partitions seem empty, since they may not exist, and nothing reaches a source.
public final class SplicedLog implements Log {
    /// What it drops does not count as appended.
    private final class Muted implements Appender {
        private final Partition partition;
        private @Nullable Appender opened;

        Muted(Partition partition) {
            this.partition = partition;
        }

        private @Nullable Appender open() {
            if (opened == null && takeover() != null) {
                opened = log.appender(partition);
            }
            return opened;
        }

        @Override
        public void append(Slice key, Slice value, Header... headers) {
            Appender appender = open();
            if (appender != null) {
                appender.append(key, value, headers);
            }
        }

        @Override
        public void connect() {
            Appender appender = open();
            if (appender != null) {
                appender.connect();
            }
        }

        @Override
        public void hurry() {
            Appender appender = open();
            if (appender != null) {
                appender.hurry();
            }
        }

        @Override
        public long appended() {
            Appender appender = open();
            return appender != null ? appender.appended() : 0;
        }

        @Override
        public long acknowledged() {
            Appender appender = open();
            return appender != null ? appender.acknowledged() : 0;
        }

        @Override
        public long backlogBytes() {
            Appender appender = open();
            return appender != null ? appender.backlogBytes() : 0;
        }
    }

    private final Log log;
    private final Resizing resizing;
    private final Supplier<@Nullable Takeover> learnt;
    private final ToLongFunction<LaneId> reusedFrom;

    /// Their stages, by lane.
    private final Map<Partition, Stage> sources = new HashMap<>();

    private final Map<Partition, Muted> muted = new HashMap<>();

    private SplicedLog(
            Log log,
            Layout layout,
            Resizing resizing,
            Supplier<@Nullable Takeover> learnt,
            ToLongFunction<LaneId> reusedFrom) {
        this.reusedFrom = reusedFrom;
        this.log = log;
        this.resizing = resizing;
        this.learnt = learnt;
        layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.SOURCE)
                .forEach(stage ->
                        IntStream.range(0, stage.lanes()).forEach(lane -> sources.put(stage.partition(lane), stage)));
    }

    /// That is `log` itself for a job that was never resized.
    ///
    /// @param learnt gives a takeover that has come since the layout was read
    public static Log over(Log log, Layout layout, Supplier<@Nullable Takeover> learnt) {
        return over(log, layout, learnt, _ -> Long.MAX_VALUE);
    }

    /// The same for one who reads added lanes from before their splices.
    ///
    /// @param reusedFrom see [Splice#heedLoss]
    public static Log over(
            Log log, Layout layout, Supplier<@Nullable Takeover> learnt, ToLongFunction<LaneId> reusedFrom) {
        Resizing resizing = layout.spec().resizing();
        return resizing == null ? log : new SplicedLog(log, layout, resizing, learnt, reusedFrom);
    }

    private @Nullable Takeover takeover() {
        return resizing.takeover() != null ? resizing.takeover() : learnt.get();
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return read(partition, offset, isolation, null);
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation, @Nullable Landmark seen) {
        if (offset >= 0) {
            return log.read(partition, offset, isolation, seen);
        }
        Stage source = requireNonNull(sources.get(partition));
        LaneId lane = new LaneId(source.index(), partition.index());
        Partition former = source.partition(partition.index() % resizing.formerLanes());
        long newFrom = reusedFrom.applyAsLong(lane);
        return new SplicedReader(
                log.read(former, Splice.inPartition(offset), isolation),
                () -> {
                    Takeover known = takeover();
                    return known == null ? Long.MAX_VALUE : Math.min(known.endFor(lane), newFrom);
                },
                () -> log.read(partition, 0, isolation, seen));
    }

    @Override
    public Appender appender(Partition partition) {
        return sources.containsKey(partition) && takeover() == null
                ? muted.computeIfAbsent(partition, Muted::new)
                : log.appender(partition);
    }

    private CompletableFuture<Long> endOf(Partition partition, Function<Partition, CompletableFuture<Long>> ask) {
        boolean isMissing =
                takeover() == null && sources.containsKey(partition) && partition.index() >= resizing.formerLanes();
        return isMissing ? CompletableFuture.completedFuture(0L) : ask.apply(partition);
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return endOf(partition, log::endOffset);
    }

    @Override
    public CompletableFuture<Long> provenEnd(Partition partition) {
        return endOf(partition, log::provenEnd);
    }

    @Override
    public CompletableFuture<Long> leadersEnd(Partition partition) {
        return endOf(partition, log::leadersEnd);
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        return log.fence(partition, producerId);
    }

    @Override
    public int partitions(String topic) {
        return log.partitions(topic);
    }

    @Override
    public long partitionsAgeMs(String topic) {
        return log.partitionsAgeMs(topic);
    }

    @Override
    public long producerId() {
        return log.producerId();
    }

    @Override
    public Landmarks landmarks() {
        return log.landmarks();
    }

    @Override
    public void recountPartitions() {
        log.recountPartitions();
    }

    @Override
    public String topicId(String topic) {
        return log.topicId(topic);
    }

    @Override
    public @Nullable Cleanup cleanup(String topic) {
        return log.cleanup(topic);
    }

    @Override
    public FenceMemory fenceMemory() {
        return log.fenceMemory();
    }

    @Override
    public @Nullable String failure() {
        return log.failure();
    }

    @Override
    public boolean hasHeardAllBrokers(long withinMs) {
        return log.hasHeardAllBrokers(withinMs);
    }

    @Override
    public boolean isQueuingForBroker() {
        return log.isQueuingForBroker();
    }

    @Override
    public long stalledMs() {
        return log.stalledMs();
    }

    @Override
    public Map<Partition, Long> withheldMs() {
        return log.withheldMs();
    }

    @Override
    public List<String> silentBrokers() {
        return log.silentBrokers();
    }

    @Override
    public List<String> silentFollowers() {
        return log.silentFollowers();
    }

    @Override
    public List<DeadReplica> awaitedDead() {
        return log.awaitedDead();
    }

    @Override
    public long throttledMs() {
        return log.throttledMs();
    }

    @Override
    public long fetchedBytes() {
        return log.fetchedBytes();
    }

    @Override
    public void keep(Beat beat) {
        log.keep(beat);
    }

    @Override
    public Map<Cost, Long> takeCosts() {
        return log.takeCosts();
    }

    @Override
    public long clockOffsetMs() {
        return log.clockOffsetMs();
    }

    @Override
    public Map<Integer, Long> clockOffsetsMs() {
        return log.clockOffsetsMs();
    }

    @Override
    public boolean knowsClock() {
        return log.knowsClock();
    }
}
