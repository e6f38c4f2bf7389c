package dev.tidewater.cli;

import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.RollingRestart;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "restart", description = "Restarts workers one at a time, while their standbys keep the job running.")
final class RestartCommand extends Action {
    @Parameters(paramLabel = "NAME", description = "The workers. Default: all.")
    List<String> workers = List.of();

    @Option(
            names = "--with",
            paramLabel = "COMMAND",
            description = "A shell command that restarts the worker $WORKER. A local cluster needs none.")
    @Nullable
    String command;

    @Option(names = "--timeout", paramLabel = "TIME", description = "For each worker. Default: 15m.")
    String timeout = "15m";

    @Mixin
    final ClusterOptions cluster = new ClusterOptions();

    @Override
    public void run() {
        Duration patience = parse("--timeout", timeout, Values::duration);
        String shell = command;
        Consumer<String> restart = shell == null ? locally() : worker -> runShell(shell, worker);
        List<Duration> turns =
                new RollingRestart(cluster.open().operator(), restart, patience, progress()::println).run(workers);
        say("Restarted %d worker%s.".formatted(turns.size(), turns.size() == 1 ? "" : "s"));
    }

    private Consumer<String> locally() {
        Path dir = cluster.directory()
                .orElseThrow(() -> misuse("Say how to restart a worker, such as --with 'kubectl delete pod $WORKER'."));
        LocalCluster local = LocalCluster.at(dir, progress()::println);
        return worker -> {
            local.stop(worker);
            local.start(worker);
        };
    }

    private static void runShell(String command, String worker) {
        ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).inheritIO();
        shell.environment().put("WORKER", worker);
        int status;
        try {
            status = shell.start().onExit().join().exitValue();
        } catch (IOException e) {
            throw new UserError("Cannot run a shell: " + e.getMessage());
        }
        if (status != 0) {
            throw new UserError(
                    "The command ended with %d for %s, so no further worker is restarted.".formatted(status, worker));
        }
    }
}
