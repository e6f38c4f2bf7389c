package dev.tidewater.node;

import dev.tidewater.broker.SelfSigned;
import java.nio.file.Path;
import java.util.Map;

/// Self-signed certificates for tests.
public final class Certificates {
    private Certificates() {}

    /// The TLS settings of a cluster whose certificate is for this IP address.
    public static Map<String, String> settings(Path parent, String address) throws Exception {
        SelfSigned made = SelfSigned.create(parent, address);
        String certificate = made.certificate().toString();
        return Map.of(
                "tls-certificate",
                certificate,
                "tls-ca",
                certificate,
                "tls-key",
                made.key().toString());
    }
}
