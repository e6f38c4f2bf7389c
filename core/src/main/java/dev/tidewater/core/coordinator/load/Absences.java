package dev.tidewater.core.coordinator.load;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.summingLong;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// Remembers which bins are on the disks of writers that have gone, so that a worker which comes back gets the same
/// ones and copies next to nothing. Until then those bins get no other standbys. See `journal/returning-disks.md`.
///
/// A worker that was stopped, or lost with its whole rack, is likely to return, and is waited for as long as any is.
/// Another is waited for as long as replacing it would take, which at worst doubles that time.
///
/// This decides only what is copied where. A disk is checked as any cache is, and a new leader that knows of no
/// absence merely copies more.
public final class Absences {
    private static final long LONGEST_WAIT_MS = 600_000;

    /// After this long its bins have other standbys, and a return is as good as a new worker's arrival.
    private static final long MEMORY_MS = 3 * LONGEST_WAIT_MS;

    /// A new leader has heard the sizes of the bins by then.
    private static final long SIZES_KNOWN_MS = 30_000;

    /// What a writer held when it was last seen at work.
    private static final class Trace {
        final Member writer;
        final SortedMap<LaneId, LaneShare> shares;
        /// The lanes in which its successor may be wanted for more standbys than it has.
        final Set<LaneId> unfilled = new HashSet<>();

        long goneMs;
        long awaitedMs;
        /// Whether so much has gone that it matters where the bins go.
        boolean isDear;

        Trace(Member writer) {
            this.writer = writer;
            this.shares = new TreeMap<>(writer.holdings());
        }

        BinSet held(LaneId lane) {
            return shares.getOrDefault(lane, LaneShare.NONE).pinned();
        }

        String rack() {
            return writer.heartbeat().site().rack();
        }
    }

    /// A thread's new writer, and some bins of a lane that the thread had before.
    public record Return(Member writer, LaneId lane, BinSet bins) {}

    private final Roster roster;
    private final Loads loads;
    private final PaceLimits limits;
    private final boolean hasStandbys;
    private final Clock clock;
    private final SortedMap<Slot, Trace> present = new TreeMap<>();
    private final SortedMap<Slot, Trace> absent = new TreeMap<>();

    public Absences(Roster roster, Loads loads, PaceLimits limits, boolean hasStandbys, Clock clock) {
        this.roster = roster;
        this.loads = loads;
        this.limits = limits;
        this.hasStandbys = hasStandbys;
        this.clock = clock;
    }

    /// To be called once a second.
    public void review() {
        noticeDepartures();
        judge();
        present.clear();
        for (Member member : roster.members()) {
            if (!hasGone(member)
                    && !member.holdings().isEmpty()
                    && !member.worker().isEmpty()
                    && !absent.containsKey(member.slot())) {
                present.put(member.slot(), new Trace(member));
            }
        }
    }

    private static boolean hasGone(Member writer) {
        return writer.isDoomed() || writer.heartbeat().leaving();
    }

    private void noticeDepartures() {
        List<Trace> gone =
                present.values().stream().filter(trace -> hasGone(trace.writer)).toList();
        for (Trace trace : gone) {
            trace.goneMs = clock.nowMs();
            trace.unfilled.addAll(hasStandbys ? trace.shares.keySet() : Set.of());
            present.remove(trace.writer.slot());
            absent.put(trace.writer.slot(), trace);
        }
        if (!gone.isEmpty()) {
            judge();
        }
    }

    /// A rack's writers go one by one, and sizes become known by degrees. So a wait may grow, but never shrinks.
    private void judge() {
        absent.values().removeIf(this::isOver);
        Map<String, Long> bytesByWorker = absent.values().stream()
                .collect(groupingBy(trace -> trace.writer.worker(), summingLong(this::bytesOf)));
        long allBytes =
                bytesByWorker.values().stream().mapToLong(Long::longValue).sum();
        Set<String> lostRacks = lostRacks();
        for (Trace trace : absent.values()) {
            long copyMs = Math.max(
                    1000 * bytesByWorker.getOrDefault(trace.writer.worker(), 0L) / limits.workerBytesPerSecond(),
                    1000 * allBytes / limits.clusterBytesPerSecond());
            boolean isExpected = trace.writer.heartbeat().leaving() || lostRacks.contains(trace.rack());
            trace.awaitedMs = Math.clamp(isExpected ? LONGEST_WAIT_MS : copyMs, trace.awaitedMs, LONGEST_WAIT_MS);
            trace.isDear |= allBytes >= limits.cheapBytes();
        }
    }

    private boolean isOver(Trace trace) {
        String worker = trace.writer.worker();
        return roster.drained().contains(worker)
                || roster.demoted().containsKey(worker)
                || clock.nowMs() - trace.goneMs > (trace.isDear ? MEMORY_MS : SIZES_KNOWN_MS);
    }

    private long bytesOf(Trace trace) {
        return trace.shares.keySet().stream()
                .mapToLong(lane -> loads.bytes(lane, trace.held(lane)))
                .sum();
    }

    /// Several workers that end together with nobody left beside them have hardly lost their disks.
    private Set<String> lostRacks() {
        Map<String, Set<String>> workers = absent.values().stream()
                .collect(groupingBy(Trace::rack, HashMap::new, mapping(trace -> trace.writer.worker(), toSet())));
        workers.remove("");
        workers.values().removeIf(names -> names.size() < 2);
        if (!workers.isEmpty()) {
            roster.responsive()
                    .forEach(member -> workers.remove(member.heartbeat().site().rack()));
        }
        return workers.keySet();
    }

    private Stream<Trace> dear() {
        return absent.values().stream().filter(trace -> trace.isDear);
    }

    private Optional<Member> successorOf(Trace trace) {
        return Optional.ofNullable(roster.find(trace.writer.slot()))
                .filter(latest -> roster.isAlive(latest) && !hasGone(latest));
    }

    private long leftMs(Trace trace) {
        return trace.goneMs + trace.awaitedMs - clock.nowMs();
    }

    /// The bins that are to get no new standby yet, except one that has [returned][#returns].
    public BinSet awaited(LaneId lane) {
        noticeDepartures();
        return dear().filter(trace -> leftMs(trace) > 0)
                .map(trace -> trace.held(lane))
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    /// The writers that are back, with the bins that their disks should have.
    public List<Return> returns(LaneId lane) {
        return dear().filter(trace -> trace.shares.containsKey(lane))
                .flatMap(trace -> successorOf(trace).map(back -> new Return(back, lane, trace.held(lane))).stream())
                .toList();
    }

    /// Takes in which of a lane's bins have too few standbys.
    public void onLacking(LaneId lane, BinSet bins) {
        dear().forEach(trace -> {
            BinSet pinned =
                    successorOf(trace).map(back -> back.holding(lane).pinned()).orElse(BinSet.EMPTY);
            if (trace.held(lane).intersect(bins).minus(pinned).isEmpty()) {
                trace.unfilled.remove(lane);
            } else {
                trace.unfilled.add(lane);
            }
        });
    }

    /// Whether a writer that is stopping holds so much that it will be waited for.
    public boolean isExpectedBack(Member leaving) {
        noticeDepartures();
        return isReturning(leaving);
    }

    /// Whether [#takeHomecomings] has yet to decide which bins it is to own.
    public boolean isReturning(Member member) {
        Trace trace = absent.get(member.slot());
        return trace != null && trace.isDear;
    }

    /// Ends the absences of the workers whose writers are all due, and warm as standbys. Returns the bins that those
    /// owned before, unless they have got over half as many by now.
    public List<Return> takeHomecomings(Predicate<Member> isDue) {
        Map<Trace, Member> back = new LinkedHashMap<>();
        dear().forEach(trace -> successorOf(trace).ifPresent(successor -> back.put(trace, successor)));
        Set<String> unready = back.entrySet().stream()
                .filter(each -> !isDue.test(each.getValue()) || !isFilled(each.getKey(), each.getValue()))
                .map(each -> each.getValue().worker())
                .collect(toSet());
        back.values().removeIf(successor -> unready.contains(successor.worker()));
        List<Return> owned = new ArrayList<>();
        back.forEach((trace, successor) -> {
            absent.remove(successor.slot());
            int before = trace.shares.values().stream()
                    .mapToInt(share -> share.newest().size())
                    .sum();
            if (2 * successor.count(LaneShare::newest) <= before) {
                trace.shares.forEach((lane, share) -> owned.add(new Return(successor, lane, share.newest())));
            }
        });
        return owned;
    }

    private boolean isFilled(Trace trace, Member successor) {
        return clock.nowMs() - successor.firstHeardMs() > LONGEST_WAIT_MS
                || (trace.unfilled.isEmpty()
                        && successor.holdings().entrySet().stream()
                                .allMatch(held -> successor
                                        .warm(held.getKey())
                                        .containsAll(held.getValue().followed())));
    }

    public Stream<String> problems() {
        List<Trace> missed = dear().filter(trace -> !trace.unfilled.isEmpty()
                        && leftMs(trace) > 0
                        && successorOf(trace).isEmpty())
                .toList();
        if (missed.isEmpty()) {
            return Stream.empty();
        }
        List<String> workers =
                missed.stream().map(trace -> trace.writer.worker()).distinct().toList();
        String more = workers.size() == 1 ? "" : " and " + (workers.size() - 1) + " more";
        long leftMs = missed.stream().mapToLong(this::leftMs).max().orElseThrow();
        return Stream.of("new standbys wait up to %d s for %s%s to come back; `drain` a worker that will not"
                .formatted(Math.ceilDiv(leftMs, 1000), workers.getFirst(), more));
    }
}
