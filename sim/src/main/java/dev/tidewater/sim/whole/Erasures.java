package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Restoration;
import dev.tidewater.sim.workload.SimErasures;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The erasures that the operator of a [WholeRun] has ordered, and what they mean for the right output.
final class Erasures {
    /// @param stages none for all
    private record Order(long timeMs, List<String> stages, List<String> keys) {}

    private static final List<String> KEYS = List.of("k0", "k1", "k2", "k3", "k4", "k5", "g0", "g1", "nobody");

    private final List<Order> orders = new ArrayList<>();

    /// Returns before its time, so that whatever comes next meets it. A lane that hears of it late erases late, so no
    /// fault strikes until all have heard.
    void order(Deployment job, Dice dice) {
        Scheduler scheduler = job.world().scheduler();
        List<String> keys =
                Stream.generate(() -> dice.pick(KEYS)).limit(dice.between(1, 5)).toList();
        List<String> stages = dice.chance(0.7)
                ? List.of()
                : List.of(dice.pick(List.of(WholeJob.ORDERS, WholeJob.PARCELS, "billing", "merging")));
        job.awaitRunning();
        job.pass(3 * SECOND);
        long earlierMs = orders.isEmpty() ? 0 : orders.getLast().timeMs();
        Supplier<Optional<JobVersion>> newest =
                () -> job.view(Coordinator::upgrades).map(JobVersion::newestOf);
        Supplier<Optional<JobVersion>> recorded =
                () -> newest.get().filter(version -> version.ownErasure().isPresent() && version.fromMs() > earlierMs);
        job.await("the erasure is recorded", () -> {
            if (recorded.get().isPresent()) {
                return true;
            }
            newest.get().ifPresent(before -> {
                long atMs = Math.max(scheduler.wallMs() + dice.scale(5_000, 15_000), before.fromMs() + 1);
                job.command("erase", leader -> leader.erase(SimErasures.after(before, atMs, stages, keys), atMs));
            });
            return false;
        });
        orders.add(new Order(recorded.get().orElseThrow().fromMs(), stages, keys));
        job.note("ordered " + orders.getLast());
        job.pass(2 * SECOND);
    }

    int count() {
        return orders.size();
    }

    /// Names one that the leader does not show as carried out.
    Optional<String> pendingIn(Deployment job) {
        return job.view(Coordinator::erasures).orElse(List.of()).stream()
                .filter(erasure -> erasure.lanesPending() > 0)
                .findFirst()
                .map(erasure -> erasure + " is still pending");
    }

    /// A restored job's layout, with the erasures from its savepoint's time on.
    Layout handTo(Layout restored) {
        JobSpec spec = restored.spec();
        Restoration start = requireNonNull(spec.restoration());
        List<JobVersion> versions = new ArrayList<>();
        for (Order order : orders) {
            JobVersion newest = JobVersion.newestOf(versions);
            if (order.timeMs() >= start.timeMs()) {
                versions.add(newest.as(newest.number() + 1, order.timeMs())
                        .erasing(SimErasures.after(newest, order.timeMs(), order.stages(), order.keys())));
            }
        }
        return versions.isEmpty()
                ? restored
                : new Layout(
                        restored.graph(),
                        spec.restoredBy(start.with(spec.beginning().awaiting(versions))));
    }

    /// The time of the last erasure of an item's key in a stage, up to and including the item's time, or -1.
    long lastBy(Item item, String stage) {
        return timesOf(item.key(), stage)
                .filter(timeMs -> timeMs <= item.timeMs())
                .reduce(-1L, Math::max);
    }

    private Stream<Long> timesOf(String key, String stage) {
        return orders.stream()
                .filter(order -> order.keys().contains(key)
                        && (order.stages().isEmpty() || order.stages().contains(stage)))
                .map(Order::timeMs);
    }

    /// What a stage's keyed operator sends. An erased key begins again like a new one, and nothing more comes of its
    /// earlier input.
    ///
    /// @param input in order of time
    /// @param operator gives what it would send if nothing were erased
    List<Item> in(String stage, List<Item> input, UnaryOperator<List<Item>> operator) {
        record Life(String key, long sinceMs) {}
        return input.stream()
                .collect(Collectors.groupingBy(item -> new Life(item.key(), lastBy(item, stage))))
                .entrySet()
                .stream()
                .flatMap(life -> operator.apply(life.getValue()).stream()
                        .filter(result -> lastBy(result, stage) == life.getKey().sinceMs()))
                .sorted(Comparator.comparingLong(Item::timeMs))
                .toList();
    }
}
