package dev.tidewater.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/// The flags of [Setting#JAVA_OPTIONS].
public final class JavaOptions {
    private static final Pattern QUOTED = Pattern.compile("([\"'])(.*?)\\1");
    private static final Pattern WORD = Pattern.compile("#.*|(?:" + QUOTED + "|\\S)++");
    /// The system properties that bear on logins, TLS and proxies.
    private static final Pattern FOR_CONNECTIONS = Pattern.compile(
            "-D((?:org\\.apache\\.kafka|aws|https?|javax\\.net|jdk\\.tls|(?:javax?|sun)\\.security)\\.[^=]+)=(.*)");

    private JavaOptions() {}

    /// Quotes keep a flag with spaces together.
    public static List<String> of(Config config) {
        return words(config.find(Setting.JAVA_OPTIONS).orElse("")).toList();
    }

    /// Lets a command reach Kafka and the store as the nodes do, unless its own JVM was given other values.
    public static Config adopt(Config config) {
        forConnections(config).forEach(System.getProperties()::putIfAbsent);
        return config;
    }

    static Map<String, String> forConnections(Config config) {
        return of(config).stream()
                .flatMap(flag -> flag.startsWith("@") ? inFile(Path.of(flag.substring(1))) : Stream.of(flag))
                .map(FOR_CONNECTIONS::matcher)
                .filter(Matcher::matches)
                .collect(Collectors.toMap(flag -> flag.group(1), flag -> flag.group(2), (_, later) -> later));
    }

    /// Such a file may be on the nodes' machines alone, or for their user, and most commands can do without it.
    private static Stream<String> inFile(Path file) {
        try {
            return words(Files.readString(file));
        } catch (IOException e) {
            LoggerFactory.getLogger(JavaOptions.class)
                    .warn("This command goes without some java-options: {}", e.toString());
            return Stream.of();
        }
    }

    private static Stream<String> words(String text) {
        return WORD.matcher(text)
                .results()
                .map(MatchResult::group)
                .filter(word -> !word.startsWith("#"))
                .map(word -> QUOTED.matcher(word).replaceAll("$2"));
    }
}
