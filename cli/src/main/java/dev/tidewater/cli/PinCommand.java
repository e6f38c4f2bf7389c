package dev.tidewater.cli;

import static java.util.stream.Collectors.joining;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "pin", description = "Keeps the autopilot and daily rebalances from moving bins off their workers.")
final class PinCommand extends ClusterAction {
    @Command(name = "unpin", description = "Releases bins that were pinned, or moved by name.")
    static final class Undo extends ClusterAction {
        @Parameters(paramLabel = "BINS", arity = "0..1", description = "Default: all of the stage's.")
        @Nullable
        String bins;

        @Option(names = "--stage", paramLabel = "N", description = "Default: 0.")
        int stage;

        @Override
        void run(Operator operator) {
            StatusView status = operator.unpin(stage, bins == null ? BinSet.EMPTY : parse("BINS", bins, Values::bins));
            show(status, () -> inWords(status));
        }
    }

    @Parameters(paramLabel = "BINS", description = "Their numbers within the stage, such as 0-63,70.")
    String bins = "";

    @Option(names = "--stage", paramLabel = "N", description = "Default: 0.")
    int stage;

    @Override
    void run(Operator operator) {
        StatusView status = operator.pin(stage, parse("BINS", bins, Values::bins));
        show(status, () -> inWords(status));
    }

    static String inWords(StatusView status) {
        return status.control().pins().isEmpty()
                ? "No bin is pinned."
                : status.control().pins().stream()
                        .map(pin ->
                                "Pinned to %s: bins %s of stage %d.".formatted(pin.worker(), pin.bins(), pin.stage()))
                        .collect(joining("\n"));
    }
}
