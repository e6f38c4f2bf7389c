package dev.tidewater.cli;

import dev.tidewater.node.Launch;
import dev.tidewater.node.Role;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.config.Values;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/// Runs one node in the foreground. It works out the node's command line, which `bin/tidewater` then becomes.
abstract class ForegroundCommand extends Action {
    private static final String COMMAND_FILE = "tidewater.commandFile";

    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's configuration.")
    Path file = Path.of("");

    @Option(
            names = "--name",
            required = true,
            paramLabel = "NAME",
            description = "Unique in the cluster, and the same after a restart. It selects the file's [NAME] section.")
    String name = "";

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "Overrides a setting that is no secret. Repeatable.")
    final Map<String, String> overrides = new LinkedHashMap<>();

    private final Map<String, String> named = new LinkedHashMap<>();
    private final Role role;

    ForegroundCommand(Role role) {
        this.role = role;
    }

    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The node's own directory. Default: NAME, beside the configuration.")
    void data(String dir) {
        put(Setting.DATA, JobOptions.absolute(dir));
    }

    final void put(Setting<?> setting, String value) {
        named.put(setting.name(), value);
    }

    @Override
    public final void run() {
        overrides.putAll(named);
        List<String> command = new Launch(role, parse("--name", name, Values::name), file.toAbsolutePath(), overrides)
                .command(List.of());
        String commandFile = System.getProperty(COMMAND_FILE);
        if (commandFile == null) {
            throw new UserError("Start a " + role + " through bin/tidewater.");
        }
        try {
            Files.writeString(Path.of(commandFile), String.join("\0", command) + "\0");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Command(name = "worker", description = "Runs a worker in the foreground. On SIGTERM it hands its bins over first.")
    static final class Worker extends ForegroundCommand {
        Worker() {
            super(Role.WORKER);
        }

        @Option(names = "--threads", paramLabel = "N", description = "Event loops. Default: one for each core.")
        void threads(String count) {
            put(Setting.THREADS, count);
        }

        @Option(
                names = "--worker-memory",
                paramLabel = "SIZE",
                description = "Heap and cache together. Default: half of the machine's memory.")
        void memory(String size) {
            put(Setting.WORKER_MEMORY, size);
        }
    }

    @Command(name = "coordinator", description = "Runs a coordinator in the foreground.")
    static final class Coordinator extends ForegroundCommand {
        Coordinator() {
            super(Role.COORDINATOR);
        }
    }

    @Command(name = "broker", description = "Runs a Kafka broker in the foreground.")
    static final class Broker extends ForegroundCommand {
        Broker() {
            super(Role.BROKER);
        }
    }
}
