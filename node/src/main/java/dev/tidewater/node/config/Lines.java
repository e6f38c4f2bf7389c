package dev.tidewater.node.config;

import static dev.tidewater.node.config.Setting.BROKER_PREFIX;
import static dev.tidewater.node.config.Setting.KAFKA_PREFIX;
import static dev.tidewater.node.config.Setting.PARAM_PREFIX;
import static dev.tidewater.node.config.Setting.REGISTRY_PREFIX;

import dev.tidewater.kafka.ClientProperties;
import dev.tidewater.kafka.KafkaConfig;
import java.util.Comparator;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Checks one `name = value` of a configuration.
final class Lines {
    private static final Pattern FOR_A_SHELL = Pattern.compile("^[~$]|\\$\\{");

    private Lines() {}

    /// Throws an [IllegalArgumentException] that says how to put it right, unless this is a valid line.
    static void check(String name, String value) {
        if (!name.matches("[\\w.-]+") || value.contains("\n") || value.contains("\r") || !value.equals(value.strip())) {
            throw new IllegalArgumentException(
                    "'" + name + "' must be a plain name with a value of one line, not padded with spaces");
        }
        Setting<?> setting = Setting.named(name);
        if (setting == null
                && Stream.of(PARAM_PREFIX, KAFKA_PREFIX, BROKER_PREFIX, REGISTRY_PREFIX)
                        .noneMatch(name::startsWith)) {
            throw new IllegalArgumentException(
                    ClientProperties.names().contains(name)
                            ? "write Kafka's property '%s' as '%s%s'".formatted(name, KAFKA_PREFIX, name)
                            : "there is no setting '%s'; the nearest is '%s'"
                                    .formatted(name, nearest(name, Setting.names())));
        }
        try {
            if (setting != null) {
                setting.parse(value);
                checkPath(setting, value);
            } else if (name.startsWith(KAFKA_PREFIX)) {
                checkKafka(name.substring(KAFKA_PREFIX.length()), value);
            } else if (name.startsWith(REGISTRY_PREFIX)) {
                checkRegistry(name.substring(REGISTRY_PREFIX.length()), value);
            }
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(name + ": " + e.getMessage(), e);
        }
    }

    private static void checkPath(Setting<?> setting, String value) {
        if (Setting.PATHS.contains(setting) && FOR_A_SHELL.matcher(value).find()) {
            throw new IllegalArgumentException("only a shell expands ~ and $NAME; write the path in full");
        }
    }

    private static void checkKafka(String property, String value) {
        if (!ClientProperties.isAccepted(property)) {
            throw new IllegalArgumentException(
                    "Tidewater uses no such property; the nearest is '%1$s%2$s', and a plug-in's own start with '%1$s%3$s'"
                            .formatted(
                                    KAFKA_PREFIX,
                                    nearest(property, ClientProperties.names()),
                                    KafkaConfig.PLUGIN_PREFIX));
        }
        ClientProperties.check(property, value);
    }

    private static void checkRegistry(String property, String value) {
        if (!RegistryProperties.names().contains(property)) {
            throw new IllegalArgumentException("Tidewater uses no such property; the nearest is '%s%s'"
                    .formatted(REGISTRY_PREFIX, nearest(property, RegistryProperties.names())));
        }
        RegistryProperties.check(property, value);
    }

    /// The same check, for a value that comes from no file.
    static void checkGiven(String name, String value) {
        try {
            check(name, value);
        } catch (IllegalArgumentException e) {
            throw new UserError(String.valueOf(e.getMessage()), e);
        }
    }

    /// The name with the highest share of letter pairs in common.
    private static String nearest(String name, Set<String> names) {
        return names.stream()
                .max(Comparator.comparingDouble(known -> IntStream.range(1, known.length())
                                .filter(at -> name.toLowerCase(Locale.ROOT).contains(known.substring(at - 1, at + 1)))
                                .count()
                        / (double) (known.length() + name.length())))
                .orElseThrow();
    }
}
