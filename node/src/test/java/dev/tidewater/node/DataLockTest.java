package dev.tidewater.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataLockTest {
    /// Holds a directory until its input ends.
    static final class Holder {
        public static void main(String[] args) throws IOException {
            try (var _ = DataLock.take(Path.of(args[0]), Duration.ZERO)) {
                System.out.println("held");
                System.in.readAllBytes();
            }
        }
    }

    @Test
    void aDirectoryIsRefusedWhileAnotherProcessHoldsItAndFreeOnceThatHasEnded(@TempDir Path data) throws IOException {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process holder = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Holder.class.getName(), data.toString())
                .start();
        try (var _ = holder.getOutputStream()) {
            assertThat(holder.inputReader(UTF_8).readLine()).isEqualTo("held");
            assertThatThrownBy(() -> DataLock.awaitFree(data, Duration.ZERO))
                    .hasMessageContaining("Another node is using " + data);
        }

        DataLock.awaitFree(data, Duration.ofMinutes(1));
        try (var lock = DataLock.take(data, Duration.ZERO)) {
            assertThat(lock.isOpen()).isTrue();
        }
    }
}
