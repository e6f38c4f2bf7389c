package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Base64;
import java.util.Map;

/// Self-signed certificates for tests.
public final class Certificates {
    private Certificates() {}

    /// The TLS settings of a cluster whose certificate is for this IP address.
    public static Map<String, String> settings(Path parent, String address) throws Exception {
        Path dir = Files.createTempDirectory(parent, "tls");
        Path store = dir.resolve("store.p12");
        String password = "unimportant";
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-alias",
                        "a",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=test",
                        "-ext",
                        "san=ip:" + address,
                        "-keystore",
                        store.toString(),
                        "-storepass",
                        password)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore keys = KeyStore.getInstance(store.toFile(), password.toCharArray());
        String certificate = pem(dir, "CERTIFICATE", keys.getCertificate("a").getEncoded());
        String key =
                pem(dir, "PRIVATE KEY", keys.getKey("a", password.toCharArray()).getEncoded());
        return Map.of("tls-certificate", certificate, "tls-ca", certificate, "tls-key", key);
    }

    private static String pem(Path dir, String kind, byte[] der) throws Exception {
        String text = "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(kind, Base64.getMimeEncoder().encodeToString(der), kind);
        return Files.writeString(dir.resolve(kind + ".pem"), text).toString();
    }
}
