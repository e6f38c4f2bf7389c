package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.ScheduleView;
import dev.tidewater.core.plan.Daily;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schedule",
        description = "Lists, adds and removes rebalances that recur every day.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {ScheduleCommand.ListAll.class, ScheduleCommand.Add.class, ScheduleCommand.Remove.class})
final class ScheduleCommand {
    abstract static class Listing extends ClusterAction {
        final void list(List<ScheduleView> schedules) {
            if (json) {
                sayJsonLines(schedules);
                return;
            }
            Table table = new Table("DAILY AT", "ZONE", "NEXT");
            schedules.forEach(each -> table.row(each.at(), each.zone(), Times.text(each.nextMs())));
            say(schedules.isEmpty() ? "No rebalance is scheduled." : table.toString());
        }
    }

    abstract static class Change extends Listing {
        @Parameters(paramLabel = "TIME", description = "The time of day, such as 02:00.")
        String time = "";

        @Option(names = "--zone", paramLabel = "ZONE", description = "Such as Europe/Berlin. Default: this machine's.")
        @Nullable
        String zone;

        final Daily daily() {
            return new Daily(
                    parse("TIME", time, Values::timeOfDay),
                    zone == null ? ZoneId.systemDefault() : parse("--zone", zone, Values::zone));
        }
    }

    @Command(name = "list", description = "Lists the schedules, the soonest first.")
    static final class ListAll extends Listing {
        @Override
        void run(Operator operator) {
            list(operator.schedules());
        }
    }

    @Command(name = "add", description = "Rebalances every day. It copies ahead, and hands bins over at this time.")
    static final class Add extends Change {
        @Override
        void run(Operator operator) {
            list(operator.schedule(daily()));
        }
    }

    @Command(name = "remove", description = "Ends a schedule, and cancels its plan if that is still waiting.")
    static final class Remove extends Change {
        @Override
        void run(Operator operator) {
            list(operator.unschedule(daily()));
        }
    }
}
