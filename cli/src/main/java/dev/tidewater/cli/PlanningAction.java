package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import picocli.CommandLine.Option;

/// A command that sets a plan going.
abstract class PlanningAction extends ClusterAction {
    @Option(names = "--wait", description = "Shows progress until every step has ended.")
    boolean waits;

    /// Shows a plan, and with `--wait` follows it to its end.
    final PlanView follow(Operator operator, PlanView plan) {
        if (!json) {
            say(PlanText.summary(plan));
        }
        if (!json && plan.state() == Plan.State.SAVED) {
            say("Start it with `tidewater plan apply " + plan.id() + "`.");
        }
        if (!json && plan.preview() != null && PlanText.stepCount(plan) > 0) {
            say("Start this very plan with `tidewater plan apply " + plan.preview() + "`.");
        }
        PlanView latest = plan;
        if (waits && plan.id() != 0) {
            ProgressBar bar = new ProgressBar(progress());
            latest = operator.await(plan, bar::show);
            bar.finish(latest);
        }
        if (json) {
            sayJson(latest);
        }
        return latest;
    }

    /// The same, but it fails if it waited and some bins did not move.
    final void see(Operator operator, PlanView plan) {
        PlanView latest = follow(operator, plan);
        if (waits && latest.stepsRolledBack() > 0) {
            throw new UserError("%s rolled back. `tidewater plan show %d` says why."
                    .formatted(PlanText.count(latest.stepsRolledBack(), "step"), plan.id()));
        }
    }
}
