package dev.tidewater.cli;

import dev.tidewater.core.schema.SchemasView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.SchemaCalls;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "schemas",
        description = "Lists the registry's schemas that the job has stored, writes or waits for.",
        subcommands = SchemasCommand.GiveUp.class)
final class SchemasCommand extends ClusterAction {
    @Override
    void run(Operator operator) {
        SchemasView view = operator.schemas().view();
        show(view, () -> inWords(view));
    }

    private static String inWords(SchemasView view) {
        List<String> lines = new ArrayList<>(List.of("Stored: " + listOf(view.known()) + "."));
        view.sinks().forEach(sink -> lines.add("Subject %s has the id %d.".formatted(sink.subject(), sink.id())));
        if (!view.givenUp().isEmpty()) {
            lines.add("Given up: " + listOf(view.givenUp()) + ".");
        }
        view.givenUpAbove().forEach(id -> lines.add("Given up: all above " + id + "."));
        view.awaited()
                .forEach(each -> lines.add("Inputs have waited %d s for %d: %s."
                        .formatted(each.waitedMs() / 1_000, each.id(), each.reason())));
        return String.join("\n", lines);
    }

    /// The ids are in order. More than three in a row are shown as a range.
    static String listOf(List<Integer> ids) {
        StringJoiner all = new StringJoiner(", ").setEmptyValue("none");
        for (int from = 0, to = 0; from < ids.size(); from = ++to) {
            while (to + 1 < ids.size() && ids.get(to + 1) == ids.get(to) + 1) {
                to++;
            }
            if (to - from >= 3) {
                all.add(ids.get(from) + "-" + ids.get(to));
            } else {
                ids.subList(from, to + 1).forEach(id -> all.add(id.toString()));
            }
        }
        return all.toString();
    }

    @Command(
            name = "give-up",
            description = {
                "Rejects the records whose schemas inputs wait for, until the job's next upgrade.",
                "With no id, it takes those that the registry has denied for two seconds, and goes on until no more come."
            })
    static final class GiveUp extends ClusterAction {
        /// The next unknown id is met and denied well within this.
        private static final Duration QUIET = Duration.ofSeconds(4);

        private static final Duration POLL = Duration.ofMillis(200);

        @Parameters(paramLabel = "ID", description = "Gives these up even if the registry does not answer.")
        final List<Integer> ids = new ArrayList<>();

        @Option(
                names = "--above",
                paramLabel = "ID",
                description = "Gives up all ids above this one, for a flood of garbage. Leave room for new schemas.")
        @Nullable
        Integer highest;

        @Override
        void run(Operator operator) {
            SchemaCalls schemas = operator.schemas();
            if (highest != null) {
                if (!ids.isEmpty()) {
                    throw misuse("Give ids or --above, not both.");
                }
                SchemasView view = schemas.giveUpAbove(highest);
                show(view, () -> inWords(view));
                return;
            }
            List<Integer> all = ids.isEmpty() ? giveUpDenied(schemas) : schemas.giveUp(ids);
            if (all.isEmpty()) {
                throw new UserError("Nothing was given up. `tidewater schemas` says what inputs wait for, and why.");
            }
            show(all, () -> "Given up: " + listOf(all) + ". Their records go to the rejects.");
        }

        private static List<Integer> giveUpDenied(SchemaCalls schemas) {
            List<Integer> all = new ArrayList<>();
            while (Waits.until(
                    QUIET, POLL, () -> schemas.view().awaited().stream().anyMatch(SchemasView.Awaited::isDenied))) {
                all.addAll(schemas.giveUp(List.of()));
                Waits.sleep(POLL);
            }
            return all.stream().distinct().sorted().toList();
        }
    }
}
