package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.node.Operator;
import dev.tidewater.node.SavepointCalls;
import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.Values;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "savepoint",
        description = "Saves all state as of one logical time to a folder or S3, and returns when it is whole.",
        synopsisSubcommandLabel = "[COMMAND]",
        subcommands = {
            SavepointCommand.ListAll.class,
            SavepointCommand.Cancel.class,
            SavepointCommand.Schedule.class,
            SavepointCommand.Unschedule.class,
            SavepointReading.Dump.class,
            SavepointReading.Check.class,
            SavepointWriteCommand.class,
            SavepointOfflineCommand.class
        })
final class SavepointCommand extends ClusterAction {
    private static final String PLACES = "A folder that every node can reach, or s3://bucket/prefix.";

    @Option(names = "--to", paramLabel = "URL", description = PLACES)
    @Nullable
    String to;

    @Option(
            names = "--final",
            description = "Stops the job at that time for good, so that another can go on from there.")
    boolean stops;

    @Option(
            names = "--at",
            paramLabel = "TIME",
            description = "The logical time: " + Times.FORMS + ". Default: in a few seconds.")
    @Nullable
    String at;

    private String shown = "";

    @Override
    void run(Operator operator) {
        if (to == null) {
            throw misuse("Missing required option: '--to=URL'");
        }
        SavepointRun run = operator.savepoints()
                .take(
                        parse("--to", to, SavepointCommand::absolute),
                        stops,
                        at == null ? 0 : parse("--at", at, Times::parse),
                        this::showProgress);
        show(
                run,
                () -> UsersText.line("Savepoint %s %s.%s"
                        .formatted(
                                run.url(),
                                SavepointText.stateOf(run, SavepointsView.NONE),
                                stops ? " The job has stopped there." : "")));
    }

    private void showProgress(SavepointsView view) {
        String text = UsersText.line(
                "The savepoint " + SavepointText.stateOf(view.runs().getLast(), view) + ".");
        if (!text.equals(shown)) {
            shown = text;
            progress().println(text);
        }
    }

    static String absolute(String urlOrPath) {
        if (urlOrPath.isBlank()) {
            throw new IllegalArgumentException("expected a folder or s3://bucket/prefix");
        }
        return urlOrPath.contains(":/")
                ? Secrets.plainStore(urlOrPath)
                : Path.of(urlOrPath).toAbsolutePath().normalize().toString();
    }

    abstract static class Listing extends ClusterAction {
        abstract SavepointsView call(SavepointCalls savepoints);

        @Override
        final void run(Operator operator) {
            SavepointsView view = call(operator.savepoints());
            if (json) {
                sayJsonLines(view.runs());
            } else {
                say(SavepointText.table(view));
            }
        }
    }

    @Command(name = "list", description = "Lists the latest savepoints, and the schedule.")
    static final class ListAll extends Listing {
        @Override
        SavepointsView call(SavepointCalls savepoints) {
            return savepoints.list();
        }
    }

    @Command(name = "cancel", description = "Gives up the savepoint that is under way.")
    static final class Cancel extends Listing {
        @Override
        SavepointsView call(SavepointCalls savepoints) {
            return savepoints.cancel();
        }
    }

    @Command(name = "schedule", description = "Takes a savepoint now and at intervals, each in a folder of its own.")
    static final class Schedule extends Listing {
        @Option(names = "--to", required = true, paramLabel = "URL", description = PLACES)
        String to = "";

        @Option(names = "--every", required = true, paramLabel = "DURATION", description = "Such as 30m, 6h or 1d.")
        String every = "";

        @Option(
                names = "--keep",
                required = true,
                paramLabel = "N",
                description = "Deletes all but the newest N whole ones.")
        int keep;

        @Override
        SavepointsView call(SavepointCalls savepoints) {
            return savepoints.schedule(
                    parse("--to", to, SavepointCommand::absolute), parse("--every", every, Values::duration), keep);
        }
    }

    @Command(name = "unschedule", description = "Ends the schedule. Its savepoints stay.")
    static final class Unschedule extends Listing {
        @Override
        SavepointsView call(SavepointCalls savepoints) {
            return savepoints.unschedule();
        }
    }
}
