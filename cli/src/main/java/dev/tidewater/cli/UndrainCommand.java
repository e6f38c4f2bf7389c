package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "undrain", description = "Lets a drained worker take bins again.")
final class UndrainCommand extends ClusterAction {
    @Parameters(paramLabel = "NAME", description = "The worker.")
    String worker = "";

    @Override
    void run(Operator operator) {
        show(operator.undrain(worker), () -> worker + " may take bins again. `tidewater rebalance` gives it some.");
    }
}
