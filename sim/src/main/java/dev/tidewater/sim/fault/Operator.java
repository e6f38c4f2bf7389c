package dev.tidewater.sim.fault;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.sim.cluster.Cluster;
import dev.tidewater.sim.cluster.CoordinatorNode;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.cluster.World;
import dev.tidewater.sim.invariant.PreviewsAreWhatRuns;
import dev.tidewater.sim.workload.Shapes;
import dev.tidewater.sim.workload.SimErasures;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.testkit.workload.TotalsJob;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Gives commands at random, to any coordinator that believes that it leads. A refusal is the only error allowed.
public final class Operator {
    private static final int MOST_WORKERS = 6;

    private final Cluster cluster;
    private final World world;
    private final Dice dice;
    private final boolean reckless;
    private final PreviewsAreWhatRuns previews = new PreviewsAreWhatRuns();
    private long namedMs;

    /// A `reckless` one also stops workers, and names times that cannot be kept.
    public Operator(Cluster cluster, boolean reckless) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.dice = world.dice().split();
        this.reckless = reckless;
    }

    public void start(long durationNs) {
        long gapNs = dice.scale(100 * MS, SECOND);
        for (long atNs = 0; (atNs += dice.between(0, 200) * gapNs / 100) < durationNs; ) {
            world.scheduler().after(atNs, this::act);
        }
    }

    /// Upgrades the job a few times, at short notice, so that lanes hear late and versions overtake each other.
    public void startUpgrading(long durationNs) {
        for (int left = dice.between(1, 4); left > 0; left--) {
            String id = Integer.toString(left);
            long noticeMs = dice.scale(1, 3_000);
            world.scheduler()
                    .after(
                            dice.between(0, 100) * durationNs / 100,
                            () -> command("upgrade to " + id + " in " + noticeMs + " ms", leader -> {
                                int before =
                                        leader.status().upgrades().versions().size();
                                return leader.upgrade(
                                        JobVersion.FIRST + before + 1,
                                        id,
                                        world.scheduler().wallMs() + noticeMs);
                            }));
        }
    }

    /// Erases some keys a few times, at notice as short as that of [#startUpgrading].
    public void startErasing(long durationNs, int busyKeys) {
        Supplier<String> anyKey = () ->
                dice.chance(0.7) ? "k" + dice.scale(1, busyKeys) : dice.pick(List.of("r", "g", "")) + dice.below(16);
        for (int left = dice.between(2, 8); left > 0; left--) {
            List<String> keys = Stream.generate(anyKey).limit(dice.scale(1, 30)).toList();
            long noticeMs = dice.scale(1, 3_000);
            world.scheduler()
                    .after(
                            dice.between(0, 100) * durationNs / 100,
                            () -> command("erase " + keys + " in " + noticeMs + " ms", leader -> {
                                long atMs = world.scheduler().wallMs() + noticeMs;
                                return leader.erase(
                                        SimErasures.after(
                                                JobVersion.newestOf(leader.upgrades()), atMs, List.of(), keys),
                                        atMs);
                            }));
        }
    }

    /// Takes the job through a few of its [Shapes], forwards and back, and may give up halfway.
    public void startReshaping(long durationNs) {
        long endNs = world.scheduler().nowNs() + durationNs;
        for (int left = dice.between(2, 5); left > 0; left--) {
            int shape = dice.between(0, Shapes.LAST);
            world.scheduler().after(dice.between(10, 80) * durationNs / 100, () -> reshape(shape, endNs));
        }
    }

    private void reshape(int shape, long endNs) {
        AtomicBoolean isGiven = new AtomicBoolean();
        command("reshape to " + shape, leader -> {
            JobVersion newest = JobVersion.newestOf(leader.status().upgrades().versions());

            String id = Shapes.idAfter(newest.id(), shape);
            var _ = extend(leader, shape);
            Future<?> answer = leader.upgrade(
                    newest.number() + 1,
                    id,
                    world.scheduler().wallMs() + dice.scale(1, 3_000),
                    Shapes.changeTo(world.layout(), id).exchanges());
            isGiven.set(true);
            return answer;
        });
        world.scheduler().after(300 * MS, () -> {
            if (!isGiven.get() && world.scheduler().nowNs() < endNs) {
                reshape(shape, endNs);
            }
        });
    }

    /// As `upgrade` does, it amends the record only while the job runs, and has the fifth rules.
    private StatusView extend(Coordinator leader, int shape) {
        if (JobVersion.newestOf(leader.status().upgrades().versions())
                        .rulesIn(world.layout().spec())
                < Rules.FIFTH) {
            throw new RefusedException(RefusedException.Kind.INVALID, "older nodes may be running");
        }
        boolean hasStandbys = cluster.coordinators().size() > 1;
        var _ = leader.rewire(cluster.recorded().revision(), hasStandbys);
        cluster.extend(Shapes.wiredFor(world.layout(), shape));
        return leader.rewire(shape, hasStandbys);
    }

    private void act() {
        WorkerNode node = dice.pick(cluster.workers());
        String worker = node.machine().name();
        switch (dice.below(18)) {
            case 0 -> command("drain " + worker, leader -> leader.drain(worker));
            case 1, 2 -> command("undrain " + worker, leader -> leader.undrain(worker));
            case 3 -> command("rebalance", leader -> leader.rebalance(anyStart()));
            case 4 -> command("autopilot", leader -> leader.autopilot(dice.chance(0.6)));
            case 5, 6 -> command("steer a plan", this::steerAnyPlan);
            case 7 -> addOrStop(node);
            case 8 -> command("look", this::look);
            case 9 -> previewAndApply(worker);
            case 10 -> schedule();
            default -> move();
        }
    }

    /// Anything may have happened between the two.
    private void previewAndApply(String worker) {
        boolean isDrain = dice.chance(0.5);
        command(isDrain ? "preview a drain of " + worker : "preview a rebalance", leader -> {
            CompletableFuture<PlanView> shown = isDrain ? leader.previewDrain(worker) : leader.rebalance(Start.DRY_RUN);
            return shown.thenAccept(plan -> {
                List<PlanView> before = leader.plans();
                world.scheduler()
                        .after(
                                dice.scale(5 * MS, SECOND),
                                () -> command("apply " + plan.preview(), later -> applyPreview(later, plan, before)));
            });
        });
    }

    private Future<?> applyPreview(Coordinator leader, PlanView shown, List<PlanView> before) {
        List<PlanView> now = leader.plans();
        CompletableFuture<PlanView> started = leader.applyPreview(requireNonNull(shown.preview()), 0);
        previews.onAccepted(shown, before, now);
        // A future would keep a violation to itself.
        return started.thenAccept(plan -> world.scheduler().after(0, () -> previews.onStarted(shown, plan)));
    }

    /// Adds a daily rebalance whose time is near, or removes one.
    private void schedule() {
        ZoneId zone = ZoneId.of(dice.pick(List.of("UTC", "Asia/Kathmandu", "America/St_Johns")));
        Instant soon = Instant.ofEpochMilli(world.scheduler().wallMs() + dice.between(1_000, 3_000));
        Daily daily = new Daily(LocalTime.ofInstant(soon, zone).withNano(0), zone);
        command("schedule " + daily, leader -> leader.schedules().add(daily));
        if (dice.chance(0.3)) {
            world.scheduler()
                    .after(
                            dice.scale(5 * MS, 2 * SECOND),
                            () -> command(
                                    "unschedule " + daily,
                                    leader -> leader.schedules().remove(daily)));
        }
    }

    /// Moves some bins, and often moves them on, or back, before they have settled.
    private void move() {
        Stage stage = dice.pick(world.layout().stages());
        int count = stage.lanes() * stage.binsPerLane();
        int first = dice.below(count);
        BinSet bins = BinSet.range(first, dice.chance(0.5) ? first + 1 : dice.between(first + 1, count));
        long delayNs = 0;
        for (int hops = dice.oneOf(1, 1, 2, 3); hops > 0; hops--) {
            String to = dice.pick(cluster.workers()).machine().name();
            boolean timed = dice.chance(0.25);
            world.scheduler().after(delayNs, () -> {
                long plannedMs = timed ? nameATime() : 0;
                Start start = plannedMs == 0 ? anyStart() : Start.NOW;
                command(
                        "move bins %s of stage %d to %s at %d".formatted(bins, stage.index(), to, plannedMs),
                        leader -> leader.move(stage.index(), bins, to, plannedMs, start));
            });
            delayNs += dice.scale(5 * MS, 500 * MS);
        }
    }

    private long nameATime() {
        long nowMs = world.scheduler().wallMs();
        namedMs = reckless ? nowMs + dice.between(-500, 1_500) : Math.max(nowMs, namedMs) + dice.between(700, 1_500);
        if (world.layout().graph().name().equals(TotalsJob.NAME)) {
            namedMs += 101 - namedMs % 100; // Just after a closing, whose totals are then being added up.
        }
        return namedMs;
    }

    private Start anyStart() {
        return switch (dice.below(12)) {
            case 0 -> Start.DRY_RUN;
            case 1 -> Start.SAVE;
            case 2 -> Start.at(world.scheduler().wallMs() + dice.between(-500, 1_500));
            default -> Start.NOW;
        };
    }

    private Future<?> steerAnyPlan(Coordinator leader) {
        List<PlanView> plans = leader.plans();
        long id = plans.isEmpty()
                ? 1
                : plans.get(plans.size() - (int) dice.scale(1, plans.size())).id();
        return switch (dice.below(4)) {
            case 0 -> reckless || leader.plan(id).plannedMs() == 0 ? leader.pause(id) : leader.resume(id);
            case 1 -> leader.resume(id);
            case 2 -> leader.apply(id, dice.chance(0.5) ? 0 : world.scheduler().wallMs() + dice.between(1, 1_500));
            default -> leader.cancel(id);
        };
    }

    private Future<?> look(Coordinator leader) {
        var _ = Json.write(List.of(leader.status(), leader.moves(), leader.latency()));
        return leader.lookup(0, "k1".getBytes(UTF_8));
    }

    private void addOrStop(WorkerNode node) {
        if (reckless && dice.chance(0.6)) {
            world.scheduler().note(() -> "OPERATOR stops " + node.machine());
            if (dice.chance(0.5)) {
                node.leave();
            } else {
                node.cease();
            }
            world.scheduler().after(dice.scale(200 * MS, 4 * SECOND), node::start);
        } else if (cluster.workers().size() < MOST_WORKERS) {
            cluster.addWorker();
        }
    }

    /// Takes back what would rightly keep the cluster from settling: stopped workers, drains and paused plans.
    public void tidyUp() {
        cluster.workers().forEach(WorkerNode::start);
        if (cluster.workers().stream().allMatch(WorkerNode::isLeaving)) {
            cluster.addWorker();
        }
        Coordinator leader = cluster.leader();
        if (leader == null) {
            return;
        }
        if (world.layout().revision() > 0) {

            command("rewire", any -> CompletableFuture.completedFuture(extend(any, Shapes.LAST)));
        }
        for (StatusView.WorkerView worker : leader.status().workers()) {
            if (worker.draining()) {
                command("undrain " + worker.name(), any -> any.undrain(worker.name()));
            }
        }
        for (PlanView plan : leader.plans()) {
            if (plan.state() == Plan.State.PAUSED) {
                command("resume " + plan.id(), any -> any.resume(plan.id()));
            }
        }
    }

    private void command(String words, Function<Coordinator, Future<?>> call) {
        List<CoordinatorNode> leaders = cluster.leaders();
        dice.pick(leaders.isEmpty() ? cluster.coordinators() : leaders).run(coordinator -> {
            world.scheduler().note(() -> "OPERATOR " + words);
            try {
                var _ = call.apply(coordinator);
            } catch (RefusedException refusal) {
                world.scheduler().note(() -> "OPERATOR is refused: " + refusal.getMessage());
            }
        });
    }
}
