package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.ForwardedPlace;
import dev.tidewater.core.message.WorkerMessage.Forwarded;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Names a second writer to forward a lane's misplaced records, while the whole source would otherwise wait for the
/// lane's housekeeping bin. No result depends on its choices, so they are in no ledger.
final class SpareForwarders {
    /// How long the first spare gets to end a lane's lateness. Each one after it gets twice as long.
    private static final long FIRST_TRY_MS = 1_000;

    private static final long LONGEST_TRY_MS = 30_000;
    /// A forwarder keeps up if it is no further behind its lane, or its spare.
    private static final long LEVEL_MS = 300;
    /// A forwarder that has not said for so long that it keeps up may have misplaced records before it.
    private static final long SILENCE_MS = 500;
    /// A spare stays until the bin has kept up for so long.
    private static final long STAY_MS = 5_000;

    private final class Post {
        final Lane lane;
        final SourceOrder firstOrder;
        /// How often each worker has been named since the lane last needed no spare.
        final Map<String, Integer> tries = new HashMap<>();

        @Nullable
        ForwardedPlace reported;

        @Nullable
        Member spare;

        long binsOffset = Long.MIN_VALUE;
        long sparesOffset = Long.MIN_VALUE;
        long comparedMs = Member.NEVER;
        /// When the bin last said that it keeps up, and when anybody did.
        long binLevelMs = context.clock().nowMs();

        long levelMs = binLevelMs;
        long neededMs = Member.NEVER;
        /// When the spare was named, or the lane was last on time.
        long trustedMs = Member.NEVER;

        long tryMs = FIRST_TRY_MS;

        Post(Lane lane) {
            this.lane = lane;
            this.firstOrder = SourceOrder.first(
                    context.layout(), context.layout().stage(lane.id().stage()));
        }

        int rollback() {
            return lane.ledger().rewinds().rollbackNumber();
        }

        void onReport(Forwarded report, long nowMs) {
            ForwardedPlace reached = report.reached();
            if (reached.rollback() != rollback()) {
                return;
            }
            long offset = reached.place().offset();
            if (!hasReportFrom(offset)) {
                reported = reached;
            }
            if (report.behindMs() <= LEVEL_MS) {
                levelMs = nowMs;
                binLevelMs = report.bySpare() ? binLevelMs : nowMs;
            }
            if (!report.bySpare()) {
                binsOffset = offset;
            } else if (nowMs - comparedMs >= LEVEL_MS) {
                neededMs = binsOffset < sparesOffset ? nowMs : neededMs;
                sparesOffset = offset;
                comparedMs = nowMs;
            }
        }

        boolean hasReportFrom(long offset) {
            return reported != null
                    && reported.rollback() == rollback()
                    && reported.place().offset() >= offset;
        }

        /// Null while the bin has yet to make earlier copies again, which only it can.
        @Nullable
        ForwardedPlace start() {
            Checkpoint current = lane.ledger().status(Stage.HOUSEKEEPING_BIN).current();
            if (hasReportFrom(current.offset())) {
                return reported;
            }
            return current.forwardsFrom() == null ? new ForwardedPlace(current, rollback()) : null;
        }

        boolean waits() {
            ForwardedPlace start = start();
            return start != null
                    && requireNonNullElse(start.place().order(), firstOrder).waits();
        }

        void review(boolean isAwaited, long nowMs) {
            boolean isBinAway = nowMs - binLevelMs > SILENCE_MS && waits();
            boolean isLate = isAwaited || (isBinAway && nowMs - levelMs > SILENCE_MS);
            if (isLate || isBinAway) {
                neededMs = nowMs;
            }
            if (!isLate) {
                trustedMs = nowMs;
                tryMs = FIRST_TRY_MS;
            }
            if (nowMs - neededMs > STAY_MS || !mayHaveSpare()) {
                tries.clear();
                name(null);
            } else if (spare == null ? isLate : !context.roster().isResponsive(spare)) {
                nameNext(nowMs);
            } else if (nowMs - trustedMs > tryMs) {
                tryMs = Math.min(2 * tryMs, LONGEST_TRY_MS);
                nameNext(nowMs);
            }
        }

        boolean mayHaveSpare() {
            return lane.isOpen()
                    && lane.hold() == Lane.Hold.NONE
                    && !lane.ledger().awaitsTakeover();
        }

        /// A writer that lags would gain nothing by it, so a backlog that all share is not forwarded twice. The bin's
        /// own worker comes last, but will do for a bin that is parked.
        void nameNext(long nowMs) {
            Tenure head = lane.ledger().status(Stage.HOUSEKEEPING_BIN).head();
            String owner = head == null ? "" : head.writer().worker();
            trustedMs = nowMs;
            name(context.roster().takers().stream()
                    .filter(member -> loads.last(member).isPresent() && !loads.isLagging(member))
                    .min(Comparator.comparing((Member member) -> member.worker().equals(owner))
                            .thenComparingInt(member -> tries.getOrDefault(member.worker(), 0))
                            .thenComparingLong(member -> postsOf(member).count())
                            .thenComparing(member -> !member.holdings().containsKey(lane.id())))
                    .orElse(null));
        }

        void name(@Nullable Member next) {
            if (spare != null) {
                onChanged.accept(spare);
            }
            spare = next;
            if (next != null) {
                tries.merge(next.worker(), 1, Integer::sum);
                onChanged.accept(next);
            }
        }
    }

    private final CoordinatorContext context;
    private final Loads loads;
    private final Consumer<Member> onChanged;
    private final SortedMap<LaneId, Post> posts = new TreeMap<>();

    /// @param onChanged hears of each writer that gains or loses a lane
    SpareForwarders(CoordinatorContext context, Collection<Lane> lanes, Loads loads, Consumer<Member> onChanged) {
        this.context = context;
        this.loads = loads;
        this.onChanged = onChanged;
        Layout layout = context.layout();
        lanes.stream()
                .filter(lane -> layout.mayHaveStrays(layout.stage(lane.id().stage())))
                .forEach(lane -> posts.put(lane.id(), new Post(lane)));
    }

    void onReport(Forwarded report) {
        Post post = posts.get(report.lane());
        if (post != null) {
            post.onReport(report, context.clock().nowMs());
        }
    }

    void review() {
        Set<LaneId> late = context.board().lateForwarders();
        posts.forEach(
                (id, post) -> post.review(late.contains(id), context.clock().nowMs()));
    }

    /// The lanes for which a writer is the spare, each with the place where it can start.
    Map<LaneId, ForwardedPlace> dutiesOf(Member member) {
        Map<LaneId, ForwardedPlace> duties = new TreeMap<>();
        postsOf(member).forEach(post -> {
            ForwardedPlace start = post.start();
            if (start != null) {
                duties.put(post.lane.id(), start);
            }
        });
        return duties;
    }

    private Stream<Post> postsOf(Member member) {
        return posts.values().stream().filter(post -> member.equals(post.spare));
    }
}
