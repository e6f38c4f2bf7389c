package dev.tidewater.cli;

import static dev.tidewater.node.config.Values.sizeText;
import static dev.tidewater.node.config.Values.word;
import static java.util.stream.Collectors.joining;

import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.plan.Plan;
import java.util.List;

/// Plans and their steps in words.
final class PlanText {
    private static final int BAR_WIDTH = 30;
    private static final int MOST_BINS_TEXT = 28;

    private PlanText() {}

    static int stepCount(PlanView plan) {
        return plan.stepsPending() + plan.stepsCompleted() + plan.stepsRolledBack();
    }

    static String summary(PlanView plan) {
        if (stepCount(plan) == 0) {
            return "Nothing to move.";
        }
        String title = plan.id() == 0 ? "Dry run" : "Plan %d (%s)".formatted(plan.id(), word(plan.state()));
        String start = plan.startAtMs() == 0 ? "" : ", from " + Times.text(plan.startAtMs());
        String copied = plan.copyBytes() == plan.bytes() ? "" : " (" + sizeText(plan.copyBytes()) + " to copy)";
        String heading = "%s: %s, %s, in %s, about %s%s."
                .formatted(
                        title,
                        count(plan.bins(), "bin"),
                        sizeText(plan.bytes()) + copied,
                        count(stepCount(plan), "step"),
                        seconds(plan.expectedMs()),
                        start);
        Table loads = new Table("WORKER", "BINS", "STATE", "BUSY");
        for (Plan.LoadChange change : plan.loads()) {
            Plan.Load before = change.before();
            Plan.Load after = change.after();
            loads.row(
                    change.worker(),
                    before.bins() + " -> " + after.bins(),
                    sizeText(before.stateBytes()) + " -> " + sizeText(after.stateBytes()),
                    percent(before.busy()) + " -> " + percent(after.busy()));
        }
        String warnings =
                plan.warnings().stream().map(text -> "\nWarning: " + text + ".").collect(joining());
        String reason = plan.reason() == null ? "" : "\nWhy: " + UsersText.line(plan.reason()) + ".";
        return heading + reason + (plan.loads().isEmpty() ? "" : "\n" + loads) + warnings;
    }

    static String bar(PlanView plan) {
        int ended = plan.stepsCompleted() + plan.stepsRolledBack();
        int filled = BAR_WIDTH * ended / Math.max(1, stepCount(plan));
        String rolledBack = plan.stepsRolledBack() == 0 ? "" : " (" + plan.stepsRolledBack() + " rolled back)";
        return "[%s%s] %d of %s%s, %s of %s, %s"
                .formatted(
                        "#".repeat(filled),
                        ".".repeat(BAR_WIDTH - filled),
                        ended,
                        count(stepCount(plan), "step"),
                        rolledBack,
                        sizeText(plan.bytesDone()),
                        sizeText(plan.bytes()),
                        outlook(plan));
    }

    private static String outlook(PlanView plan) {
        if (plan.state() != Plan.State.RUNNING) {
            return word(plan.state());
        }
        return plan.startAtMs() > System.currentTimeMillis()
                ? "hands over at " + Times.text(plan.startAtMs())
                : "about " + seconds(plan.expectedMs()) + " left";
    }

    static Table steps(List<MoveView> steps) {
        Table table = new Table("PLAN", "STEP", "STAGE", "BINS", "FROM", "TO", "SIZE", "STATE", "CUT", "");
        for (MoveView step : steps) {
            String bins = step.bins().toString();
            table.row(
                    step.plan(),
                    step.step(),
                    step.stage(),
                    bins.length() > MOST_BINS_TEXT ? step.bins().size() + " bins" : bins,
                    step.from(),
                    step.to(),
                    sizeText(step.bytes()),
                    word(step.state()) + (step.certain() ? "" : " (unconfirmed)"),
                    Times.text(step.cutMs()),
                    step.fellBack() ? "not at the agreed time" : step.detail());
        }
        return table;
    }

    static String count(int number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    static String percent(double share) {
        return Math.round(100 * share) + "%";
    }

    private static String seconds(long ms) {
        return Math.ceilDiv(ms, 1000) + " s";
    }
}
