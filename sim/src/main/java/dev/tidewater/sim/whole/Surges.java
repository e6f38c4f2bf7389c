package dev.tidewater.sim.whole;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Scheduler;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// Now and then, one worker is given all the orders' bins, and then more orders than it can apply. The autopilot is
/// on, and one bin may stay pinned. Surges come at a steady pace, so a leader whose day is that short foresees them.
final class Surges {
    /// The time between surges that are to be foreseen. Few leaders last for two of the usual ones.
    static final long DAY_MS = 7_200;

    private static final long INPUT_NS = 11 * MS;

    private final Scheduler scheduler;
    private final Dice dice;
    /// When the plans of each kind were made, in any of the job's layouts.
    private final Map<Plan.Kind, Set<Long>> plansMs = new EnumMap<>(Plan.Kind.class);

    private boolean isOn;

    Surges(Scheduler scheduler, Dice dice) {
        this.scheduler = scheduler;
        this.dice = dice;
    }

    /// To be called by the job's code.
    void onInput() {
        scheduler.spend(isOn ? INPUT_NS : 0);
    }

    /// @param areForeseen whether they come each [#DAY_MS], and the bins are unpinned in time for a forecast to move
    /// them
    void start(Deployment job, Producers producers, boolean areForeseen) {
        scheduler.every(areForeseen ? DAY_MS * MS : 15 * SECOND, () -> {
            String worker = dice.pick(job.cluster().workers()).machine().name();
            Stage orders = job.world().layout().stage(0);
            BinSet all = BinSet.range(0, orders.lanes() * orders.binsPerLane());
            job.command("gather", leader -> leader.move(0, all, worker, Tenure.AT_ONCE, Start.NOW));
            if (areForeseen) {
                scheduler.after(2 * SECOND, () -> job.command("unpin", leader -> leader.unpin(0, all)));
            }
            scheduler.after(
                    (areForeseen ? 3 : 5) * SECOND, () -> surge(job, producers, all.minus(BinSet.of(dice.below(8)))));
        });
    }

    private void surge(Deployment job, Producers producers, BinSet released) {
        job.command("autopilot", leader -> leader.autopilot(true));
        job.command("unpin", leader -> leader.unpin(0, released));
        isOn = true;
        producers.setSurging(dice.between(4, 16));
        scheduler.after(dice.between(1, 3) * SECOND, () -> {
            isOn = false;
            producers.setSurging(0);
            job.view(leader -> leader.plans())
                    .orElse(List.of())
                    .forEach(plan -> plansMs.computeIfAbsent(plan.kind(), _ -> new HashSet<>())
                            .add(plan.createdMs()));
        });
    }

    int plans(Plan.Kind kind) {
        return plansMs.getOrDefault(kind, Set.of()).size();
    }
}
