package dev.tidewater.kafka;

import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/// Checks Kafka's client properties one at a time, so that an error can name its line.
public final class ClientProperties {
    private ClientProperties() {}

    /// Those of Kafka's and of Tidewater's own that have an effect.
    public static Set<String> names() {
        Set<String> names = new TreeSet<>(AdminClientConfig.configNames());
        names.addAll(KafkaConfig.OWN_PROPERTIES);
        return names;
    }

    /// Kafka would ignore any other, so a misspelt `security.protocol` would mean plain text.
    public static boolean isAccepted(String name) {
        return names().contains(name)
                || name.startsWith(AbstractConfig.CONFIG_PROVIDERS_CONFIG)
                || name.startsWith(KafkaConfig.PLUGIN_PREFIX);
    }

    /// Checks the value, if Kafka declares the name. References to a config provider pass.
    ///
    /// @throws IllegalArgumentException with a message that holds no password
    public static void check(String name, String value) {
        if (name.equals(KafkaConfig.BROKER_KEEPS_MARKERS) && !value.matches("(?i)true|false")) {
            throw new IllegalArgumentException("expected true or false");
        }
        if (name.equals(KafkaConfig.COMPRESSION) && !value.matches("none|gzip|snappy|lz4|zstd")) {
            throw new IllegalArgumentException("expected none, gzip, snappy, lz4 or zstd");
        }
        if (name.equals(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)
                || name.equals(AdminClientConfig.BOOTSTRAP_CONTROLLERS_CONFIG)) {
            throw new IllegalArgumentException("leave this out, and give the brokers as 'kafka = HOST:PORT,HOST:PORT'");
        }
        if (KafkaConfig.OWN_PROPERTIES.contains(name)) {
            new KafkaConfig("", Map.of(name, value)).checkOwnProperties();
        }
        ConfigDef.ConfigKey known = AdminClientConfig.configDef().configKeys().get(name);
        if (known == null || value.contains("${")) {
            return;
        }
        if (name.equals(SaslConfigs.SASL_JAAS_CONFIG)) {
            checkLogin(value);
            return;
        }
        try {
            Object parsed = ConfigDef.parseType(name, value, known.type);
            if (known.validator != null) {
                known.validator.ensureValid(name, parsed);
            }
        } catch (ConfigException e) {
            String advice = known.type == ConfigDef.Type.CLASS
                    ? " Put a plug-in's jar in a folder, and name that in $TIDEWATER_PLUGINS."
                    : "";
            throw new IllegalArgumentException(e.getMessage() + advice, e);
        }
    }

    @SuppressWarnings(
            "UnusedException") // Kafka's message quotes the word at which it stopped, which may be a password.
    private static void checkLogin(String value) {
        try {
            JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(value)));
        } catch (IllegalArgumentException | KafkaException _) {
            throw new IllegalArgumentException(
                    "expected one line such as: LOGIN_MODULE required username=\"NAME\" password=\"PASSWORD\";");
        }
    }
}
