package dev.tidewater.cli;

import dev.tidewater.core.logbook.Loss;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "set-time-back",
        description = {
            "Brings back lanes whose time is in the future, so that their windows close again.",
            "Set the clocks right first. The whole job then goes back to a restore point from before the leap, or to its"
                    + " start if Kafka still has all input, and computes all later results again with corrected times."
                    + " The command lists the output that may be abandoned. From then on `verify` cannot judge a difference."
        })
final class SetTimeBackCommand extends ClusterAction {
    @Option(names = "--yes", description = "Confirms it. It cannot be undone.")
    boolean yes;

    @Option(
            names = "--give-up",
            paramLabel = "SINK,...",
            description = "Goes on although these compacted sinks may have lost their keys' former values. Such keys"
                    + " are deleted, unless the replay writes to them. The command names the sinks if it needs this.")
    @Nullable
    String giveUp;

    @Override
    void run(Operator operator) {
        if (!yes) {
            throw new UserError("Nothing has been changed. This command answers all input since the leap again, with"
                    + " corrected times, so consumers get a second answer for it. To go ahead, add --yes.");
        }
        List<Loss> losses = operator.setTimeBack(giveUp);
        if (json) {
            sayJsonLines(losses);
        } else {
            losses.reversed().stream()
                    .flatMap(loss -> Stream.ofNullable(loss.outcome()))
                    .findFirst()
                    .ifPresent(outcome -> say(AcceptLossCommand.account(outcome)));
        }
    }
}
