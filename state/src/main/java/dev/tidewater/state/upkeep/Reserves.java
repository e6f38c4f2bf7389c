package dev.tidewater.state.upkeep;

import dev.tidewater.core.ledger.Reserve;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One lane's [Reserve]s in the store. The older ones go only once the newest is proven: it has been there for long
/// enough to outlast a power cut, and the files that it adds have been read back. So there is always a proven one,
/// unless the lane is new.
final class Reserves {
    /// @param sound the packs that need not be read again
    private record Trial(long number, long sinceMs, LaneCheck check, Set<String> sound) {}

    private final CheckpointStore store;
    private final LaneId lane;
    private final Clock clock;
    private final Supplier<LaneCheck> newCheck;
    /// Oldest first.
    private List<ReserveFile> stored = List.of();

    private @Nullable Trial trial;

    Reserves(CheckpointStore store, LaneId lane, Clock clock, Supplier<LaneCheck> newCheck) {
        this.store = store;
        this.lane = lane;
        this.clock = clock;
        this.newCheck = newCheck;
    }

    /// Reads those of a listing, and leaves out any that are damaged.
    void read(Collection<String> listed) throws IOException {
        List<ReserveFile> found = new ArrayList<>();
        for (String name : namesIn(listed).toList()) {
            try {
                ReserveFile.decode(store.get(StoreFile.folder(lane), name))
                        .filter(file -> file.name().equals(name))
                        .ifPresent(found::add);
            } catch (NoSuchFileException _) {
                // Another leader has deleted it.
            }
        }
        found.sort(Comparator.comparingLong(ReserveFile::number));
        stored = found;
    }

    List<Reserve> all() {
        return stored.stream().map(ReserveFile::reserve).toList();
    }

    /// What the collector has to leave.
    Set<String> files() {
        return filesOf(stored);
    }

    /// Writes a new one, if the newest has been judged or no longer does for every bin. The lane must be whole.
    void renew(LiveFiles live, Reserve next) throws IOException {
        if (next.parts().isEmpty()) {
            return;
        }
        if (!stored.isEmpty() && standsFor(stored.getLast().reserve(), next) && !judgeNewest(live.listed)) {
            return;
        }
        LiveFiles needed = filesFor(next, live.listed);
        if (needed.damagedManifests.isEmpty()) {
            long number = Math.max(
                    clock.wallMs(), stored.isEmpty() ? 0 : stored.getLast().number() + 1);
            byte[] bytes = new ReserveFile(number, next, needed.needed()).encode();
            store.put(StoreFile.folder(lane), ReserveFile.nameOf(number), out -> out.write(bytes));
        }
    }

    private static boolean standsFor(Reserve newest, Reserve next) {
        return newest.acceptedMs() == next.acceptedMs() && newest.bins().containsAll(next.bins());
    }

    /// Deletes the newest if it is damaged, or all others if it is proven. Returns false if neither is known yet.
    private boolean judgeNewest(Set<String> listed) throws IOException {
        ReserveFile newest = stored.getLast();
        if (trial == null || trial.number() != newest.number()) {
            Set<String> older = filesOf(stored.subList(0, stored.size() - 1));
            trial = new Trial(newest.number(), clock.nowMs(), newCheck.get(), older);
        }
        boolean isDamaged = !listed.containsAll(newest.files());
        if (!isDamaged) {
            if (clock.nowMs() - trial.sinceMs() < Sweeper.RESERVE_MS) {
                return false;
            }
            LiveFiles needed = filesFor(newest.reserve(), listed);
            isDamaged = !needed.damagedManifests.isEmpty() || !trial.check().readOnce(needed, trial.sound());
            if (!isDamaged && !trial.sound().containsAll(needed.packs.keySet())) {
                return false;
            }
        }
        store.deleteAll(
                StoreFile.folder(lane),
                isDamaged
                        ? List.of(newest.name())
                        : namesIn(listed)
                                .filter(name -> !name.equals(newest.name()))
                                .toList());
        return true;
    }

    private LiveFiles filesFor(Reserve reserve, Set<String> listed) throws IOException {
        Map<CheckpointId, BinSet> bins = new LinkedHashMap<>();
        reserve.parts().forEach(part -> bins.merge(part.checkpoint().id(), part.bins(), BinSet::union));
        return new LiveFiles(store, lane, new Retained(bins, Map.of(), Set.of()), listed);
    }

    private static Stream<String> namesIn(Collection<String> listed) {
        return listed.stream().filter(name -> name.startsWith(ReserveFile.PREFIX));
    }

    private static Set<String> filesOf(List<ReserveFile> reserves) {
        return reserves.stream().flatMap(each -> each.files().stream()).collect(Collectors.toCollection(HashSet::new));
    }
}
