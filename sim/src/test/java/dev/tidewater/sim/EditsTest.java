package dev.tidewater.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The edits that `sim/mutate` and `sim/shrink` make to a copy of core still find their text.
class EditsTest {
    private record Result(int status, String output) {}

    @ParameterizedTest
    @ValueSource(strings = {"mutations", "thresholds"})
    void everyEntryApplies(String file) throws IOException, InterruptedException {
        assertThat(apply(file)).isEqualTo(new Result(0, ""));
    }

    @Test
    void aStaleEntryIsNamed(@TempDir Path folder) throws IOException, InterruptedException {
        Path file = Files.writeString(folder.resolve("edits"), "= A rule\n@ bin/Bin.java\n- old text\n+ new text\n");
        assertThat(apply(file.toString())).isEqualTo(new Result(1, "A rule: Bin.java no longer has: old text\n"));
    }

    private static Result apply(String file) throws IOException, InterruptedException {
        Process bash = new ProcessBuilder("bash", "-euc", "root=..; source ./edits.sh; each_variant \"$0\" true", file)
                .redirectErrorStream(true)
                .start();
        String output = new String(bash.getInputStream().readAllBytes(), UTF_8);
        return new Result(bash.waitFor(), output);
    }
}
