package dev.tidewater.node.config;

import dev.tidewater.core.coordinator.retention.Reach;
import dev.tidewater.kafka.KafkaConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// The settings as one node or command sees them. They may hold passwords, so they are never printed as a whole.
public final class Config {
    private final Path file;
    private final Map<String, String> values;

    Config(Path file, Map<String, String> values) {
        this.file = file;
        this.values = Map.copyOf(values);
    }

    /// No settings, with paths that start at the working directory.
    public static Config empty() {
        return new Config(Path.of("tidewater.conf").toAbsolutePath(), Map.of());
    }

    /// The value, if one was given.
    public <T> Optional<T> find(Setting<T> setting) {
        return Optional.ofNullable(values.get(setting.name())).map(setting::parse);
    }

    /// The value or its default.
    public <T> T get(Setting<T> setting) {
        return find(setting)
                .or(setting::fallback)
                .orElseThrow(() ->
                        new UserError("Add '%s = ...' to %s: %s.".formatted(setting.name(), file, setting.meaning())));
    }

    /// The value as it was written.
    public String text(Setting<?> setting) {
        get(setting);
        return values.getOrDefault(setting.name(), "");
    }

    /// The checkpoint store's URL, or its directory as an absolute path.
    public String store() {
        return locate(get(Setting.STORE));
    }

    /// Leaves a URL as it is, and makes a path absolute.
    public String locate(String urlOrPath) {
        return urlOrPath.contains(":/") ? urlOrPath : resolve(urlOrPath).toString();
    }

    public KafkaConfig kafka() {
        Map<String, String> properties = under(Setting.KAFKA_PREFIX);
        // It lists every one of Tidewater's own brokers.
        find(Setting.BROKER_QUORUM).ifPresent(all -> {
            properties.putIfAbsent(KafkaConfig.REPLICAS, Integer.toString(all.size()));
            properties.putIfAbsent(KafkaConfig.BROKER_KEEPS_MARKERS, "true");
        });
        return new KafkaConfig(text(Setting.KAFKA), properties);
    }

    /// The settings whose names start with a prefix, without it.
    public Map<String, String> under(String prefix) {
        Map<String, String> found = new TreeMap<>();
        values.forEach((name, value) -> {
            if (name.startsWith(prefix)) {
                found.put(name.substring(prefix.length()), value);
            }
        });
        return found;
    }

    /// Paths in a configuration start at its folder.
    public Path resolve(String path) {
        return file.resolveSibling(path).normalize();
    }

    /// Every setting, in a form that means the same in a file in any other folder.
    public Map<String, String> portable() {
        Map<String, String> all = under("");
        Stream.of(
                        Setting.STORE,
                        Setting.STORE_ROUTE,
                        Setting.TOKEN_FILE,
                        Setting.TLS_CA,
                        Setting.TLS_CERTIFICATE,
                        Setting.TLS_KEY)
                .forEach(path -> all.computeIfPresent(path.name(), (_, value) -> locate(value)));
        all.computeIfPresent(Setting.JOB.name(), (_, job) -> job.endsWith(".jar") ? locate(job) : job);
        return all;
    }

    public Config with(Map<String, String> overrides) {
        overrides.forEach(Lines::checkGiven);
        Map<String, String> changed = new HashMap<>(values);
        changed.putAll(overrides);
        return new Config(file, changed);
    }

    public Reach pointReach() {
        Duration retention = get(Setting.INPUT_RETENTION);
        return new Reach(Math.min(
                retention.toMillis(),
                find(Setting.RESTORE_POINT_REACH).orElse(retention).toMillis()));
    }

    /// The shortest that a compacted sink may have. No restore point is older.
    public Duration compactionLag() {
        return Duration.ofMillis(
                Math.max(get(Setting.INPUT_RETENTION).toMillis(), pointReach().greatestAgeMs()));
    }
}
