package dev.tidewater.core.coordinator;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.StoredPlan;
import dev.tidewater.core.coordinator.frontier.ExchangeBoard;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.load.LateOutput;
import dev.tidewater.core.coordinator.load.LatencyHistory;
import dev.tidewater.core.coordinator.load.Loads;
import dev.tidewater.core.coordinator.membership.LaneShare;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.coordinator.moves.Mover;
import dev.tidewater.core.coordinator.view.BridgeView;
import dev.tidewater.core.coordinator.view.ControlView;
import dev.tidewater.core.coordinator.view.RejectedView;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StatusView.WorkerView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.message.WorkerMessage.Problem;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Shows the cluster's status.
final class StatusViews {
    private static final long AHEAD_MS = 2_000;
    private static final int MAX_PROBLEMS = 100;

    private final Layout layout;
    private final Collection<Lane> lanes;
    private final ClusterState state;
    private final Roster roster;
    private final Loads loads;
    private final LateOutput lateOutput;
    private final Mover mover;

    StatusViews(
            Layout layout,
            Collection<Lane> lanes,
            ClusterState state,
            Roster roster,
            Loads loads,
            LateOutput lateOutput,
            Mover mover) {
        this.lateOutput = lateOutput;
        this.layout = layout;
        this.lanes = lanes;
        this.state = state;
        this.roster = roster;
        this.loads = loads;
        this.mover = mover;
    }

    /// @param known problems that other parts have found
    StatusView status(
            ExchangeBoard.Notice notice,
            ControlView control,
            StatusView.UpgradesView upgrades,
            List<StuckView> stuck,
            StatusView.StoreView store,
            SavepointsView savepoints,
            int coveredBins,
            Stream<String> known) {
        int bins = layout.stages().stream()
                .mapToInt(stage -> stage.lanes() * stage.binsPerLane())
                .sum();
        int waiting = bins - lanes.stream().mapToInt(this::runningBins).sum();
        SortedMap<String, List<Member>> writers = roster.members().stream()
                .filter(member -> !member.worker().isEmpty())
                .collect(Collectors.groupingBy(Member::worker, TreeMap::new, Collectors.toList()));
        List<WorkerView> workers = writers.entrySet().stream()
                .map(worker -> worker(worker.getKey(), worker.getValue()))
                .toList();
        List<String> problems = new ArrayList<>();
        if (waiting > 0) {
            problems.add("%d of %d bins have no owner that is running".formatted(waiting, bins));
        }
        known.forEach(problems::add);
        notice.waits().forEach(wait -> problems.add(withOwners(wait)));
        unreachedByAll().forEach(address -> problems.add("no worker reaches the coordinator at " + withName(address)));
        cutOffSpares()
                .forEach(name -> problems.add(
                        "Kafka does not answer the spare coordinator %s, so it cannot take over".formatted(name)));
        lanes.forEach(lane -> addProblems(lane, problems));
        writers.forEach((worker, own) -> addProblems(worker, own, problems));
        if (problems.size() > MAX_PROBLEMS) {
            int more = problems.size() - MAX_PROBLEMS;
            problems.subList(MAX_PROBLEMS, problems.size()).clear();
            problems.add("and " + more + " more");
        }
        return new StatusView(
                layout.graph().name(),
                state.leader().name(),
                state.leader().term(),
                waiting == 0,
                bins,
                waiting,
                bins - coveredBins,
                workers,
                state.plans().stream()
                        .filter(StoredPlan::isApplied)
                        .mapToInt(StoredPlan::pendingSteps)
                        .sum(),
                state.handoffs(),
                state.fellBack(),
                state.autopilot(),
                control,
                notice.exchanges().stream().map(this::asApplied).toList(),
                bridges(),
                upgrades,
                RejectedView.of(
                        lanes.stream().map(lane -> lane.ledger().rejections()).toList()),
                loads.counts.views(),
                stuck,
                store,
                problems,
                notice.suggestions(),
                savepoints,
                state.resize(),
                Optional.ofNullable(layout.spec().resizing())
                        .map(Resizing::takeover)
                        .map(takeover -> Collections.min(takeover.timesMs().values()))
                        .orElse(0L));
    }

    private String withOwners(ExchangeBoard.Wait wait) {
        String owners = roster.members().stream()
                .filter(member -> !member.holding(wait.lane())
                        .head()
                        .intersect(wait.bins())
                        .isEmpty())
                .map(Member::worker)
                .distinct()
                .collect(Collectors.joining(", "));
        return wait.text() + (owners.isEmpty() ? "" : "; they are on " + owners);
    }

    private List<BridgeView> bridges() {
        return layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.BRIDGE)
                .map(stage -> BridgeView.of(
                        stage.topic(),
                        lanes.stream()
                                .filter(lane -> lane.id().stage() == stage.index())
                                .map(lane -> lane.ledger().bridged())
                                .toList()))
                .toList();
    }

    /// A later stage has got no further than its senders, and no further than its own slowest bin.
    private StatusView.ExchangeView asApplied(StatusView.ExchangeView sent) {
        long reachedMs = roster.members().stream()
                .filter(roster::isAlive)
                .mapToLong(member -> loads.reachedMs(member, sent.stage()))
                .reduce(sent.frontierMs(), Math::min);
        return new StatusView.ExchangeView(sent.stage(), sent.topic(), SourceOrder.isDate(reachedMs) ? reachedMs : 0);
    }

    private List<String> unreachedByAll() {
        return roster.responsive().stream()
                .map(member -> member.heartbeat().unreached())
                .reduce((some, others) -> some.stream().filter(others::contains).toList())
                .orElse(List.of());
    }

    /// A worker that has never reached it does not know the name.
    private String withName(String address) {
        return roster.responsive().stream()
                .flatMap(member ->
                        Stream.ofNullable(member.heartbeat().unreachedNames().get(address)))
                .findFirst()
                .map(name -> address + " (" + name + ")")
                .orElse(address);
    }

    private Stream<String> cutOffSpares() {
        return roster.responsive().stream()
                .flatMap(member -> member.heartbeat().cutOff().stream())
                .filter(name -> !name.equals(state.leader().name()))
                .distinct()
                .sorted();
    }

    private int runningBins(Lane lane) {
        if (lane.hold() == Lane.Hold.HALTED) {
            return 0;
        }
        return (int) lane.holders().stream()
                .filter(roster::isAlive)
                .flatMapToInt(holder -> holder.holding(lane.id()).head().stream())
                .filter(bin -> lane.ledger().hasCut(bin))
                .count();
    }

    private boolean hasUnstartedBins(Member member) {
        return lanes.stream()
                .anyMatch(lane -> !member.holding(lane.id()).head().stream().allMatch(lane.ledger()::hasCut));
    }

    private WorkerView worker(String name, List<Member> writers) {
        List<Member> alive = writers.stream().filter(roster::isAlive).toList();
        List<WorkerMessage.Load> last =
                alive.stream().flatMap(member -> loads.last(member).stream()).toList();
        return new WorkerView(
                name,
                !alive.isEmpty(),
                writers.stream()
                        .mapToInt(member -> member.count(LaneShare::head))
                        .sum(),
                writers.stream()
                        .flatMap(member -> member.holdings().entrySet().stream())
                        .mapToLong(held ->
                                loads.bytes(held.getKey(), held.getValue().head()))
                        .sum(),
                LatencyHistory.events(last),
                alive.size(),
                alive.stream()
                        .mapToInt(member -> member.count(LaneShare::followed))
                        .sum(),
                last.stream().mapToDouble(WorkerMessage.Load::busy).average().orElse(0),
                LatencyHistory.highest(last, WorkerMessage.Load::p50Us),
                LatencyHistory.highest(last, WorkerMessage.Load::p99Us),
                // A writer that the log does not answer takes itself to be at the end.
                alive.stream()
                        .mapToLong(member -> member.heartbeat().logStalledMs())
                        .filter(stalledMs -> stalledMs > AHEAD_MS)
                        .reduce(
                                alive.stream()
                                        .mapToLong(loads::worstLagMs)
                                        .max()
                                        .orElse(0),
                                Math::max),
                alive.stream().anyMatch(member -> !loads.hasReported(member) || hasUnstartedBins(member)),
                roster.drained().contains(name),
                alive.stream().anyMatch(member -> member.heartbeat().leaving()),
                roster.demoted().get(name),
                mover.workerBytesPerSecond(name),
                last.stream()
                        .max(Comparator.comparingLong(WorkerMessage.Load::p99Us))
                        .map(WorkerMessage.Load::account)
                        .orElse(null),
                writers.stream()
                        .filter(member -> member.isDoomed() && !member.isLeftOver())
                        .max(Comparator.comparingLong(Member::doomedMs))
                        .map(member -> new StatusView.EvictionView(member.doomedMs(), requireNonNull(member.doom())))
                        .orElse(null),
                alive.stream().map(Member::id).toList());
    }

    private void addProblems(Lane lane, List<String> problems) {
        if (!lane.isOpen()) {
            problems.add("the ledger of lane " + lane.id() + " has not been read yet");
        }
        long aheadMs = loads.aheadMs(lane.id());
        // Producers stamp a bridged topic, and nothing waits for that lane's time.
        if (aheadMs > AHEAD_MS && layout.stage(lane.id().stage()).kind() != Stage.Kind.BRIDGE) {
            problems.add(
                    ("lane %s's time is %d s ahead of the clock, so its windows and timers wait until the clock gets"
                                    + " there; check the clocks, and see `tidewater set-time-back`")
                            .formatted(lane.id(), aheadMs / 1000));
        }
    }

    private void addProblems(String worker, List<Member> writers, List<String> problems) {
        List<Member> alive = writers.stream().filter(roster::isAlive).toList();
        List<Member> responsive = alive.stream().filter(roster::isResponsive).toList();
        if (responsive.stream().anyMatch(one -> responsive.stream().anyMatch(one::overlaps))) {
            problems.add("more than one process seems to be named " + worker + "; give each its own name");
        }
        if (alive.stream().anyMatch(member -> roster.isEmptying(member) && member.count(LaneShare::newest) > 0)
                && roster.takers().isEmpty()) {
            problems.add(worker + " cannot be emptied, because no other worker could take its bins");
        }
        if (alive.stream().anyMatch(member -> member.heartbeat().leaving() && member.count(LaneShare::newest) > 0)) {
            state.plans().stream()
                    .filter(plan -> plan.isPausedDrain()
                            && plan.pending()
                                    .anyMatch(step -> step.from().worker().equals(worker)))
                    .forEach(plan ->
                            problems.add("%s is stopping, but keeps bins while plan %d is paused; give `plan resume %d`"
                                    .formatted(worker, plan.id(), plan.id())));
        }
        if (mover.lacksCapacity(worker)) {
            problems.add(
                    "capacity is short: %s cannot keep up with more bins, so steps to it wait; add workers and `rebalance`"
                            .formatted(worker));
        }
        String missed = roster.cutOff().get(worker);
        if (missed != null) {
            problems.add("%s cannot reach the broker at %s, and gets no bins until it does".formatted(worker, missed));
        }
        if (!alive.isEmpty() && roster.demoted().containsKey(worker)) {
            problems.add("%s is slow, and gets no bins until it keeps up: %s"
                    .formatted(worker, roster.demoted().get(worker)));
        }
        List<Member> evicted = writers.stream().filter(roster::isLatelyDoomed).toList();
        if (evicted.size() > 2 * evicted.stream().map(Member::slot).distinct().count()) {
            problems.add("%s is evicted again and again, lately because: %s"
                    .formatted(worker, evicted.getLast().doom()));
        }
        alive.stream()
                .mapToLong(member -> member.heartbeat().logThrottledMs())
                .filter(throttledMs -> throttledMs > 0)
                .max()
                .ifPresent(throttledMs ->
                        problems.add("%s is slowed by a Kafka quota, which holds its requests for up to %d ms"
                                .formatted(worker, throttledMs)));
        for (Member member : alive) {
            lateOutput.problem(member).ifPresent(problems::add);
            if (member.heartbeat().logStalledMs() > AHEAD_MS) {
                problems.add("%s has waited %d s for the log"
                        .formatted(member.slot(), member.heartbeat().logStalledMs() / 1000));
            }
            for (Problem problem : member.heartbeat().problems()) {
                String lane = problem.lane() == null ? "" : ", lane " + problem.lane();
                String bins = problem.bins().isEmpty() ? "" : ", bins " + problem.bins();
                problems.add(member.slot() + lane + bins + ": " + problem.text());
            }
        }
    }
}
