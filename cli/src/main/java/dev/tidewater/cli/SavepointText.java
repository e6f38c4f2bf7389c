package dev.tidewater.cli;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.node.config.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/// Savepoints in words.
final class SavepointText {
    private SavepointText() {}

    /// What `status` says.
    static List<String> lines(SavepointsView view) {
        List<String> lines = new ArrayList<>();
        view.inBrief().runs().forEach(run -> lines.add("Savepoint " + run.url() + " " + stateOf(run, view) + "."));
        SavepointSchedule schedule = view.schedule();
        if (schedule != null) {
            lines.add(of(schedule));
        }
        return lines.stream().map(UsersText::line).toList();
    }

    static String of(SavepointSchedule schedule) {
        String every = Duration.ofMillis(schedule.everyMs())
                .toString()
                .substring("PT".length())
                .toLowerCase(Locale.ROOT);
        return "Savepoints go to %s every %s, keeping %d. The next is due at %s."
                .formatted(schedule.url(), every, schedule.keep(), Times.text(schedule.nextMs()));
    }

    static String stateOf(SavepointRun run, SavepointsView view) {
        String again = run.reason() == null ? "" : " (trying again, since " + run.reason() + ")";
        return switch (run.state()) {
            case PREPARING -> "is being prepared";
            case SAVING ->
                "is being taken as of %s, with %d bins to cut and %d to copy%s"
                        .formatted(Times.text(run.timeMs()), view.binsToCut(), view.binsToCopy(), again);
            case SEALING -> "is getting its manifest" + again;
            case WHOLE -> "is whole, with " + contents(run.items(), run.bytes(), run.timeMs());
            case FAILED -> "has failed: " + run.reason();
        };
    }

    static String contents(long items, long bytes, long timeMs) {
        return "%d items in %s as of %s".formatted(items, Values.sizeText(bytes), Times.text(timeMs));
    }

    static String table(SavepointsView view) {
        Table table = new Table("AS OF", "STATE", "KIND", "SIZE", "URL", "");
        view.runs()
                .forEach(run -> table.row(
                        Times.text(run.timeMs()),
                        Values.word(run.state()),
                        run.stops() ? "final" : "live",
                        Values.sizeText(run.bytes()),
                        run.url(),
                        requireNonNullElse(run.reason(), "")));
        SavepointSchedule schedule = view.schedule();
        return (view.runs().isEmpty() ? "No savepoint has been taken." : table.toString()) + "\n"
                + (schedule == null ? "None is scheduled." : UsersText.line(of(schedule)));
    }

    static String isWhole(String url, SavedJob saved) {
        return "Savepoint %s is whole, with %s.".formatted(url, contents(saved.items(), saved.bytes(), saved.timeMs()));
    }
}
