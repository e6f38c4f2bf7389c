package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.KeyDigests;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erase",
        description = {
            "Drops all state, timers and open windows of some keys at one logical time, while the job runs.",
            "Nothing can undo it. Later input of those keys counts as that of new ones."
        })
final class EraseCommand extends ClusterAction {
    private static final Duration POLL = Duration.ofMillis(500);

    @Parameters(paramLabel = "KEY", arity = "0..*", description = "A key, as UTF-8 text.")
    List<String> keys = new ArrayList<>();

    @Option(
            names = "--from-file",
            paramLabel = "FILE",
            description = "Has a key on each line, up to " + Erasure.MOST_KEYS
                    + ". With -, they are read from standard input.")
    @Nullable
    Path file;

    @Option(names = "--hex", description = "Each key's bytes are given in hexadecimal.")
    boolean hex;

    @Option(
            names = "--stage",
            paramLabel = "STAGE",
            split = ",",
            description = "Only these stages, by their numbers or names, or the topics that they read. Default: all.")
    List<String> stages = new ArrayList<>();

    @Option(names = "--wait", description = "Returns once every lane has a checkpoint from after the erasure.")
    boolean waits;

    @Option(names = "--list", description = "Erases nothing, and shows which copies the earlier erasures have left.")
    boolean lists;

    @Override
    void run(Operator operator) {
        if (lists == (!keys.isEmpty() || file != null)) {
            throw misuse(lists ? "--list takes no keys." : "Give a KEY, --from-file or --list.");
        }
        if (lists) {
            list(operator.erasures());
            return;
        }
        KeyDigests digests = KeyDigests.of(givenKeys());
        List<Integer> numbers = stages.stream()
                .map(stage -> KeyCommand.numberOf(stage, operator))
                .toList();
        Cluster job = cluster.open();
        JobVersion version = operator.erase(job.versions().store(digests), numbers);
        ErasureView view = viewOf(version, operator);
        while (waits && view.lanesPending() > 0) {
            Waits.sleep(POLL);
            view = viewOf(version, operator);
        }
        ErasureView reached = view;
        show(reached, () -> ErasureText.of(reached, digests.size(), job.job().spec()));
    }

    private List<byte[]> givenKeys() {
        List<byte[]> all = new ArrayList<>();
        keys.forEach(key -> all.add(parse("KEY", key, this::bytesOf)));
        if (file != null) {
            all.addAll(KeyFile.read(file, this::bytesOf));
        }
        if (all.size() > Erasure.MOST_KEYS) {
            throw new UserError(
                    "One erasure takes up to %d keys. Nothing has been erased.".formatted(Erasure.MOST_KEYS));
        }
        return all;
    }

    private byte[] bytesOf(String key) {
        if (key.isEmpty()) {
            throw new IllegalArgumentException("a key cannot be empty");
        }
        return hex ? HexFormat.of().parseHex(key) : key.getBytes(UTF_8);
    }

    private static ErasureView viewOf(JobVersion version, Operator operator) {
        return operator.erasures().stream()
                .filter(each -> each.version() == version.number())
                .findAny()
                .orElseThrow(() -> new UserError("The leader no longer lists the erasure. See `tidewater status`."));
    }

    private void list(List<ErasureView> erasures) {
        if (json) {
            sayJsonLines(erasures);
        } else {
            say(ErasureText.tableOf(erasures));
        }
    }
}
