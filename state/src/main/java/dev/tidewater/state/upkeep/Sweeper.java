package dev.tidewater.state.upkeep;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.retention.LanePoint;
import dev.tidewater.core.coordinator.retention.Proof;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/// Looks after the store for a leader: it deletes what a lane no longer needs, and checks the rest. Both go by one
/// listing. It blocks on the store. Several threads may sweep at once, each a different lane.
///
/// A lane rests between sweeps in proportion to its listing and manifests, so that the store's load stays about
/// the same at any size. See `journal/full-density.md`.
public final class Sweeper {
    /// How fast all lanes together are read back, unless a pass would then take over a day.
    public static final long LEAST_BYTES_PER_SECOND = 4 << 20;

    /// The garbage of so long is about 1% of a large store.
    public static final long LONGEST_REST_MS = 300_000;

    /// More would take the leader's network in bursts.
    public static final int LANES_AT_ONCE = 4;

    private final CheckpointStore store;
    private final Clock clock;
    private final double laneBytesPerMs;
    private final SplittableRandom random;
    private final Map<LaneId, LaneCheck> checks = new HashMap<>();
    private final Map<LaneId, Map<PointId, PointFiles>> pointFiles = new ConcurrentHashMap<>();
    private final Map<LaneId, Long> dueMs = new ConcurrentHashMap<>();

    public Sweeper(CheckpointStore store, int lanes, Clock clock, long seed) {
        this.store = store;
        this.clock = clock;
        laneBytesPerMs = LEAST_BYTES_PER_SECOND / 1e3 / lanes;
        random = new SplittableRandom(seed);
    }

    /// Calls `sweep`, a few at a time, for the lanes that have rested for long enough or were not found whole.
    public <T> Map<LaneId, T> forEachDue(List<LaneId> lanes, Function<LaneId, T> sweep) {
        long nowMs = clock.nowMs();
        return lanes.stream()
                .filter(lane -> dueMs.getOrDefault(lane, nowMs) <= nowMs)
                .gather(Gatherers.mapConcurrent(LANES_AT_ONCE, lane -> Map.entry(lane, sweep.apply(lane))))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /// The same as the other, for a job that has no restore points.
    public StoreFindings sweep(LaneId lane, Retained retained, Collection<String> suspects) {
        return sweep(lane, new RecoveryNeeds(retained, 0, List.of(), Map.of()), suspects)
                .findings();
    }

    /// Sweeps one lane. The files that `suspects` names are read whatever the rate allows.
    public Swept sweep(LaneId lane, RecoveryNeeds needed, Collection<String> suspects) {
        LaneCheck check = checkOf(lane);
        boolean isSettled =
                needed.points().stream().anyMatch(point -> point.had().isAtLeast(Proof.SETTLED));
        List<ReserveFile> reserves = List.of();
        long startMs = clock.nowMs();
        long restMs = 0;
        check.doubt(suspects);
        String uncollected = null;
        String unchecked = null;
        Map<PointId, Proof> proofs = new HashMap<>();
        try {
            LiveFiles live = new LiveFiles(store, lane, needed.checkpoints());
            reserves = isSettled ? List.of() : ReserveFile.readAll(store, live);
            Set<String> spared = prove(needed.points(), live, proofs);
            spared.addAll(live.of(store, needed.recalled()).needed());
            reserves.forEach(reserve -> spared.addAll(reserve.files()));
            uncollected = refusal(() -> {
                if (live.damagedManifests.isEmpty()) {
                    if (isSettled) {
                        store.deleteAll(StoreFile.folder(lane), ReserveFile.namesIn(live));
                    }
                    Collector.collect(store, live, spared);
                }
            });
            check.check(live);
            restMs = Math.min((long) (live.bytesRead() / laneBytesPerMs), LONGEST_REST_MS);
        } catch (IOException e) {
            unchecked = e.toString();
        }
        StoreFindings findings = check.findings(unchecked, uncollected);
        if (!findings.isWhole()) {
            dueMs.remove(lane);
        } else if (suspects.isEmpty()) {
            dueMs.put(lane, startMs + restMs);
        }
        return new Swept(
                findings, proofs, reserves.stream().map(ReserveFile::reserve).toList());
    }

    /// Whether all files of some checkpoints are there and sound. It reads all of them, whatever the rate. It
    /// deletes nothing, so it may be asked of a lane whose ledger is in doubt.
    public boolean hasFiles(LaneId lane, Map<CheckpointId, BinSet> checkpoints) {
        try {
            LiveFiles files = new LiveFiles(store, lane, new Retained(checkpoints, Map.of(), Set.of()));
            LaneCheck check = newCheck();
            check.doubt(files.packs.keySet());
            check.check(files);
            return check.isWhole();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Adds each point's proof to `proofs`, and returns the files that they name.
    private Set<String> prove(List<LanePoint> points, LiveFiles live, Map<PointId, Proof> proofs) throws IOException {
        Map<PointId, PointFiles> known = pointFiles.computeIfAbsent(live.lane, _ -> new HashMap<>());
        known.keySet().retainAll(points.stream().map(LanePoint::id).toList());
        Set<String> named = new HashSet<>();
        Set<String> proven = new HashSet<>();
        for (LanePoint point : points) {
            PointFiles files = known.computeIfAbsent(point.id(), _ -> new PointFiles(store, newCheck()));
            Proof proof = files.prove(point, live, proven);
            proofs.put(point.id(), proof);
            named.addAll(files.names());
            if (proof == Proof.PROVEN) {
                proven.addAll(files.names());
            }
        }
        return named;
    }

    private synchronized LaneCheck checkOf(LaneId lane) {
        return checks.computeIfAbsent(lane, _ -> newCheck());
    }

    private synchronized LaneCheck newCheck() {
        return new LaneCheck(store, clock, laneBytesPerMs, random.nextLong());
    }

    private interface Change {
        void make() throws IOException;
    }

    /// Returns why the store refused, if it did.
    private static @Nullable String refusal(Change change) {
        try {
            change.make();
            return null;
        } catch (IOException e) {
            return e.toString();
        }
    }
}
