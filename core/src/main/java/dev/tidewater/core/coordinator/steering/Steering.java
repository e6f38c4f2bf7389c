package dev.tidewater.core.coordinator.steering;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.control.Controller;
import dev.tidewater.core.control.Remedy;
import dev.tidewater.core.control.Vitals;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.planning.AutoPlanner;
import dev.tidewater.core.coordinator.planning.Pinning;
import dev.tidewater.core.coordinator.planning.RemedyPlanner;
import dev.tidewater.core.coordinator.view.ControlView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the [Controller] for one term. Its moves become plans, and its demotions go to the cluster's ledger, where the
/// next leader finds them.
public final class Steering {
    private static final Logger LOG = LoggerFactory.getLogger(Steering.class);
    private static final long REVIEW_MS = 100;
    /// A review looks at every writer, so this bounds the leader's time however many report early.
    private static final long ALARMED_REVIEW_MS = 20;

    public final Controller controller;

    private final ClusterLedger ledger;
    private final Roster roster;
    private final Loads loads;
    private final Function<LaneId, Lane> lanes;
    private final RemedyPlanner planner;
    private final AutoPlanner autoPlanner;
    private final Clock clock;
    private final ColdCode coldCode;
    private final int leastWorkers;
    private long reviewedMs = Long.MIN_VALUE / 2;
    /// Whether a writer has reported early since then.
    private boolean isAlarmed;

    private long usualP99Ms;

    public Steering(
            CoordinatorContext context,
            Loads loads,
            Function<LaneId, Lane> lanes,
            RemedyPlanner planner,
            AutoPlanner autoPlanner) {
        this.ledger = context.ledger();
        this.roster = context.roster();
        this.loads = loads;
        this.lanes = lanes;
        this.planner = planner;
        this.autoPlanner = autoPlanner;
        this.clock = context.clock();
        this.coldCode = new ColdCode(roster, clock);
        this.controller = new Controller(
                context.settings().latencyTargetMs(), context.settings().dayMs());
        this.leastWorkers = context.settings().standbys() + 1;
        roster.demoted().putAll(ledger.state().demoted());
        roster.demoted().keySet().forEach(worker -> controller.onDemoted(worker, clock.nowMs()));
    }

    public void onReport(long writer, Vitals report) {
        Member member = roster.find(writer);
        if (member != null && member.equals(roster.find(member.slot()))) {
            controller.onReport(member.slot(), writer, report);
            isAlarmed |= report.isEarly();
        }
    }

    /// Takes in a writer's first heartbeat. One that keeps falling silent is not given bins to lose again.
    public void onArrival(Member member) {
        if (member.silences() > 1
                && !roster.isStarved()
                && !roster.isDemoted(member)
                && roster.takers().stream().anyMatch(other -> other.silences() == 0 && !roster.isDemoted(other))) {
            controller.onDemoted(member.worker(), clock.nowMs());
            demote(
                    member.worker(),
                    "it keeps falling silent, and has been evicted for that " + member.silences() + " times");
        }
    }

    /// An operator who sends bins to a demoted worker says that it will do. It is demoted again if it does not.
    public void overrule(String worker) {
        if (roster.demoted().containsKey(worker)) {
            controller.onReinstated(worker, clock.nowMs());
            reinstate(worker);
        }
    }

    public void everySecond() {
        long[] p99sUs = roster.responsive().stream()
                .flatMap(member -> loads.last(member).stream())
                .filter(load -> load.eventsPerSecond() > 0)
                .mapToLong(WorkerMessage.Load::p99Us)
                .sorted()
                .toArray();
        coldCode.noteInput(p99sUs.length > 0);
        usualP99Ms = p99sUs.length == 0 ? 0 : p99sUs[(p99sUs.length - 1) / 2] / 1_000;
    }

    /// Returns whether a review was due. Each has to see the steps of the one before.
    public boolean review() {
        if (clock.nowMs() - reviewedMs < (isAlarmed ? ALARMED_REVIEW_MS : REVIEW_MS)
                || ledger.hasUnread(ClusterRecord.Planned.class)) {
            return false;
        }
        reviewedMs = clock.nowMs();
        isAlarmed = false;
        LiveFleet fleet = new LiveFleet(
                ledger.layout(),
                roster,
                loads,
                lanes,
                coldCode,
                Set.copyOf(planner.takers()),
                planner.promised(),
                ledger.state().pins(),
                usualP99Ms,
                planner.hasAutopilot());
        List<Remedy.Hand> hands = new ArrayList<>();
        for (Remedy remedy : controller.review(fleet, clock.nowMs())) {
            switch (remedy) {
                case Remedy.Demote(String worker, String reason) -> demote(worker, reason);
                case Remedy.Reinstate(String worker) -> {
                    reinstate(worker);
                    autoPlanner.refill(worker);
                }
                case Remedy.Hand hand -> hands.add(hand);
                case Remedy.Copy copy -> planner.copy(copy);
                case Remedy.Prepare prepare -> planner.prepare(prepare);
                case Remedy.Fill fill -> planner.fill(fill);
            }
        }
        hands.forEach(Steering::log);
        planner.hand(hands);
        return true;
    }

    public ControlView view() {
        OptionalInt wanted = controller.workersWanted();
        return new ControlView(
                wanted.isPresent() ? Math.max(leastWorkers, wanted.getAsInt()) : null,
                controller.hot(),
                new Pinning(ledger, roster).views());
    }

    public Stream<String> problems(Supplier<TopView> top) {
        return controller.limits().stream().map(limit -> LimitText.of(limit, ledger.layout(), top));
    }

    private static void log(Remedy.Hand hand) {
        LOG.info(
                "{} is {}, and its bins ask for {}% of its time, so {} of them go to their standbys",
                hand.from(),
                hand.isSlow() ? "slow" : "hot",
                Math.round(100 * hand.load()),
                hand.handfuls().stream().mapToInt(some -> some.bins().size()).sum());
    }

    private void demote(String worker, String reason) {
        LOG.info("Demoting {}: {}", worker, reason);
        roster.demoted().put(worker, reason);
        ledger.decide(new ClusterRecord.Demoted(worker, reason));
    }

    private void reinstate(String worker) {
        LOG.info("{} may be given bins again", worker);
        roster.demoted().remove(worker);
        ledger.decide(new ClusterRecord.Demoted(worker, null));
    }
}
