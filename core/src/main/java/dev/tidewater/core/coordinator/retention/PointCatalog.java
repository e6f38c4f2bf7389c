package dev.tidewater.core.coordinator.retention;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The restore points and seals that a leader knows of, and the rules for which of them stay.
///
/// The newest settled point always stays, with the newer ones. Within `input-retention`, so do the two newest
/// proven ones, the one that is being read back, and two that leaders found at their start. A leader cannot tell
/// whether it runs on a copy of the job's Kafka, and the original would find its state in those.
/// Those that the [Reach] picks stay too, while the store has room.
public final class PointCatalog {
    /// A store that acknowledges from memory has written its files out by then: Linux waits for half a minute.
    private static final long LONGEST_INTERVAL_MS = 300_000;

    /// The least retention whose interval covers that, for a store that is not known to sync.
    public static final long UNSYNCED_RETENTION_MS = 180_000;

    private static final long SHORTEST_INTERVAL_MS = 1_000;
    private static final int PROVEN_POINTS = 2;
    private static final int SEALS_AFTER_DECISIONS = 32;

    /// A lane whose time is ahead by less can simply wait for the clock.
    public static final long LEAP_MS = 60_000;

    private final long retentionMs;
    private final Reach reach;
    private final Clock clock;
    private final NavigableMap<PointId, KeptPoint> points = new TreeMap<>();
    /// The points' own are among them.
    private final NavigableMap<PointId, Seal> seals = new TreeMap<>();

    private long term;
    private @Nullable FormerNeeds formerNeeds;
    /// What makes a [Seal#ledMs] of this clock's time.
    private long ledOffsetMs;
    /// When the newest point was first known to be in the store, or `Long.MAX_VALUE` while it is on its way.
    private long storedMs;

    public PointCatalog(long retentionMs, Reach reach, Clock clock) {
        this.reach = reach;
        this.retentionMs = retentionMs;
        this.clock = clock;
    }

    /// The time between points. The proven ones and a new one fit in the retention, with an interval to spare.
    public long intervalMs() {
        return Math.clamp(retentionMs / (PROVEN_POINTS + 2), SHORTEST_INTERVAL_MS, LONGEST_INTERVAL_MS);
    }

    /// See [Seal#ledMs].
    public long ledMs() {
        return clock.nowMs() + ledOffsetMs;
    }

    /// A later term may have points that this one does not know.
    public long term() {
        return term;
    }

    /// Null until a leader has read the former layouts' logbooks.
    public @Nullable FormerNeeds formerNeeds() {
        return formerNeeds;
    }

    public void setFormerNeeds(@Nullable FormerNeeds needs) {
        formerNeeds = needs;
    }

    /// Starts a term with what the store has.
    public void load(long newTerm, List<Logbook.Sealed> stored) {
        term = newTerm;
        points.clear();
        seals.clear();
        addAll(stored);
        storedMs = clock.nowMs();
        ledOffsetMs = seals.values().stream().mapToLong(Seal::ledMs).max().orElse(0) - storedMs;
    }

    /// Takes in those that it does not know.
    public void addAll(List<Logbook.Sealed> stored) {
        Set<PointId> proven = stored.stream()
                .flatMap(entry ->
                        entry instanceof RestorePoint point ? Stream.ofNullable(point.proven()) : Stream.empty())
                .collect(Collectors.toSet());
        for (Logbook.Sealed entry : stored) {
            switch (entry) {
                case Seal seal -> seals.put(seal.id(), seal);
                case RestorePoint point -> {
                    seals.put(point.id(), point.seal());
                    points.putIfAbsent(
                            point.id(), new KeptPoint(point, proven.contains(point.id()) ? Proof.PROVEN : Proof.NONE));
                }
            }
        }
    }

    /// A point's files and input stay from now on, though it may never reach the store.
    public void onWriting(Logbook.Sealed entry) {
        addAll(List.of(entry));
        if (entry instanceof RestorePoint) {
            storedMs = Long.MAX_VALUE;
        }
    }

    public void onWritten() {
        storedMs = Math.min(storedMs, clock.nowMs());
    }

    public Optional<RestorePoint> newestPoint() {
        return newestWith(Proof.DAMAGED).findFirst().map(kept -> kept.point);
    }

    public Optional<Seal> newestSeal() {
        return seals.descendingMap().values().stream().findFirst();
    }

    public Optional<PointId> newest(Proof least) {
        return newestWith(least).findFirst().map(KeptPoint::id);
    }

    private Stream<KeptPoint> newestWith(Proof least) {
        return points.descendingMap().values().stream().filter(kept -> kept.has(least));
    }

    /// Whether sweeps have found the newest point damaged, or settled after its interval.
    public boolean isNewestJudged() {
        return newestWith(Proof.DAMAGED)
                .limit(1)
                .allMatch(kept -> kept.proof() == Proof.DAMAGED || (isAged(kept) && kept.has(Proof.SETTLED)));
    }

    private boolean isAged(KeptPoint kept) {
        long aheadMs = points.lastEntry().getValue().point.seal().ledMs()
                - kept.point.seal().ledMs();
        return aheadMs + clock.nowMs() - Math.min(storedMs, clock.nowMs()) >= intervalMs();
    }

    /// Null while there is no point.
    public StatusView.@Nullable PointsView view() {
        List<RestorePoint> all = newestFirst();
        return all.isEmpty()
                ? null
                : new StatusView.PointsView(
                        all.getFirst().takenMs(),
                        all.getLast().takenMs(),
                        formerNeeds == null ? null : formerNeeds.lanes());
    }

    /// Every seal, with the latest checkpoints that go with it. Damaged ones serve only if there are no others.
    public List<RestorePoint> newestFirst() {
        return seals.descendingMap().values().stream()
                .flatMap(seal -> pointOf(seal.id()).map(kept -> kept.point.under(seal)).stream())
                .toList();
    }

    /// Whether a seal goes with the checkpoints that were pinned along with it.
    public boolean isFirstSeal(PointId seal) {
        return pointOf(seal).filter(kept -> kept.id().equals(seal)).isPresent();
    }

    private Optional<KeptPoint> pointOf(PointId seal) {
        return points.headMap(seal, true).values().stream()
                .filter(kept -> kept.id().acceptances() == seal.acceptances())
                .max(Comparator.comparing((KeptPoint kept) -> kept.has(Proof.NONE))
                        .thenComparing(KeptPoint::id));
    }

    /// The checkpoints that any point names in a lane.
    public Stream<Footing.Start> startsIn(LaneId lane) {
        return points.values().stream().flatMap(kept -> kept.point.footing(lane).starts().stream());
    }

    /// Each point's footing in a lane.
    public Stream<Footing> footingsIn(LaneId lane) {
        return points.values().stream().map(kept -> kept.point.footing(lane));
    }

    /// What a lane's next sweep has to spare and check.
    public List<LanePoint> partsIn(LaneId lane) {
        Optional<KeptPoint> trial = trial();
        return points.values().stream()
                .map(kept -> kept.partIn(
                        lane,
                        trial.equals(Optional.of(kept)) ? Proof.PROVEN : isAged(kept) ? Proof.SETTLED : Proof.NONE))
                .toList();
    }

    /// The point that is being read back. With much state that takes longer than an interval.
    private Optional<KeptPoint> trial() {
        return newestWith(Proof.NONE)
                .takeWhile(kept -> !kept.has(Proof.PROVEN))
                .filter(this::isAged)
                .min(Comparator.comparing(KeptPoint::id));
    }

    public void onSwept(LaneId lane, Map<PointId, Proof> shown) {
        shown.forEach((id, proof) -> Optional.ofNullable(points.get(id)).ifPresent(kept -> kept.onSwept(lane, proof)));
    }

    /// Forgets the points and seals that need not stay, and returns them.
    public List<Logbook.Sealed> dropSurplus() {
        Set<PointId> inherited = specialSeals();
        Set<PointId> wanted = Stream.concat(essential(), forReach()).collect(Collectors.toSet());
        List<Logbook.Sealed> dropped =
                new ArrayList<>(drop(id -> points.containsKey(id) && !wanted.contains(id) && isReplaced(id)));
        Set<PointId> spared =
                Stream.concat(inherited.stream(), afterDecisions()).collect(Collectors.toSet());
        dropped.addAll(drop(
                id -> !points.containsKey(id) && (pointOf(id).isEmpty() || (!spared.contains(id) && isCrowded(id)))));
        return dropped;
    }

    /// The newest of the seals that were the first to vouch for a decision. Each shows that no later loss caused it.
    private Stream<PointId> afterDecisions() {
        return seals.descendingMap().values().stream()
                .gather(Gatherers.windowSliding(2))
                .filter(pair -> !pair.getFirst().decided().equals(pair.getLast().decided()))
                .limit(SEALS_AFTER_DECISIONS)
                .map(pair -> pair.getFirst().id());
    }

    /// Forgets the oldest point that stays only for the reach, and returns it.
    public List<Logbook.Sealed> giveWay() {
        Set<PointId> essential = essential().collect(Collectors.toSet());
        return forReach()
                .filter(id -> !essential.contains(id) && isReplaced(id))
                .min(Comparator.naturalOrder())
                .map(oldest -> drop(oldest::equals))
                .orElse(List.of());
    }

    private Set<PointId> specialSeals() {
        return Stream.concat(inherited().stream(), aroundClockSteps()).collect(Collectors.toSet());
    }

    private Stream<PointId> essential() {
        return Stream.of(
                        newestWith(Proof.PROVEN).limit(PROVEN_POINTS),
                        trial().stream(),
                        specialSeals().stream().flatMap(seal -> pointOf(seal).stream()))
                .flatMap(Function.identity())
                .filter(kept -> ledMs() - kept.point.seal().ledMs() <= retentionMs)
                .map(KeptPoint::id);
    }

    /// It asks for no proof, since a new leader has none yet of the older points.
    private Stream<PointId> forReach() {
        List<Seal> undamaged =
                newestWith(Proof.NONE).map(kept -> kept.point.seal()).toList();
        return reach.among(undamaged.reversed(), ledMs()).map(Seal::id);
    }

    /// A damaged point may still serve its other lanes, so it goes only while some point is settled.
    private boolean isReplaced(PointId id) {
        boolean hasFailed = !requireNonNull(points.get(id)).has(Proof.NONE) && points.higherKey(id) != null;
        return newest(Proof.SETTLED)
                .filter(settled -> hasFailed || id.compareTo(settled) < 0)
                .isPresent();
    }

    /// Of the seals that were the last of their terms, the oldest and the newest.
    private Set<PointId> inherited() {
        List<PointId> last = seals.keySet().stream()
                .filter(id ->
                        Objects.requireNonNullElse(seals.higherKey(id), id).term() != id.term())
                .toList();
        return last.isEmpty() ? Set.of() : Set.copyOf(List.of(last.getFirst(), last.getLast()));
    }

    /// The seals on both sides of the widest and the newest step of the wall clock. That is most likely a stop of the
    /// job. But if all clocks have gone wrong together, the earlier seal is the way back.
    private Stream<PointId> aroundClockSteps() {
        ToLongFunction<List<Seal>> stepMs = pair -> pair.getLast().takenMs()
                - pair.getFirst().takenMs()
                - (pair.getLast().ledMs() - pair.getFirst().ledMs());
        List<List<Seal>> steps = seals.values().stream()
                .gather(Gatherers.windowSliding(2))
                .filter(pair -> stepMs.applyAsLong(pair) > LEAP_MS)
                .toList();
        return Stream.concat(
                        steps.stream().max(Comparator.comparingLong(stepMs)).stream(),
                        steps.reversed().stream().limit(1))
                .flatMap(List::stream)
                .map(Seal::id);
    }

    /// Seals thin out with age. A job then goes back about twice as far as its loss reaches, at most.
    private boolean isCrowded(PointId id) {
        Map.Entry<PointId, Seal> before = seals.lowerEntry(id);
        Map.Entry<PointId, Seal> after = seals.higherEntry(id);
        return before != null
                && after != null
                && after.getValue().ledMs() - before.getValue().ledMs()
                        <= ledMs() - after.getValue().ledMs();
    }

    /// Forgets some points and seals, from the oldest on, and returns them.
    public List<Logbook.Sealed> drop(Predicate<PointId> which) {
        List<Logbook.Sealed> dropped = new ArrayList<>();
        for (Seal seal : List.copyOf(seals.values())) {
            if (which.test(seal.id())) {
                seals.remove(seal.id());
                KeptPoint kept = points.remove(seal.id());
                dropped.add(kept == null ? seal : kept.point);
            }
        }
        return dropped;
    }
}
