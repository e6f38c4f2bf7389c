package dev.tidewater.broker;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Settings for a test's [LocalBrokers] with TLS, SASL and an authorizer, and for its clients. [#ADMIN] may do
/// anything, and the other users only what ACLs allow.
public record Secured(SelfSigned tls, List<String> users) {
    public static final String ADMIN = "admin";
    /// Every user's.
    public static final String PASSWORD = "sasl-password";

    private static final String MODULE = "org.apache.kafka.common.security.plain.PlainLoginModule required ";

    public Map<String, String> broker() {
        String accounts = Stream.concat(Stream.of(ADMIN), users.stream())
                .map(user -> " user_%s=\"%s\"".formatted(user, PASSWORD))
                .collect(joining());
        Map<String, String> settings = trust();
        settings.put("ssl.keystore.location", tls.store().toString());
        settings.put("ssl.keystore.password", SelfSigned.PASSWORD);
        settings.put("ssl.keystore.type", "PKCS12");
        settings.put("listener.security.protocol.map", "BROKER:SASL_SSL,CONTROLLER:PLAINTEXT");
        settings.put("sasl.enabled.mechanisms", "PLAIN");
        settings.put("sasl.mechanism.inter.broker.protocol", "PLAIN");
        settings.put(
                "listener.name.broker.plain.sasl.jaas.config",
                login(ADMIN, PASSWORD).replace(";", accounts + ";"));
        settings.put("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
        // The controllers' own listener has no login.
        settings.put("super.users", "User:" + ADMIN + ";User:ANONYMOUS");
        return settings;
    }

    public Map<String, String> client(String user) {
        Map<String, String> settings = trust();
        settings.put("security.protocol", "SASL_SSL");
        settings.put("sasl.mechanism", "PLAIN");
        settings.put("sasl.jaas.config", login(user, PASSWORD));
        return settings;
    }

    /// A value for `sasl.jaas.config`.
    public static String login(String user, String password) {
        return MODULE + "username=\"%s\" password=\"%s\";".formatted(user, password);
    }

    private Map<String, String> trust() {
        return new HashMap<>(Map.of(
                "ssl.truststore.location",
                tls.store().toString(),
                "ssl.truststore.password",
                SelfSigned.PASSWORD,
                "ssl.truststore.type",
                "PKCS12"));
    }
}
