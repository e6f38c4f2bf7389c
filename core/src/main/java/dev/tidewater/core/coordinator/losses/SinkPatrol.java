package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Reads the sinks over and over at a slow pace, so that the leader's log meets the holes in them. Of a compacted
/// one it reads only what follows the oldest restore point, since Kafka may have compacted the rest.
///
/// A sink may have holes from before any patrol of this job. So all output of an earlier job or release counts as an
/// accepted hole at first, unless a final savepoint has that job's holes. Each whole pass narrows what is accepted to
/// the holes that are there.
final class SinkPatrol {
    private static final Logger LOG = LoggerFactory.getLogger(SinkPatrol.class);
    private static final long TURN_MS = 500;
    private static final long LEAST_PASS_MS = 60_000;
    /// How many partitions a search reads at once.
    private static final int AT_ONCE = 16;

    private final CoordinatorContext context;
    private final Logbook logbook;
    private final MetHoles met;
    private final Supplier<Map<String, Long>> compactedToMs;
    private final Supplier<Remains> remains;
    private final Every turns = new Every(TURN_MS);
    private final Deque<SinkWalk> walks = new ArrayDeque<>();
    private final Deque<SinkWalk> searches = new ArrayDeque<>();
    /// The partitions that the last search has read to their ends.
    private final Set<Partition> searched = new HashSet<>();

    private final List<CompletableFuture<?>> writing = new ArrayList<>();
    private Every passes = new Every(LEAST_PASS_MS);
    private @Nullable SinkWalk current;
    /// Null until the patrol has begun.
    private @Nullable List<BareOffsets> bare;

    /// @param compactedToMs see [FormerValues#demand]
    SinkPatrol(
            CoordinatorContext context,
            Logbook logbook,
            MetHoles met,
            Supplier<Map<String, Long>> compactedToMs,
            Supplier<Remains> remains) {
        this.remains = remains;
        this.compactedToMs = compactedToMs;
        this.context = context;
        this.logbook = logbook;
        this.met = met;
    }

    /// The partitions take turns. One that does not answer keeps its stretch, and so holds up no other.
    void advance(long nowMs) {
        if (turns.isDue(nowMs)) {
            uncoverBareOffsets();
            if (passes.isDue(nowMs)) {
                Set<Partition> busy = walks.stream().map(walk -> walk.sink).collect(Collectors.toSet());
                sinks().filter(sink -> !busy.contains(sink)).forEach(sink -> walks.add(walk(sink)));
            }
            walks.forEach(this::excuseInherited);
            walks.stream().filter(SinkWalk::isComplete).forEach(walk -> narrow(walk.sink));
            walks.removeIf(SinkWalk::isOver);
            current = walks.poll();
            if (current != null) {
                walks.add(current);
                open(current);
            }
        }
        if (current != null) {
            current.read();
        }
    }

    /// In a sink, the first pass does that.
    private void uncoverBareOffsets() {
        if (bare == null) {
            bare = new ArrayList<>(logbook.givenUp().stream()
                    .filter(lost -> lost.holes() == null && sinks().noneMatch(lost.partition()::equals))
                    .collect(Collectors.groupingBy(
                            Sighting::partition,
                            LinkedHashMap::new,
                            Collectors.mapping(lost -> lost.landmark().offset(), Collectors.toList())))
                    .entrySet()
                    .stream()
                    .map(each -> new BareOffsets(remains.get(), each.getKey(), each.getValue()))
                    .toList());
        }
        bare.removeIf(each -> each.advance(holes -> widen(each.partition(), holes)));
    }

    private void widen(Partition partition, List<Offsets> holes) {
        record(partition, Offsets.union(Stream.concat(holes.stream(), logbook.holesIn(partition).stream())));
    }

    private Stream<Partition> sinks() {
        Layout layout = context.layout();
        return layout.lanes().stream()
                .flatMap(lane -> layout.stage(lane.stage()).sinks(lane.index()).stream())
                .distinct();
    }

    private boolean isCompacted(Partition sink) {
        return context.layout().graph().wiring().compacts(sink.topic());
    }

    private SinkWalk walk(Partition sink) {
        if (!isCompacted(sink)) {
            return new SinkWalk(context.log(), sink, 0, null);
        }
        List<RestorePoint> points = context.points().newestFirst();
        long from = points.isEmpty() ? 0 : points.getLast().keepOffsets().getOrDefault(sink, 0L);
        return new SinkWalk(
                context.log(),
                sink,
                from,
                new CompactedHoles(context.log(), sink, () -> youngAfterMs(sink), met::onProven));
    }

    /// Half of the lag is left for brokers' clocks, and for the age of what is known.
    private long youngAfterMs(Partition sink) {
        Long toMs = compactedToMs.get().get(sink.topic());
        return toMs == null
                ? Long.MAX_VALUE
                : Math.max(toMs, (toMs + context.clock().wallMs()) / 2);
    }

    private void open(SinkWalk walk) {
        List<Offsets> recorded = logbook.holesIn(walk.sink);
        walk.open(offsets -> met.hasEnoughOf(walk.sink, offsets, recorded));
    }

    /// Whether a sink may have holes that no patrol of this job has seen arise, and the logbook lacks them.
    private boolean isUncharted(Partition sink) {
        JobSpec spec = context.layout().spec();
        return (spec.format() < Formats.SIXTH || spec.restoredMs() > 0) && !logbook.hasGaps(sink);
    }

    private void excuseInherited(SinkWalk walk) {
        Long end = walk.end();
        if (end != null && isUncharted(walk.sink)) {
            JobSpec spec = context.layout().spec();
            Offsets inherited = new Offsets(0, spec.format() < Formats.SIXTH ? end : spec.startOffset(walk.sink));
            widen(walk.sink, mayHaveHoles(walk.sink, inherited));
        }
    }

    /// All of the inherited output, unless the savepoint says where the holes before its landmark are.
    private List<Offsets> mayHaveHoles(Partition sink, Offsets inherited) {
        Logbook.Restored start = logbook.restored();
        for (Sighting last : start == null || isCompacted(sink) ? List.<Sighting>of() : start.landmarks()) {
            if (last.partition().equals(sink) && last.holes() != null) {
                Offsets later = new Offsets(last.landmark().offset() + 1, inherited.to());
                return Stream.concat(last.holes().stream(), Stream.of(later)).toList();
            }
        }
        return List.of(inherited);
    }

    /// Adds a plain sink's accepted holes to a savepoint's landmark of it, so that a restored job excuses no others.
    Sighting withHoles(Sighting last) {
        Partition partition = last.partition();
        return sinks().anyMatch(partition::equals) && !isUncharted(partition) && !isCompacted(partition)
                ? last.covering(logbook.holesIn(partition))
                : last;
    }

    /// A pass over a compacted sink does not meet every hole.
    private void narrow(Partition sink) {
        List<Offsets> recorded = logbook.holesIn(sink);
        if (!recorded.isEmpty() && !isCompacted(sink) && !met.isCrowded(sink)) {
            List<Offsets> holes = met.accepted(sink);
            if (!holes.equals(recorded)) {
                holes.stream()
                        .filter(hole -> !recorded.contains(hole))
                        .forEach(hole -> LOG.warn(
                                "{} has no records from offset {} to {}. That hole is old, and stops no bin.",
                                sink,
                                hole.from(),
                                hole.to() - 1));
                record(sink, holes);
            }
        }
    }

    private void record(Partition sink, List<Offsets> holes) {
        Logbook.Gaps gaps = new Logbook.Gaps(logbook.acceptances(), sink, holes);
        logbook.add(gaps);
        writing.removeIf(CompletableFuture::isDone);
        writing.add(context.logbook().write(gaps));
    }

    /// Ends the passes under way, whose offsets a loss may have outdated. The next ones begin as soon as they can.
    void abandon() {
        bare = null;
        if (!walks.isEmpty()) {
            walks.forEach(SinkWalk::close);
            walks.clear();
            passes = new Every(LEAST_PASS_MS);
        }
    }

    /// Begins a pass at full speed if a sink has lost records, so that one acceptance covers all holes.
    void beginSearch() {
        endSearch();
        searched.clear();
        if (sinks().flatMap(sink -> Stream.ofNullable(logbook.lossIn(sink))).anyMatch(Sighting::hasGoneBack)) {
            sinks().filter(sink -> !isUncharted(sink)).forEach(sink -> searches.add(walk(sink)));
        }
    }

    /// Returns whether the search is over, and all that it has met has been judged.
    boolean search() {
        met.judgeNew();
        searches.stream().filter(SinkWalk::isComplete).forEach(walk -> searched.add(walk.sink));
        searches.removeIf(SinkWalk::isOver);
        for (SinkWalk walk : searches.stream().limit(AT_ONCE).toList()) {
            if (!walk.isReading()) {
                open(walk);
            }
            walk.read();
            if (!walk.isReading()) {
                searches.remove(walk);
                searches.add(walk);
            }
        }
        return searches.isEmpty();
    }

    void endSearch() {
        searches.forEach(SinkWalk::close);
        searches.clear();
    }

    /// In order. It is empty unless the partition is a sink.
    List<Offsets> openHolesIn(Partition partition) {
        return sinks().anyMatch(partition::equals) ? met.open(partition) : List.of();
    }

    /// Whether [#openHolesIn] has every hole that the last search could have met.
    boolean hasMetAllIn(Partition sink) {
        return searched.contains(sink) && !met.isCrowded(sink);
    }

    void close() {
        abandon();
        endSearch();
        writing.forEach(write -> write.cancel(false));
    }
}
