package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.node.Operator;
import java.util.List;
import picocli.CommandLine.Command;

@Command(name = "moves", description = "Shows each step of the plans that have been applied.")
final class MovesCommand extends ClusterAction {
    @Override
    void run(Operator operator) {
        List<MoveView> steps = operator.moves();
        if (json) {
            sayJsonLines(steps);
        } else {
            say(PlanText.steps(steps).toString());
        }
    }
}
