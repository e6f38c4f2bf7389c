package dev.tidewater.core.coordinator.retention;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.ledger.Reserve;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.core.state.StoreNotice;
import dev.tidewater.core.state.SuspectFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a leader knows of damage in the store. Its janitor, which does the reading, asks here what to look at and says
/// what it found. The damaged files go out to every worker, since nobody knows whose disk has a copy.
public final class StoreHealth {
    /// The most files in one notice.
    static final int NOTICE_FILES = 128;
    /// A checkpoint that nobody has repaired in this time is not worth a standby's pin.
    static final long BEYOND_REPAIR_MS = 20_000;

    private static final long RETRY_MS = 3_000;
    private static final long WANTED_ROUND_MS = 5_000;
    private static final int NAMES_SHOWN = 3;

    /// @param afterMs it began no sooner, since a lane's sweeps take turns
    /// @param damagedSinceMs for each checkpoint that needs a damaged file
    private record Sweep(StoreFindings findings, long afterMs, long timeMs, Map<CheckpointId, Long> damagedSinceMs) {}

    private final int laneCount;
    private final Clock clock;
    private final StoreRoom room;
    private final SortedMap<LaneId, Sweep> sweeps = new TreeMap<>();
    private final SortedMap<LaneId, Set<String>> suspects = new TreeMap<>();
    private final SortedMap<LaneId, List<Reserve>> reserves = new TreeMap<>();
    private long found;
    private long repaired;
    private long lastFoundMs;
    private long termMs;
    private long roundMs;
    private boolean isRoundWanted;

    private @Nullable StoreNotice notice;
    private long noticeSecond;

    public StoreHealth(int laneCount, Clock clock) {
        this.laneCount = laneCount;
        this.clock = clock;
        room = new StoreRoom(clock);
        termMs = clock.nowMs();
        roundMs = termMs;
    }

    public StoreRoom room() {
        return room;
    }

    /// The lanes that should not wait for the next round, each with the files to read.
    public SortedMap<LaneId, Set<String>> takeUrgent() {
        SortedMap<LaneId, Set<String>> urgent = new TreeMap<>(suspects);
        suspects.clear();
        sweeps.forEach((lane, last) -> {
            if (last.findings().unchecked() != null && clock.nowMs() - last.timeMs() >= RETRY_MS) {
                urgent.putIfAbsent(lane, Set.of());
            }
        });
        return urgent;
    }

    public void onSwept(LaneId lane, StoreFindings findings) {
        Sweep last = sweeps.get(lane);
        Map<CheckpointId, Long> before = last == null ? Map.of() : last.damagedSinceMs();
        Map<CheckpointId, Long> sinceMs = new HashMap<>();
        findings.damaged().stream()
                .flatMap(file -> file.neededBy().stream())
                .forEach(id -> sinceMs.put(id, before.getOrDefault(id, clock.nowMs())));
        sweeps.put(lane, new Sweep(findings, last == null ? termMs : last.timeMs(), clock.nowMs(), sinceMs));
        if (room.awaitsSweeps() && sweeps.size() == laneCount) {
            room.onAllSwept(allSweptAfterMs());
        }
        found += findings.found();
        repaired += findings.repaired();
        lastFoundMs = findings.found() > 0 ? clock.wallMs() : lastFoundMs;
        notice = null;
    }

    public void onReserves(LaneId lane, List<Reserve> stored) {
        reserves.put(lane, stored);
    }

    public List<Reserve> reserves(LaneId lane) {
        return reserves.getOrDefault(lane, List.of());
    }

    public void suspect(List<SuspectFile> files) {
        for (SuspectFile file : files) {
            if (file.equals(SuspectFile.ALL)) {
                isRoundWanted = true;
            } else if (file.equals(SuspectFile.NO_ROOM)) {
                isRoundWanted = true;
                room.onRefusal();
            } else {
                suspects.computeIfAbsent(file.lane(), _ -> new TreeSet<>()).add(file.name());
            }
        }
    }

    /// Whether the janitor should sweep all lanes now. A worker that is short of disk brings that forward.
    public boolean takeRound(long intervalMs) {
        boolean isDue = clock.nowMs() - roundMs >= (isRoundWanted ? Math.min(intervalMs, WANTED_ROUND_MS) : intervalMs);
        if (isDue) {
            roundMs = clock.nowMs();
            isRoundWanted = false;
        }
        return isDue;
    }

    public boolean isDamaged(LaneId lane) {
        Sweep last = sweeps.get(lane);
        return last != null && !last.findings().damaged().isEmpty();
    }

    public boolean isDamaged(LaneId lane, CheckpointId checkpoint) {
        Sweep last = sweeps.get(lane);
        return last != null && last.damagedSinceMs().containsKey(checkpoint);
    }

    public boolean isBeyondRepair(LaneId lane, CheckpointId checkpoint) {
        Sweep last = sweeps.get(lane);
        return last != null
                && last.timeMs() - last.damagedSinceMs().getOrDefault(checkpoint, last.timeMs()) >= BEYOND_REPAIR_MS;
    }

    /// The same for all workers, until the next sweep or second.
    public StoreNotice notice() {
        long second = Math.floorDiv(clock.nowMs(), 1_000);
        if (notice == null || second != noticeSecond) {
            List<DamagedFile> all =
                    findings().flatMap(each -> each.damaged().stream()).toList();
            long first = all.size() > NOTICE_FILES ? second * NOTICE_FILES : 0;
            noticeSecond = second;
            List<LaneId> unsound = sweeps.entrySet().stream()
                    .filter(sweep -> !sweep.getValue().findings().isWhole())
                    .map(Map.Entry::getKey)
                    .toList();
            boolean isAnyWhole = sweeps.size() == laneCount && unsound.size() < laneCount;
            notice = new StoreNotice(
                    isAnyWhole && unsound.isEmpty(),
                    clock.nowMs() - allSweptAfterMs(),
                    IntStream.range(0, Math.min(all.size(), NOTICE_FILES))
                            .mapToObj(i -> all.get(Math.floorMod(first + i, all.size())))
                            .toList(),
                    isAnyWhole && !unsound.isEmpty() ? unsound : null);
        }
        return notice;
    }

    public StatusView.StoreView view(StatusView.@Nullable PointsView points) {
        return new StatusView.StoreView(
                findings().mapToInt(each -> each.damaged().size()).sum(), found, repaired, lastFoundMs, points);
    }

    public Stream<String> problems() {
        return Stream.of(
                        findings()
                                .map(StoreFindings::damaged)
                                .filter(files -> !files.isEmpty())
                                .map(StoreHealth::describe),
                        firstOf(StoreFindings::unchecked)
                                .map(why -> "the store cannot be checked, so input is not trimmed: " + why),
                        firstOf(StoreFindings::uncollected)
                                .map(why -> "old checkpoints cannot be deleted, so the store keeps growing: " + why),
                        room.problems())
                .flatMap(Function.identity());
    }

    /// What an earlier term found may long be out of date.
    public void beginTerm() {
        termMs = clock.nowMs();
        found = 0;
        repaired = 0;
        lastFoundMs = 0;
        sweeps.clear();
        reserves.clear();
        suspects.clear();
        notice = null;
    }

    private long allSweptAfterMs() {
        return sweeps.values().stream().mapToLong(Sweep::afterMs).min().orElse(termMs);
    }

    private Stream<StoreFindings> findings() {
        return sweeps.values().stream().map(Sweep::findings);
    }

    private Stream<String> firstOf(Function<StoreFindings, @Nullable String> reason) {
        return findings()
                .flatMap(each -> Optional.ofNullable(reason.apply(each)).stream())
                .limit(1);
    }

    private static String describe(List<DamagedFile> files) {
        List<String> names =
                files.stream().limit(NAMES_SHOWN).map(DamagedFile::name).toList();
        return ("lane %s needs files that are corrupt or gone in the store: %s%s. No input is trimmed until they are"
                        + " repaired or replaced. Any running worker with a copy repairs them, so start those that are down")
                .formatted(
                        files.getFirst().lane(),
                        String.join(", ", names),
                        files.size() > names.size() ? " and " + (files.size() - names.size()) + " more" : "");
    }
}
