package dev.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArgumentsTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void textThatTheLocaleCannotReadIsRefused() throws IOException, InterruptedException {
        ProcessBuilder command = new ProcessBuilder(
                        "sh",
                        "-c",
                        "exec \"$@\" \"$(printf 'city=Z\\303\\274rich')\"",
                        "sh",
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName(),
                        "upgrade",
                        "--help",
                        "--param")
                .redirectErrorStream(true);
        command.environment().put("LC_ALL", "C");
        Process process = command.start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("Argument 4", "LC_ALL=C.UTF-8");
        assertThat(process.waitFor()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"savepoint check", "savepoint dump", "savepoint offline --to", "verify --from"})
    void aUrlWithASecretIsRefusedWithoutBeingRepeated(String command) {
        Run run = Run.of((command + " s3://b/p?endpoint=http://key:hunter2@127.0.0.1:1").split(" "));

        assertThat(run.status()).isNotZero();
        assertThat(run.out() + run.err()).contains("credentials go in").doesNotContain("hunter2");
    }
}
