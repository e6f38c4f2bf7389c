package dev.tidewater.node.config;

import java.net.URI;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;

/// The settings under [Setting#REGISTRY_PREFIX]. They have the names that Confluent's clients give them. No message
/// here shows a value.
public final class RegistryProperties {
    public static final String USER_INFO = "basic.auth.user.info";
    public static final String TOKEN = "bearer.auth.token";
    public static final String ISSUER = "bearer.auth.issuer.endpoint.url";
    public static final String CLIENT_ID = "bearer.auth.client.id";
    public static final String CLIENT_SECRET = "bearer.auth.client.secret";
    public static final String SCOPE = "bearer.auth.scope";
    public static final String LOGICAL_CLUSTER = "bearer.auth.logical.cluster";
    public static final String IDENTITY_POOL = "bearer.auth.identity.pool.id";

    /// Kafka's own, from which its library makes the TLS context.
    public static final ConfigDef TLS = new ConfigDef().withClientSslSupport();

    private static final Set<String> TLS_NAMES = Set.of(
            SslConfigs.SSL_TRUSTSTORE_TYPE_CONFIG,
            SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG,
            SslConfigs.SSL_TRUSTSTORE_PASSWORD_CONFIG,
            SslConfigs.SSL_KEYSTORE_TYPE_CONFIG,
            SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG,
            SslConfigs.SSL_KEYSTORE_PASSWORD_CONFIG,
            SslConfigs.SSL_KEY_PASSWORD_CONFIG);

    private static final Pattern URL = Pattern.compile("https?://[^/@?#\\s]+(/[^@#\\s]*)?");

    /// Java's client would quote any other value of a header in its exception.
    private static final Pattern FOR_A_HEADER = Pattern.compile("\\p{Graph}+");

    private RegistryProperties() {}

    static Set<String> names() {
        Set<String> names = new TreeSet<>(TLS_NAMES);
        names.addAll(Set.of(USER_INFO, TOKEN, ISSUER, CLIENT_ID, CLIENT_SECRET, SCOPE, LOGICAL_CLUSTER, IDENTITY_POOL));
        return names;
    }

    static void check(String name, String value) {
        switch (name) {
            case USER_INFO -> demand(value.contains(":"), "USER:PASSWORD");
            case TOKEN, LOGICAL_CLUSTER, IDENTITY_POOL ->
                demand(FOR_A_HEADER.matcher(value).matches(), "ASCII text with no spaces");
            case ISSUER -> url(value);
            default -> demand(!value.isEmpty(), "a value");
        }
    }

    /// It goes into logs and the status, so it may hold no login.
    static URI url(String text) {
        String expected = "http://HOST:PORT or https://HOST:PORT, with any path, and with no login: that goes in "
                + Setting.REGISTRY_PREFIX + USER_INFO;
        demand(URL.matcher(text).matches(), expected);
        URI url = URI.create(text.replaceFirst("/+$", ""));
        demand(url.getHost() != null, expected);
        return url;
    }

    private static void demand(boolean holds, String expected) {
        if (!holds) {
            throw new IllegalArgumentException("expected " + expected);
        }
    }
}
