package dev.tidewater.cli;

import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Secrets;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobCode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Options that stand for the settings of the same names. Each one's default is the setting's.
final class JobOptions {
    private final Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--param",
            paramLabel = "NAME=VALUE",
            description = "A parameter of the job, such as window=10s. Repeatable.")
    final Map<String, String> params = new LinkedHashMap<>();

    @Option(
            names = "--set",
            paramLabel = "NAME=VALUE",
            description = "Any other setting of docs/configuration.md. Repeatable.")
    final Map<String, String> others = new LinkedHashMap<>();

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "Settings to start from, such as Kafka's login, which does not belong on a command line.")
    @Nullable
    Path file;

    @Option(names = "--job", paramLabel = "fleet|FILE.jar", description = "Default: fleet.")
    void job(String job) {
        put(Setting.JOB, JobCode.isJar(job) ? absolute(job) : job);
    }

    @Option(names = "--lanes", paramLabel = "N", description = "Partitions of each input topic. Default: 4.")
    void lanes(String lanes) {
        put(Setting.LANES, lanes);
    }

    @Option(names = "--bins", paramLabel = "N", description = "Bins of the first stage, in all. Default: 1024.")
    void bins(String bins) {
        put(Setting.BINS, bins);
    }

    @Option(
            names = "--kafka",
            paramLabel = "BOOTSTRAP",
            description = "A Kafka cluster to use. Without it, `up` starts brokers.")
    void kafka(String bootstrap) {
        put(Setting.KAFKA, bootstrap);
    }

    @Option(
            names = "--store",
            paramLabel = "URL",
            description = "Where checkpoints go: a directory, or s3://BUCKET/PREFIX. Without it, `up` uses D/store.")
    void store(String url) {
        put(Setting.STORE, url.contains(":/") ? url : absolute(url));
    }

    @Option(
            names = "--durability",
            paramLabel = "synced|replicated",
            description = "Whether Kafka syncs a record to disk before it acknowledges it. Default: synced.")
    void durability(String mode) {
        put(Setting.DURABILITY, mode);
    }

    void put(Setting<?> setting, @Nullable String value) {
        if (value != null) {
            settings.put(setting.name(), value);
        }
    }

    /// Only those that were given.
    Map<String, String> settings() {
        Secrets.refuseOnCommandLine(others.keySet());
        Map<String, String> all = new LinkedHashMap<>(file == null ? Map.of() : read(file));
        all.putAll(others);
        all.putAll(settings);
        params.forEach((name, value) -> all.put(Setting.PARAM_PREFIX + name, value));
        return all;
    }

    private static Map<String, String> read(Path path) {
        ConfigFile given = ConfigFile.read(path);
        if (!given.nodes().isEmpty()) {
            throw new UserError("%s has a section [%s]. Leave sections out here, and edit D/tidewater.conf afterwards."
                    .formatted(path, given.nodes().getFirst()));
        }
        return given.config(ConfigFile.ALL).portable();
    }

    static String absolute(String path) {
        return Path.of(path).toAbsolutePath().normalize().toString();
    }
}
