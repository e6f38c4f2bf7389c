package dev.tidewater.cli;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.UsersText;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.node.Operator;
import dev.tidewater.node.ResizeCalls;
import dev.tidewater.node.config.Values;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "resize",
        description = {
            "Gives the running job more lanes, or another number of bins.",
            "The new layout starts from a savepoint, catches up beside the present one, and then takes over. With no size, this shows how far that has come."
        })
final class ResizeCommand extends ClusterAction {
    @Option(names = "--lanes", paramLabel = "N", description = "Of each source: a multiple of the present number.")
    private @Nullable String lanes;

    @Option(names = "--bins", paramLabel = "N", description = "Of each source's stage, in all.")
    private @Nullable String bins;

    @Option(
            names = "--exchange-lanes",
            paramLabel = "N",
            description = "Of each later stage: a multiple of the present number.")
    private @Nullable String exchangeLanes;

    @Option(names = "--exchange-bins", paramLabel = "N", description = "Of each later stage, in all.")
    private @Nullable String exchangeBins;

    @Option(names = "--wait", description = "Returns once the new layout has the output, and fails if the resize does.")
    private boolean waits;

    @Option(names = "--cancel", description = "Gives up the resize under way. The job goes on as it was.")
    private boolean cancels;

    private String lastSaid = "";

    @Override
    void run(Operator operator) {
        boolean hasSize = Stream.of(lanes, bins, exchangeLanes, exchangeBins).anyMatch(Objects::nonNull);
        if (cancels && (hasSize || waits)) {
            throw misuse("--cancel takes neither a size nor --wait");
        }
        Sizes sizes = new Sizes(
                size("--lanes", lanes),
                size("--bins", bins),
                size("--exchange-lanes", exchangeLanes),
                size("--exchange-bins", exchangeBins));
        ResizeCalls calls = operator.resizes();
        ResizeRun first = cancels ? calls.cancel() : hasSize ? calls.begin(sizes) : calls.last();
        ResizeRun run = waits ? calls.await(first, this::tell) : first;
        show(run, () -> text(run));
    }

    private int size(String option, @Nullable String given) {
        return given == null ? 0 : parse(option, given, Values.between(1, BinSet.MAX_BINS));
    }

    private void tell(ResizeRun run) {
        if (!text(run).equals(lastSaid)) {
            lastSaid = text(run);
            progress().println(lastSaid);
        }
    }

    static String text(ResizeRun run) {
        String resize = "The resize to " + run.sizes();
        Pause pause = run.pause();
        return UsersText.line(
                switch (run.state()) {
                    case SAVING -> resize + " is taking its savepoint.";
                    case DIVIDING -> resize + " is dividing the state.";
                    case FOLLOWING ->
                        pause != null && !pause.isRehearsal()
                                ? resize + " is to take over at " + Times.text(pause.wallMs()) + "."
                                : resize + " is catching up"
                                        + (run.reason() == null ? "." : ", since " + run.reason() + ".");
                    case DECIDED -> resize + " is taking over.";
                    case DONE -> "The job has " + run.sizes() + ".";
                    case FAILED -> resize + " has failed: " + run.reason() + ".";
                });
    }
}
