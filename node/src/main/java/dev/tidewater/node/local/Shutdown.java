package dev.tidewater.node.local;

import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.node.Role;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.worker.WorkerNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// One run of `down`, which vouches for a stop only if the ledgers say where every worker's output ends.
final class Shutdown {
    private final Directory directory;
    private final Processes processes;
    private final Consumer<String> progress;
    private final Supplier<StatusView> leader;

    Shutdown(Directory directory, Processes processes, Consumer<String> progress, Supplier<StatusView> leader) {
        this.directory = directory;
        this.processes = processes;
        this.progress = progress;
        this.leader = leader;
    }

    void run() {
        List<String> nodes =
                directory.nodes().stream().map(Directory.Node::name).toList();
        List<String> running = nodes.stream().filter(processes::isRunning).toList();
        if (running.stream().anyMatch(node -> LocalConfig.roleOf(node).equals(Optional.of(Role.COORDINATOR)))) {
            excuseIfTakenOver(nodes.stream()
                    .filter(node -> !running.contains(node) && (hasDied(node) || processes.isUnrecorded(node)))
                    .toList());
        }
        processes.stop(nodes);
        nodes.stream().filter(this::hasDied).forEach(running.isEmpty() ? this::mention : this::blame);
        if (nodes.stream().anyMatch(processes::isUnrecorded)) {
            throw new UserError(
                    "Every node has stopped, but not cleanly. Start the job again before its sinks' records expire.");
        }
    }

    /// Whoever runs a dead worker's bins has recorded where that worker's output ends.
    private void excuseIfTakenOver(List<String> dead) {
        if (dead.isEmpty()) {
            return;
        }
        StatusView status;
        try {
            status = leader.get();
        } catch (UserError e) {
            progress.accept("Cannot see whether the bins of %s were taken over: %s"
                    .formatted(String.join(", ", dead), e.getMessage()));
            return;
        }
        for (String worker : dead) {
            if (status.running()
                    && status.workers().stream()
                            .noneMatch(each -> each.name().equals(worker) && (each.alive() || each.bins() > 0))) {
                Directory.delete(file(worker, WorkerNode.SENDING_FILE));
                Directory.delete(file(worker, WorkerNode.UNRECORDED_FILE));
            }
        }
    }

    /// Whether a node that is down is a worker that never got to the end of a stop.
    private boolean hasDied(String node) {
        return Files.exists(file(node, WorkerNode.SENDING_FILE)) && !processes.isUnrecorded(node);
    }

    /// Of a cluster that was down already, nobody can say what came after the death.
    private void mention(String worker) {
        progress.accept(("The cluster was down already, and %s had died. Unless others took its bins over,"
                        + " start the job again before its sinks' records expire.")
                .formatted(worker));
    }

    private void blame(String worker) {
        progress.accept(worker + " could not record where its output ends.");
        try {
            Files.move(file(worker, WorkerNode.SENDING_FILE), file(worker, WorkerNode.UNRECORDED_FILE));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file(String node, String name) {
        return directory.data(node).resolve(name);
    }
}
