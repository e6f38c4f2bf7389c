package dev.tidewater.core.coordinator.demotion;

import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Delays;
import dev.tidewater.core.coordinator.load.Delays.Sample;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/// Tells a slow machine from slow work. A bin's standby runs the same input on another machine, so a hot key, a slow
/// broker or an overload delays it too. An owner is slow only if it is far later than the standbys of all its bins,
/// and than most other owners. See `journal/slow-workers.md`.
final class Slowness {
    /// How many times its peers' delay a slow writer has.
    private static final int SLOWER = 4;
    /// A peer that has not reported for so long may be held up itself.
    private static final long FRESH_MS = 400;

    /// A great delay is acted on sooner than a small one.
    enum Degree {
        GRAVE(3, 1, 5),
        MILD(3, 4, 30),
        /// It keeps up on average, but its thread is stopped again and again. The delay is the longest such pause.
        STUTTERING(5, 1, 75);

        /// It has the delay in so many spans of reports in a row.
        private final int spans;

        private final int reportsPerSpan;
        /// A delay counts from one part in so many of the silence that gets a writer evicted.
        private final int delayParts;

        Degree(int spans, int reportsPerSpan, int delayParts) {
            this.spans = spans;
            this.reportsPerSpan = reportsPerSpan;
            this.delayParts = delayParts;
        }

        private long ownedMs(Sample report) {
            return this == STUTTERING ? report.pauseMs() : report.ownedMs();
        }

        private long worstMs(Sample report) {
            return this == STUTTERING ? report.pauseMs() : report.worstMs();
        }
    }

    /// @param reason in words for an operator
    /// @param successors the standbys that were on time
    record Finding(Degree degree, String reason, Set<Member> successors) {}

    private final Roster roster;
    private final Delays delays;
    private final Function<LaneId, Lane> lanes;
    private final Clock clock;

    Slowness(Roster roster, Delays delays, Function<LaneId, Lane> lanes, Clock clock) {
        this.roster = roster;
        this.delays = delays;
        this.lanes = lanes;
        this.clock = clock;
    }

    Optional<Finding> judge(Member owner) {
        // A few reports cannot tell a bad link from one fetch that a broker has kept waiting.
        return judge(owner, Degree.GRAVE)
                .filter(_ -> Delays.bottleneck(reports(owner, Degree.GRAVE)) != Bottleneck.NETWORK)
                .or(() -> judge(owner, Degree.MILD))
                .or(() -> judge(owner, Degree.STUTTERING))
                .filter(_ -> !isBackFromOneStall(owner));
    }

    /// A writer that has stood still only once gets as long again to begin catching up.
    private boolean isBackFromOneStall(Member owner) {
        List<Long> gapsMs = delays.gapsMs(owner);
        long stallMs = Collections.max(gapsMs);
        long sinceMs = gapsMs.stream().takeWhile(gapMs -> gapMs < stallMs).reduce(0L, Long::sum);
        return sinceMs < stallMs
                && gapsMs.stream().filter(gapMs -> gapMs > stallMs / SLOWER).count() == 1;
    }

    private Optional<Finding> judge(Member owner, Degree degree) {
        List<Long> spans = spans(owner, degree, degree::ownedMs);
        long delayMs = lastingMs(spans, degree);
        boolean isCatchingUp = delayMs == 0 || (degree != Degree.STUTTERING && spans.getFirst() < spans.getLast());
        if (isCatchingUp) {
            return Optional.empty();
        }
        Set<Member> successors =
                successors(owner, standby -> worstMs(standby, degree, degree::worstMs) < delayMs / SLOWER);
        if (successors.isEmpty() || peersMs(owner, degree, degree::ownedMs) >= delayMs / SLOWER) {
            return Optional.empty();
        }
        String reason = "%s, and its bins were %d ms behind while their standbys kept up"
                .formatted(Delays.bottleneck(reports(owner, degree)).text(), spans.getFirst());
        return Optional.of(new Finding(degree, reason, successors));
    }

    /// The warm standbys of an owner's bins that are on time, or none unless each bin has one.
    private Set<Member> successors(Member owner, Predicate<Member> isOnTime) {
        Set<Member> found = new HashSet<>();
        for (Map.Entry<LaneId, LaneShare> held : owner.holdings().entrySet()) {
            BinSet rest = held.getValue().head();
            for (Member other : lanes.apply(held.getKey()).holders()) {
                BinSet warm = rest.intersect(other.warm(held.getKey()));
                if (!warm.isEmpty() && isPeer(other, owner) && isOnTime.test(other)) {
                    found.add(other);
                    rest = rest.minus(warm);
                }
            }
            if (!rest.isEmpty()) {
                return Set.of();
            }
        }
        return found;
    }

    /// Whether a writer follows its bins far later than most others follow theirs.
    boolean trails(Member follower) {
        long coldMs = follower.heartbeat().followed().stream()
                .mapToLong(WorkerMessage.Followed::standbyBehindMs)
                .filter(behindMs -> behindMs > WorkerMessage.Followed.WARM_MS)
                .reduce(0, Math::max);
        return trails(follower, Degree.MILD, coldMs) || trails(follower, Degree.STUTTERING, 0);
    }

    private boolean trails(Member follower, Degree degree, long leastMs) {
        long delayMs = Math.max(leastMs, lastingMs(spans(follower, degree, degree::worstMs), degree));
        return delayMs > 0 && peersMs(follower, degree, degree::worstMs) < delayMs / SLOWER;
    }

    /// The delay that all spans have, or 0 if that is too small to count.
    private long lastingMs(List<Long> spans, Degree degree) {
        long leastMs = spans.stream().min(Long::compare).orElse(0L);
        return leastMs > 0 && leastMs > roster.silenceLimitMs() / degree.delayParts ? leastMs : 0;
    }

    private boolean isPeer(Member other, Member judged) {
        return !other.worker().equals(judged.worker())
                && roster.isResponsive(other)
                && !roster.isEmptying(other)
                && !roster.isDemoted(other);
    }

    /// The median of the other workers' worst delays.
    private long peersMs(Member judged, Degree degree, ToLongFunction<Sample> delay) {
        long[] sorted = roster.latest().stream()
                .filter(other -> isPeer(other, judged) && !other.holdings().isEmpty())
                .mapToLong(other -> worstMs(other, degree, delay))
                .sorted()
                .toArray();
        return sorted.length == 0 ? Long.MAX_VALUE : sorted[sorted.length / 2];
    }

    private long worstMs(Member peer, Degree degree, ToLongFunction<Sample> delay) {
        return spans(peer, degree, delay).stream().max(Long::compare).orElse(Long.MAX_VALUE);
    }

    /// The mean delay of each span, newest first.
    private List<Long> spans(Member member, Degree degree, ToLongFunction<Sample> delay) {
        return reports(member, degree).stream()
                .gather(Gatherers.windowFixed(degree.reportsPerSpan))
                .map(span -> span.stream().mapToLong(delay).sum() / span.size())
                .toList();
    }

    private List<Sample> reports(Member member, Degree degree) {
        List<Sample> last = delays.last(member, degree.spans * degree.reportsPerSpan);
        return last.isEmpty() || clock.nowMs() - last.getFirst().heardMs() > FRESH_MS ? List.of() : last;
    }
}
