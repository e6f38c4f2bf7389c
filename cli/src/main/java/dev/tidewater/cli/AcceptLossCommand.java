package dev.tidewater.cli;

import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.UserError;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "accept-loss",
        description = {
            "Lists the logs that have gone back, and with --yes has the stopped bins go on without what was lost.",
            "The whole job goes back to the newest restore point from before the loss, and computes all later results"
                    + " again from the input that is left. Output that is still right is repeated only to keep its key's order. The command"
                    + " lists the output that may be abandoned.",
            "With no such log, it does the same for bins that have stopped because a replay differs from what was sent.",
            "If a source has been given more partitions, the job goes back to before their first record, and stays there for a final savepoint."
        })
final class AcceptLossCommand extends ClusterAction {
    @Option(names = "--yes", description = "Accepts every loss that has been found. It cannot be undone.")
    boolean yes;

    @Option(
            names = "--keep-state",
            description =
                    "Keeps the effects of the lost input that the newest checkpoints hold. It needs no restore point from"
                            + " before the loss. All surviving input still counts once, or else the command refuses and changes nothing.")
    boolean keepState;

    @Option(
            names = "--input-from",
            paramLabel = "PARTITION=OFFSET,...",
            description = "With --keep-state, the offset to which each of the producers' partitions went back, as in"
                    + " orders-0=5373. Write `end` if they have sent nothing since, and `start` if all records are new. A topic's name stands for all of its partitions."
                    + " Without --keep-state, it counts only for the bridged partitions for which the command asks.")
    @Nullable
    String inputFrom;

    @Option(
            names = "--counts",
            description =
                    "After an acceptance, lists how many records each bin has given each sink. A record stands if it"
                            + " is the last with its incarnation, stage, bin and ordinal, and that ordinal is below the count.")
    boolean counts;

    @Option(
            names = "--give-up",
            paramLabel = "PARTITION,...",
            description =
                    "With --keep-state, goes on although the records between stages in these partitions cannot be made"
                            + " again. Their bins may then miss surviving input, or count it twice. The command names the partitions if"
                            + " it needs this. A topic's name stands for all of its partitions."
                            + " With or without --keep-state, it also takes compacted sinks that may have lost their keys' former values.")
    @Nullable
    String giveUp;

    @Override
    void run(Operator operator) {
        if (counts) {
            listCounts(operator);
            return;
        }

        List<Loss> losses = yes
                ? operator.acceptLosses(
                        keepState,
                        inputFrom,
                        giveUp,
                        reason -> progress()
                                .println("Not done yet, so this command asks again. The reason was: " + reason))
                : operator.losses();
        if (json) {
            sayJsonLines(losses);
        } else if (losses.isEmpty()) {
            say("No log has been found to go back.");
        } else {
            say(table(losses).toString());
            losses.stream()
                    .flatMap(loss -> Stream.ofNullable(loss.outcome()))
                    .reduce((_, later) -> later)
                    .ifPresent(latest -> say(account(latest)));
            unvouched(losses).ifPresent(this::say);
            losses.stream().filter(loss -> loss.acceptedMs() == null).forEach(loss -> say(loss.text() + "."));
        }
        String conclusion = conclusion(losses, yes);
        if (!json && !losses.isEmpty()) {
            say(conclusion);
        }
    }

    private void listCounts(Operator operator) {
        if (yes || keepState) {
            throw new UserError("--counts accepts nothing. Accept the loss first, and then give --counts alone.");
        }
        List<OutputCount> all = operator.outputCounts();
        if (json) {
            sayJsonLines(all);
            return;
        }
        Table table = new Table("SINK", "PARTITION", "INCARNATION", "STAGE", "BIN", "COUNT", "REACHED");
        all.forEach(each -> table.row(
                each.topic(),
                each.partition(),
                each.incarnation(),
                each.stage(),
                each.bin(),
                each.count(),
                each.reachedMs() == OutputCount.FOR_GOOD
                        ? "its end"
                        : Times.text(each.reachedMs() == 0 ? null : each.reachedMs())));
        say(table.toString());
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

    private static String ranges(List<Outcome.Sent> records) {
        Table table = new Table("SINK", "PARTITION", "FIRST OFFSET", "LAST OFFSET");
        records.forEach(sent -> table.row(
                sent.sink().topic(),
                sent.sink().index(),
                sent.offsets().from(),
                sent.offsets().to() - 1));
        return table.toString();
    }

    /// No later acceptance mends such output, so this goes by all of them.
    static Optional<String> unvouched(List<Loss> losses) {
        record Acceptance(@Nullable Long atMs, @Nullable Outcome outcome) {}
        List<Outcome.Sent> records = Outcome.unvouched(losses.stream()
                .map(loss -> new Acceptance(loss.acceptedMs(), loss.outcome()))
                .distinct()
                .flatMap(each -> Stream.ofNullable(each.outcome()))
                .toList());
        return records.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Abandoned records at these offsets may pass for standing, since their sink may have lost their replacements for good:\n"
                                + ranges(records));
    }

    static String account(Outcome outcome) {
        List<String> parts = new ArrayList<>();
        parts.add(
                outcome.pointMs() == null
                        ? "The job went on from its checkpoints. State has the effects of the lost input that those"
                                + " held, which may be none if they are older than that input."
                        : outcome.pointMs() == Outcome.JOBS_START
                                ? "The job went back to its start, or to its last resize if it has had one."
                                : "The job went back to the restore point of " + Times.text(outcome.pointMs()) + ".");
        if (outcome.formerSizes() != null) {
            parts.add("That is before a resize, so the job has " + outcome.formerSizes()
                    + " again. All output since the takeover is abandoned, and its input is answered anew.");
        }
        if (!outcome.abandoned().isEmpty()) {
            parts.add(
                    "This output may rest on lost input or wrong times. The replay replaces what differs, and `accept-loss --counts` tells exactly which records stand:");
            parts.add(ranges(outcome.abandoned()));
        }
        if (!outcome.repeated().isEmpty()) {
            parts.add(
                    "Where a key's earlier output is sent again, its records at these offsets follow once more, to keep their order:");
            parts.add(ranges(outcome.repeated()));
        }
        outcome.givenUp()
                .forEach(lane ->
                        parts.add(lane + " was given up. Its bins may miss surviving input, or count it twice."));
        outcome.unreplaced()
                .forEach(each -> parts.add(
                        "The output in %s from %s until the resize's takeover at %s may rest on lost records that the state lacks. Nothing replaces it."
                                .formatted(each.sink(), Times.text(each.fromMs()), Times.text(each.toMs()))));
        outcome.gaps().forEach(sink -> parts.add(sink + " may have lost output that is too old to be made again."));
        outcome.expired()
                .forEach(sink -> parts.add("Recent output has been deleted from " + sink + ", and is sent again."));
        return String.join("\n", parts);
    }

    /// @throws UserError if a loss is open even after an acceptance
    static String conclusion(List<Loss> losses, boolean hasAccepted) {
        if (losses.stream().allMatch(loss -> loss.acceptedMs() != null)) {
            return losses.stream()
                    .flatMap(loss -> Stream.ofNullable(loss.outcome()))
                    .flatMap(outcome -> Stream.ofNullable(outcome.stopMs()))
                    .min(Long::compare)
                    .map(stopMs -> "Every loss has been accepted, but " + Outcome.adviceAt(stopMs) + ".")
                    .orElse("Every loss has been accepted, and stops no bin.");
        }
        if (hasAccepted) {
            throw new UserError("More losses were found meanwhile, and their bins are still stopped."
                    + " To go on without those records too, give the command again.");
        }
        return "Nothing has been changed. To go back to a restore point and on without the lost records, add --yes."
                + " To keep the state as it is instead, add --keep-state too.";
    }
}
