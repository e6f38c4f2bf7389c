package dev.tidewater.node.config;

import java.util.Collection;
import java.util.regex.Pattern;

/// Recognises secrets in settings, to keep them out of messages and off command lines.
public final class Secrets {
    private static final String NAME =
            "(?i)[\\w.-]*(password|passphrase|secret[\\w.]*|jaas\\.config|keystore\\.key|sessiontoken"
                    + "|auth\\.user\\.info|auth\\.token)";
    private static final Pattern FLAG = Pattern.compile("-D" + NAME + "=");
    private static final Pattern LOGIN = Pattern.compile("^(.*?://)?.*@", Pattern.DOTALL);
    private static final Pattern S3_URL =
            Pattern.compile("s3://[^@?]+(\\?(endpoint|region)=[^@&?]+(&(endpoint|region)=[^@&?]+)?)?");
    private static final Pattern FILE_URL = Pattern.compile("file:(?!//[^/]*@).*");
    private static final Pattern TOKEN = Pattern.compile("\\p{XDigit}{32,}$");

    private Secrets() {}

    /// Refuses settings that were typed as options, if one of them holds a secret.
    public static void refuseOnCommandLine(Collection<String> settings) {
        for (String setting : settings) {
            if (setting.matches(NAME)) {
                throw new UserError(
                        "Put %s in a configuration file, and give that with --config: every user of the machine can read a command line."
                                .formatted(setting));
            }
        }
    }

    /// Text that an operator typed, without what looks like the login of a URL, or a token given in place of its file.
    static String hidden(String text) {
        return TOKEN.matcher(LOGIN.matcher(text).replaceAll("$1(hidden)@")).replaceAll("(hidden)");
    }

    /// The URL of a store or a savepoint goes into records, logs and messages, so it must hold nothing else.
    public static String plainStore(String text) {
        if (text.isEmpty()
                || (text.contains("://")
                        && !FILE_URL.matcher(text).matches()
                        && !S3_URL.matcher(text).matches())) {
            throw new IllegalArgumentException("expected a directory, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME;"
                    + " credentials go in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or in an AWS profile");
        }
        return text;
    }

    static String plainFlags(String text) {
        if (text.isEmpty() || FLAG.matcher(text).find()) {
            throw new IllegalArgumentException("expected JVM flags with no password, since every user of the machine"
                    + " can read them; put such a flag in a file, and give it as @/PATH/FILE");
        }
        return text;
    }
}
