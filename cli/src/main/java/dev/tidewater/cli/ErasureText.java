package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.ErasureView;
import dev.tidewater.core.model.JobSpec;
import java.util.ArrayList;
import java.util.List;

/// Erasures, and the copies that they have left, in words.
final class ErasureText {
    private ErasureText() {}

    /// For one that has just been ordered.
    static String of(ErasureView view, int keys, JobSpec spec) {
        List<String> lines = new ArrayList<>();
        lines.add("%s %s erased at %s, by version %d. Copies of the state remain:"
                .formatted(
                        keys == 1 ? "1 key" : keys + " keys",
                        view.lanesPending() == 0 ? (keys == 1 ? "was" : "were") : "will be",
                        Times.text(view.timeMs()),
                        view.version()));
        lines.add("- in checkpoints, until the workers have rewritten those;");
        lines.add("- in restore points, until about %s if the job keeps running;"
                .formatted(roughly(view.pointsGoneByMs())));
        lines.add("- on the workers' disks, whose caches keep old files for no set time;");
        lines.add(
                view.savepoints().isEmpty()
                        ? "- in any earlier savepoint, until you delete it. The job knows of none."
                        : "- in earlier savepoints, until they are deleted. The job knows of "
                                + String.join(", ", view.savepoints()) + ".");
        if (spec.restoredMs() != 0) {
            lines.add("The store of the job that this one was restored from has them too, until you delete it.");
        }
        lines.add(
                "Earlier input stays in the job's own topics for as long as those restore points, and on the brokers' disks until Kafka deletes its segments.");
        lines.add(
                "Sinks, the rejects, bridged topics and tables keep their records. `tidewater erase --list` shows what is left.");
        return String.join("\n", lines);
    }

    static String tableOf(List<ErasureView> erasures) {
        if (erasures.isEmpty()) {
            return "The job has erased no keys.";
        }
        Table table = new Table("VERSION", "TIME", "STATE", "CHECKPOINTS", "RESTORE POINTS", "SAVEPOINTS");
        for (ErasureView view : erasures) {
            table.row(
                    view.version(),
                    Times.text(view.timeMs()),
                    view.lanesPending() == 0 ? "erased" : "pending in " + lanes(view.lanesPending()),
                    view.lanesWithCopies() == 0 ? "gone" : "in " + lanes(view.lanesWithCopies()),
                    view.pointsGoneByMs() == 0 ? "gone" : "until about " + roughly(view.pointsGoneByMs()),
                    view.savepoints().isEmpty() ? "none known" : String.join(" ", view.savepoints()));
        }
        return table.toString();
    }

    private static String lanes(int count) {
        return count == 1 ? "1 lane" : count + " lanes";
    }

    private static String roughly(long timeMs) {
        return Times.text(Math.ceilDiv(timeMs, 60_000) * 60_000);
    }
}
