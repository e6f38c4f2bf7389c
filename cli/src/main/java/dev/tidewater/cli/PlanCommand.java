package dev.tidewater.cli;

import static dev.tidewater.node.config.Values.sizeText;
import static dev.tidewater.node.config.Values.word;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "plan",
        description = "Lists, shows, applies, pauses, resumes and cancels plans.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            PlanCommand.ListAll.class,
            PlanCommand.Show.class,
            PlanCommand.Apply.class,
            PlanCommand.Pause.class,
            PlanCommand.Resume.class,
            PlanCommand.Cancel.class
        })
final class PlanCommand {
    @Command(name = "list", description = "Lists the plans, oldest first.")
    static final class ListAll extends ClusterAction {
        @Override
        void run(Operator operator) {
            List<PlanView> plans = operator.plans();
            if (json) {
                sayJsonLines(plans);
                return;
            }
            Table table =
                    new Table("ID", "KIND", "STATE", "MADE", "BINS", "SIZE", "PENDING", "COMPLETED", "ROLLED BACK", "");
            for (PlanView plan : plans) {
                table.row(
                        plan.id(),
                        word(plan.kind()),
                        word(plan.state()),
                        Times.text(plan.createdMs()),
                        plan.bins(),
                        sizeText(plan.bytes()),
                        plan.stepsPending(),
                        plan.stepsCompleted(),
                        plan.stepsRolledBack(),
                        UsersText.line(requireNonNullElse(plan.reason(), plan.subject())));
            }
            say(table.toString());
        }
    }

    @Command(name = "show", description = "Shows a plan's effect on load, and what each step waits for.")
    static final class Show extends PlanningAction {
        @Parameters(paramLabel = "ID")
        long id;

        @Override
        void run(Operator operator) {
            PlanView plan = follow(operator, operator.plan(id));
            if (!json) {
                say(PlanText.steps(plan.steps()).toString());
            }
        }
    }

    @Command(name = "apply", description = "Starts a saved plan, or the very plan that a dry run showed.")
    static final class Apply extends PlanningAction {
        @Parameters(paramLabel = "ID", description = "A plan's number, or the id that a dry run has printed.")
        String id = "";

        @Option(
                names = "--start",
                paramLabel = "TIME",
                description = "Copies ahead, and hands no bin over before then: " + Times.FORMS + ".")
        @Nullable
        String start;

        @Override
        void run(Operator operator) {
            long atMs = start == null ? 0 : parse("--start", start, Times::parse);
            see(
                    operator,
                    id.startsWith("p")
                            ? operator.applyPreview(id, atMs)
                            : operator.apply(parse("ID", id, Values::count), atMs));
        }
    }

    @Command(name = "pause", description = "Lets the steps under way finish, and starts no more.")
    static final class Pause extends ClusterAction {
        @Parameters(paramLabel = "ID")
        long id;

        @Override
        void run(Operator operator) {
            PlanView plan = operator.pause(id);
            show(plan, () -> PlanText.bar(plan));
        }
    }

    @Command(name = "resume", description = "Goes on with a paused plan.")
    static final class Resume extends PlanningAction {
        @Parameters(paramLabel = "ID")
        long id;

        @Override
        void run(Operator operator) {
            see(operator, operator.resume(id));
        }
    }

    @Command(name = "cancel", description = "Rolls back the steps that have not been committed.")
    static final class Cancel extends ClusterAction {
        @Parameters(paramLabel = "ID")
        long id;

        @Override
        void run(Operator operator) {
            PlanView plan = operator.cancel(id);
            show(plan, () -> PlanText.bar(plan));
        }
    }
}
