package dev.tidewater.cli;

import dev.tidewater.core.coordinator.planning.Start;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// What to do with a new plan.
final class StartOptions {
    @Option(names = "--dry-run", description = "Shows the plan and moves nothing.")
    boolean dryRun;

    @Option(names = "--save", description = "Stores the plan, for `tidewater plan apply`.")
    boolean save;

    @Option(
            names = "--start",
            paramLabel = "TIME",
            description = "Copies ahead, and hands no bin over before then: " + Times.FORMS + ".")
    @Nullable
    String start;

    Start start(PlanningAction command) {
        if (save && dryRun) {
            throw command.misuse("Give --save or --dry-run, not both. Neither moves anything.");
        }
        if (save && (command.waits || start != null)) {
            throw command.misuse("--save only stores the plan. Give --start and --wait to `tidewater plan apply`.");
        }
        long atMs = start == null ? 0 : command.parse("--start", start, Times::parse);
        if (dryRun) {
            return Start.dryRunAt(atMs);
        }
        return save ? Start.SAVE : Start.at(atMs);
    }
}
