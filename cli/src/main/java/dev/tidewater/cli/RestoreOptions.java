package dev.tidewater.cli;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.restore.Allowances;
import dev.tidewater.node.job.Consent;
import dev.tidewater.node.job.RestoreRequest;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// The options of `up` and `create` that start a job from a savepoint.
final class RestoreOptions {
    @Option(
            names = "--from",
            paramLabel = "URL",
            description =
                    "Starts the job from this savepoint. Its sizes and parameters are the defaults, and with `up` its code too.")
    @Nullable
    String url;

    @Option(
            names = "--drop-state",
            paramLabel = "OPERATOR[/STATE]",
            split = ",",
            description = "With --from: leaves out this part of the savepoint.")
    final List<String> droppedState = new ArrayList<>();

    @Option(
            names = "--drop-param",
            paramLabel = "NAME",
            description = "With --from: leaves a saved parameter out. Repeatable.")
    final List<String> droppedParams = new ArrayList<>();

    @Option(
            names = "--new-input",
            paramLabel = "TOPIC",
            split = ",",
            description = "With --from, on another Kafka: states that the savepoint covers no record of this topic.")
    final List<String> newInput = new ArrayList<>();

    @Option(
            names = "--early-input",
            paramLabel = "TOPIC=count|late",
            split = ",",
            description =
                    "With --from: whether a bridged topic's records from before the savepoint's time count at that time, or are late.")
    final Map<String, Allowances.Early> earlyInput = new TreeMap<>();

    @Option(
            names = "--whole-table",
            paramLabel = "TOPIC",
            split = ",",
            description =
                    "With --from, on another Kafka: states that this topic has all rows of a shared table that the savepoint lacks.")
    final List<String> wholeTables = new ArrayList<>();

    @Option(
            names = "--new-registry",
            description =
                    "With --from: forgets the savepoint's schemas, since all input from now on has another registry's ids.")
    boolean isNewRegistry;

    @Option(names = "--move-keys", description = "With --from: lets keys move to other partitions of the sinks.")
    boolean movesKeys;

    @Option(
            names = "--lost-output",
            paramLabel = "SINK",
            split = ",",
            description = "With --from: goes on in this sink although it has lost output.")
    final List<String> lostOutput = new ArrayList<>();

    @Option(
            names = "--undo",
            description =
                    "With --from: gives the restored job up for the one that it replaced, after Kafka has gone back to before the savepoint.")
    boolean undoes;

    @Option(names = "--same-meaning", paramLabel = "NAME", split = ",", description = "With --from: as for `upgrade`.")
    final List<String> sameMeaning = new ArrayList<>();

    @Option(
            names = "--revive",
            paramLabel = "OPERATOR/STATE",
            split = ",",
            description = "With --from: as for `upgrade`.")
    final List<String> revived = new ArrayList<>();

    @Option(
            names = "--scratch",
            paramLabel = "DIR",
            description =
                    "With --from: a folder on a disk with room for the state. Default: that of the configuration.")
    @Nullable
    Path scratch;

    /// Empty without `--from`.
    Optional<RestoreRequest> request(Action command, Shard shard, Path configFolder) {
        if (url == null) {
            if (scratch != null
                    || !shard.equals(Shard.ALL)
                    || movesKeys
                    || isNewRegistry
                    || undoes
                    || !earlyInput.isEmpty()
                    || !Stream.of(droppedState, droppedParams, newInput, wholeTables, lostOutput, sameMeaning, revived)
                            .allMatch(List::isEmpty)) {
                throw command.misuse("Those options are for a restore. Name its savepoint with --from.");
            }
            return Optional.empty();
        }
        return Optional.of(new RestoreRequest(
                command.parse("--from", url, SavepointCommand::absolute),
                shard.index(),
                shard.count(),
                requireNonNullElse(scratch, configFolder),
                new Consent(sameMeaning, revived),
                Set.copyOf(droppedState),
                Set.copyOf(droppedParams),
                new Allowances(
                        Set.copyOf(newInput),
                        Map.copyOf(earlyInput),
                        movesKeys,
                        Set.copyOf(lostOutput),
                        Set.copyOf(wholeTables)),
                isNewRegistry));
    }
}
