package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LaunchTest {
    /// Prints the messages that one division has had, from its first run until it is long compiled.
    static final class Divider {
        public static void main(String[] args) {
            Set<String> messages = new HashSet<>();
            for (int i = 0; i < 3_000_000; i++) {
                messages.add(divide(i % 50));
            }
            System.out.println("messages: "
                    + messages.stream().map(String::valueOf).sorted().toList());
        }

        private static String divide(int by) {
            try {
                return 100 / by > 0 ? "fine" : "negative";
            } catch (ArithmeticException e) {
                return e.getMessage();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator", "Coordinators", "all-coordinators", "all", "DEFAULT"})
    void aSectionForSeveralNodesIsRefused(String heading, @TempDir Path dir) throws Exception {
        Path file = Files.writeString(
                dir.resolve("tidewater.conf"), "[%s]\ninput-retention = 7d\n[first]\n".formatted(heading));

        for (String node : List.of("first", "second")) {
            assertThatThrownBy(new Launch(Role.COORDINATOR, node, file, Map.of())::config)
                    .hasMessageContaining("line 1: [%s] is for a node of that very name", heading);
        }
        assertThat(new Launch(Role.COORDINATOR, heading, file, Map.of())
                        .config()
                        .under(""))
                .containsEntry("input-retention", "7d");
    }

    @Test
    void aNodeDoesNotStartWithALineThatWouldDoNothing(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tidewater.conf"), """
                worker-memory = 300m
                [Worker_0]
                threads = 1
                [worker-1]
                standbys = 0
                """);

        assertThatThrownBy(new Launch(Role.WORKER, "worker-0", file, Map.of())::config)
                .hasMessageContaining("line 2: [Worker_0] does not apply to the node worker-0");
        assertThatThrownBy(new Launch(Role.WORKER, "worker-1", file, Map.of())::config)
                .hasMessageContaining("line 5: 'standbys' is a setting of coordinators");
        assertThatThrownBy(new Launch(Role.COORDINATOR, "first", file, Map.of("threads", "2"))::config)
                .hasMessageContaining("'threads' is a setting of workers");
        assertThat(new Launch(Role.COORDINATOR, "first", file, Map.of())
                        .config()
                        .under(""))
                .isEqualTo(Map.of("worker-memory", "300m"));
    }

    @Test
    void aLargeWorkerGivesBackWhatItHasFreedToo(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tidewater.conf"), "worker-memory = 1g\nthreads = 1\n");

        assertThat(new Launch(Role.WORKER, "worker-0", file, Map.of()).command(List.of()))
                .contains("-XX:+UseZGC", "-XX:TrimNativeHeapInterval=1000");
    }

    @Test
    void aWorkersExceptionsKeepTheirMessagesInCompiledCode(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("tidewater.conf"), "worker-memory = 300m\n");
        List<String> command = new Launch(Role.WORKER, "worker-0", file, Map.of())
                .command(List.of("-Xbatch")).stream()
                        .map(word -> word.equals(NodeMain.class.getName()) ? Divider.class.getName() : word)
                        .toList();

        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("messages: [/ by zero, fine]");
    }
}
