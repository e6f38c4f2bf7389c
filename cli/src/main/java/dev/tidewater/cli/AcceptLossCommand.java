package dev.tidewater.cli;

import dev.tidewater.core.logbook.Loss;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "accept-loss",
        description = {
            "Lists the logs that have gone back, and with --yes has the stopped bins go on without what was lost.",
            "State keeps the effects of lost input that a checkpoint has. Output may lack records, and that since the"
                    + " last checkpoint may come twice. `verify` fails from then on.",
            "With no such log, it does the same for bins that have stopped because a replay differs from what was sent."
        })
final class AcceptLossCommand extends ClusterAction {
    @Option(names = "--yes", description = "Accepts every loss that has been found. It cannot be undone.")
    boolean yes;

    @Override
    void run(Operator operator) {
        List<Loss> losses = yes ? operator.acceptLosses() : operator.losses();
        if (json) {
            sayJsonLines(losses);
        } else if (losses.isEmpty()) {
            say("No log has been found to go back.");
        } else {
            say(table(losses).toString());
            losses.stream().filter(loss -> loss.acceptedMs() == null).forEach(loss -> say(loss.text() + "."));
        }
        String conclusion = conclusion(losses, yes);
        if (!json && !losses.isEmpty()) {
            say(conclusion);
        }
    }

    private static Table table(List<Loss> losses) {
        Table table = new Table("TOPIC", "PARTITION", "A LOST OFFSET", "FOUND", "ACCEPTED");
        losses.forEach(loss -> table.row(
                loss.topic(),
                loss.partition(),
                loss.offset(),
                Times.text(loss.foundMs()),
                Times.text(loss.acceptedMs())));
        return table;
    }

    /// @throws UserError if a loss is open even after an acceptance
    static String conclusion(List<Loss> losses, boolean hasAccepted) {
        if (losses.stream().allMatch(loss -> loss.acceptedMs() != null)) {
            return "Every loss has been accepted, and stops no bin.";
        }
        if (hasAccepted) {
            throw new UserError("More losses were found meanwhile, and their bins are still stopped."
                    + " To go on without those records too, give the command again.");
        }
        return "Nothing has been changed. To go on without the lost records, add --yes.";
    }
}
