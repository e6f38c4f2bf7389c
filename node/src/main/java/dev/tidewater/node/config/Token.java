package dev.tidewater.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/// The secret that every API call and every connection between nodes must show.
public final class Token {
    private static final int RANDOM_BYTES = 32;
    private static final String READ_ONLY_PREFIX = "tidewater-read-only-";

    private final Supplier<String> text;

    public Token(String text) {
        this(() -> text);
        check(text);
    }

    private Token(Supplier<String> text) {
        this.text = text;
    }

    static void check(String text) {
        if (!text.matches("[!-~]{16,512}")) {
            throw new UserError(
                    "A token is 16 to 512 ASCII characters with no spaces. `openssl rand -hex 32` makes one.");
        }
    }

    static boolean isReadOnly(String text) {
        return text.startsWith(READ_ONLY_PREFIX);
    }

    public static Token random() {
        byte[] bytes = new byte[RANDOM_BYTES];
        new SecureRandom().nextBytes(bytes);
        return new Token(HexFormat.of().formatHex(bytes));
    }

    /// From the `token-file` if one is set, and otherwise from `TIDEWATER_TOKEN`. It changes when the file does.
    public static Token of(Config config) {
        String inEnvironment = System.getenv("TIDEWATER_TOKEN");
        if (config.find(Setting.TOKEN_FILE).isEmpty()) {
            if (inEnvironment == null) {
                throw new UserError("The cluster's token is needed: set token-file, or put it in TIDEWATER_TOKEN.");
            }
            return new Token(inEnvironment.strip());
        }
        Path file = config.resolve(config.get(Setting.TOKEN_FILE));
        try {
            return new Token(new TokenFile(file));
        } catch (IOException _) {
            throw new UserError("Cannot read the token in the file %s. Copy the cluster's token file there."
                    .formatted(Secrets.hidden(file.toString())));
        }
    }

    /// The token that can only read the metrics and the status. This one cannot be worked out from it.
    public Token readOnly() {
        if (isReadOnly(reveal())) {
            throw new UserError("This is a read-only token, and the cluster's own token is needed.");
        }
        return new Token(() -> readOnlyOf(reveal()));
    }

    private static String readOnlyOf(String text) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(text.getBytes(UTF_8), mac.getAlgorithm()));
            return READ_ONLY_PREFIX + HexFormat.of().formatHex(mac.doFinal(READ_ONLY_PREFIX.getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has HmacSHA256", e);
        }
    }

    /// Takes the same time wherever the two differ.
    public boolean matches(@Nullable String shown) {
        return shown != null && MessageDigest.isEqual(reveal().getBytes(UTF_8), shown.getBytes(UTF_8));
    }

    public String reveal() {
        return text.get();
    }

    @Override
    public String toString() {
        return "(token)";
    }
}
