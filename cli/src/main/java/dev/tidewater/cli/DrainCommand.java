package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "drain", description = "Moves everything off a worker, and keeps it empty.")
final class DrainCommand extends PlanningAction {
    @Parameters(paramLabel = "NAME", description = "The worker.")
    String worker = "";

    @Option(names = "--dry-run", description = "Shows the plan and moves nothing.")
    boolean dryRun;

    @Override
    void run(Operator operator) {
        follow(operator, dryRun ? operator.previewDrain(worker) : operator.drain(worker));
        if (waits && !dryRun && !operator.awaitDrained(worker)) {
            throw new UserError(
                    "The drain was called off while " + worker + " still had bins. Drain it again to empty it.");
        }
    }
}
