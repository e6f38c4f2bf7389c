package dev.tidewater.cli;

import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "move", description = "Moves named bins to a worker.")
final class MoveCommand extends PlanningAction {
    @Parameters(paramLabel = "BINS", description = "Their numbers within the stage, such as 0-63,70.")
    String bins = "";

    @Option(names = "--to", required = true, paramLabel = "NAME", description = "The worker that gets them.")
    String worker = "";

    @Option(names = "--stage", paramLabel = "N", description = "Default: 0.")
    int stage;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description =
                    "The logical time of the handoff: " + Times.FORMS + ". Default: as soon as the bins are ready.")
    @Nullable
    String at;

    @Mixin
    final StartOptions when = new StartOptions();

    @Override
    void run(Operator operator) {
        long plannedMs = at == null ? 0 : parse("--at", at, Times::parse);
        see(operator, operator.move(stage, parse("BINS", bins, Values::bins), worker, plannedMs, when.start(this)));
    }
}
