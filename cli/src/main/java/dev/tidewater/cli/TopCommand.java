package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.TopView;
import dev.tidewater.node.Operator;
import dev.tidewater.node.config.Values;
import java.util.Comparator;
import java.util.Locale;
import picocli.CommandLine.Command;

@Command(
        name = "top",
        description = {
            "Shows the busiest stages, operators, keys, bins and workers, and each sink's latency.",
            "The figures are estimates for the last ten seconds. THREADS is how many threads' time something takes."
        })
final class TopCommand extends ClusterAction {
    private static final int ROWS = 10;
    /// Every stage waits now and then.
    private static final double NOTABLE_WAIT = 0.1;

    @Override
    void run(Operator operator) {
        TopView top = operator.top();
        show(
                top,
                () -> String.join(
                        "\n\n",
                        stages(top),
                        operators(top),
                        keys(top),
                        bins(top),
                        sinks(top),
                        workers(operator.status())));
    }

    private static String stages(TopView top) {
        Table table = new Table("STAGE", "TOPIC", "EVENTS/S", "THREADS", "LAG", "WAITS FOR");
        top.stages()
                .forEach(stage -> table.row(
                        stage.stage(),
                        stage.topic(),
                        Math.round(stage.eventsPerSecond()),
                        threads(stage.busy()),
                        stage.lagMs() + " ms",
                        stage.waits().stream()
                                .filter(wait -> wait.share() >= NOTABLE_WAIT)
                                .findFirst()
                                .map(TopCommand::inWords)
                                .orElse("-")));
        boolean hasBridge =
                top.stages().stream().anyMatch(stage -> stage.topic().contains(".bridge."));
        return table
                + (hasBridge ? "\nA bridge has two stages: one copies its topic, and the job runs on the copies." : "");
    }

    private static String inWords(TopView.Wait wait) {
        return "%s (%s of the time, on %s)".formatted(wait.text(), PlanText.percent(wait.share()), wait.worker());
    }

    private static String operators(TopView top) {
        Table table = new Table("STAGE", "OPERATOR", "THREADS");
        top.operators().stream()
                .limit(ROWS)
                .forEach(each -> table.row(each.stage(), each.operator(), threads(each.busy())));
        return top.operators().isEmpty() ? "No operator has run lately." : table.toString();
    }

    private static String keys(TopView top) {
        Table table = new Table("STAGE", "BIN", "WORKER", "EVENTS/S", "OF STAGE", "THREADS", "KEY");
        top.keys().stream()
                .limit(ROWS)
                .forEach(key -> table.row(
                        key.stage(),
                        key.bin(),
                        key.worker(),
                        Math.round(key.eventsPerSecond()),
                        PlanText.percent(key.share()),
                        threads(key.busy()),
                        key.key() + (key.hex() ? " (hex)" : "")));
        return top.keys().isEmpty() ? "No key stands out." : table.toString();
    }

    private static String bins(TopView top) {
        Table table = new Table("STAGE", "BIN", "WORKER", "EVENTS/S", "SIZE");
        top.bins().stream()
                .limit(ROWS)
                .forEach(bin -> table.row(
                        bin.stage(),
                        bin.bin(),
                        bin.worker(),
                        Math.round(bin.eventsPerSecond()),
                        Values.sizeText(bin.stateBytes())));
        return top.bins().isEmpty() ? "No bin has had events lately." : table.toString();
    }

    private static String sinks(TopView top) {
        Table table = new Table("SINK", "RECORDS/S", "P50", "P99");
        top.sinks()
                .forEach(sink -> table.row(
                        sink.topic(), Math.round(sink.recordsPerSecond()), sink.p50Ms() + " ms", sink.p99Ms() + " ms"));
        return top.sinks().isEmpty() ? "No sink has had records lately." : table.toString();
    }

    private static String workers(StatusView status) {
        return StatusCommand.workers(status.workers().stream()
                        .sorted(Comparator.comparingDouble(worker -> -worker.busy()))
                        .limit(ROWS)
                        .toList())
                .toString();
    }

    private static String threads(double busy) {
        return String.format(Locale.ROOT, "%.3f", busy);
    }
}
