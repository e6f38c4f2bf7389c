package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;

/// A self-signed certificate and its key, for tests.
///
/// @param store holds both, in PKCS #12 under [#PASSWORD]
/// @param certificate in PEM, as is the key
public record SelfSigned(Path store, Path certificate, Path key) {
    public static final String PASSWORD = "store-password";
    private static final String ALIAS = "test";

    /// Makes one for an IP address, in a new folder.
    public static SelfSigned create(Path parent, String address) throws IOException, GeneralSecurityException {
        Path dir = Files.createTempDirectory(parent, "tls");
        Path store = dir.resolve("store.p12");
        ProcessBuilder keytool = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                ALIAS,
                "-keyalg",
                "EC",
                "-dname",
                "CN=test",
                "-ext",
                "san=ip:" + address,
                "-keystore",
                store.toString(),
                "-storepass",
                PASSWORD);
        if (keytool.start().onExit().join().exitValue() != 0) {
            throw new IOException(keytool.command() + " failed");
        }
        KeyStore keys = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
        return new SelfSigned(
                store,
                pem(dir, "CERTIFICATE", keys.getCertificate(ALIAS).getEncoded()),
                pem(
                        dir,
                        "PRIVATE KEY",
                        keys.getKey(ALIAS, PASSWORD.toCharArray()).getEncoded()));
    }

    private static Path pem(Path dir, String kind, byte[] der) throws IOException {
        String text = "-----BEGIN %s-----\n%s\n-----END %s-----\n"
                .formatted(kind, Base64.getMimeEncoder().encodeToString(der), kind);
        return Files.writeString(dir.resolve(kind + ".pem"), text);
    }
}
