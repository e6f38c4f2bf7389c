package dev.tidewater.cli;

import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.rejects.RejectRetry;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "rejects", description = "Deals with rejected inputs.", subcommands = RejectsCommand.Retry.class)
final class RejectsCommand {
    @Command(
            name = "retry",
            description = {
                "Feeds the rejected events of sources and bridges to the job again, as new input.",
                "Each reject is sent once, however often the command is given or cut short."
            })
    static final class Retry extends Action {
        @Mixin
        final ClusterOptions where = new ClusterOptions();

        @Option(names = "--input", paramLabel = "TOPIC", description = "Only those of this source or bridged topic.")
        @Nullable
        String input;

        @Option(names = "--reason", paramLabel = "TEXT", description = "Only those whose reason has this text.")
        String reason = "";

        @Option(
                names = "--since",
                paramLabel = "TIME",
                description = "Only those rejected since then, such as 2030-01-31T02:00:00Z.")
        @Nullable
        String since;

        @Option(names = "--dry-run", description = "Only counts them.")
        boolean dryRun;

        @Option(names = "--json", description = "Prints JSON.")
        boolean json;

        @Override
        public void run() {
            long sinceMs = since == null ? 0 : parse("--since", since, Times::parse);
            RejectRetry.Outcome outcome = RejectRetry.run(
                    where.open(), new RejectRetry.Choice(input, reason, sinceMs), dryRun, progress()::println);
            if (json) {
                sayJson(outcome);
                return;
            }
            String verb = dryRun ? "Would send" : "Sent";
            outcome.sent().forEach((topic, count) -> say("%s %d rejects of %s again.".formatted(verb, count, topic)));
            if (outcome.sent().isEmpty()) {
                say("There is nothing to send.");
            }
            if (outcome.earlier() > 0) {
                say("%d were sent by an earlier command.".formatted(outcome.earlier()));
            }
            outcome.left().forEach((why, count) -> say("%d are left, since %s.".formatted(count, why)));
        }
    }
}
