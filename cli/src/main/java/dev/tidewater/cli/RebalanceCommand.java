package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "rebalance", description = "Evens out load across the workers.")
final class RebalanceCommand extends PlanningAction {
    @Mixin
    final StartOptions when = new StartOptions();

    @Override
    void run(Operator operator) {
        see(operator, operator.rebalance(when.start(this)));
    }
}
