package dev.tidewater.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaOptionsTest {
    @Test
    void quotesKeepAFlagTogether() {
        assertThat(JavaOptions.of(with("-Xss2m  -Dname=\"two words\" '-Dother=a#b c' -Dlast=#")))
                .containsExactly("-Xss2m", "-Dname=two words", "-Dother=a#b c", "-Dlast=#");
    }

    @Test
    void aCommandTakesOnlyWhatConnectionsNeed(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("flags"), """
                # -Daws.profile=former
                -Djavax.net.ssl.trustStorePassword="a b"
                -Daws.region=later
                """);
        String allowed = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
        assertThat(JavaOptions.forConnections(with("-Xmx9g -Duser.timezone=CET -Daws.region=earlier -D" + allowed
                        + "=https://id/token?a=b @" + file)))
                .isEqualTo(Map.of(
                        allowed,
                        "https://id/token?a=b",
                        "javax.net.ssl.trustStorePassword",
                        "a b",
                        "aws.region",
                        "later"));
    }

    private static Config with(String flags) {
        return Config.empty().with(Map.of("java-options", flags));
    }
}
