package dev.tidewater.sim.invariant;

import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.plan.Plan;
import java.util.List;

/// A preview that is applied runs with the very steps that it showed, and is refused if another plan has been applied
/// since it was made.
public final class PreviewsAreWhatRuns implements Invariant {
    /// Checks a preview that a leader has not refused.
    ///
    /// @param before the leader's plans when the preview was shown
    /// @param now its plans when it accepted the preview
    public void onAccepted(PlanView shown, List<PlanView> before, List<PlanView> now) {
        long lastId = before.stream().mapToLong(PlanView::id).max().orElse(0);
        for (PlanView plan : now) {
            if (plan.id() > lastId && plan.state() == Plan.State.RUNNING) {
                throw broken("preview " + shown.preview() + " was accepted, though it did not count on " + plan);
            }
        }
    }

    public void onStarted(PlanView shown, PlanView started) {
        if (!shown.steps().isEmpty() && !routes(shown).equals(routes(started))) {
            throw broken("the preview was " + routes(shown) + ", but the plan is " + routes(started));
        }
    }

    private static List<String> routes(PlanView plan) {
        return plan.steps().stream()
                .map(step -> "%d:%s from %s to %s".formatted(step.stage(), step.bins(), step.from(), step.to()))
                .toList();
    }
}
