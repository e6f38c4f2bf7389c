package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// It only works out command lines, and nothing listens.
class BrokerLaunchTest {
    @TempDir
    Path dir;

    private List<String> command(String host, Map<String, String> overrides) throws IOException {
        Path file = Files.writeString(
                dir.resolve("job.conf"),
                "kafka = " + host + ":9092\nbroker-quorum = " + host + ":9093\nbroker-id = 0\n");
        return new Launch(Role.BROKER, "broker-0", file, overrides).command(List.of());
    }

    @Test
    void anUnsecuredBrokerListensBeyondLoopbackOnlyInATrustedNetwork() throws IOException {
        assertThat(command("127.0.0.1", Map.of())).isNotEmpty();
        assertThatThrownBy(() -> command("192.0.2.1", Map.of()))
                .hasMessageContainingAll("192.0.2.1", "trusted-network");
        assertThatThrownBy(() -> command("127.0.0.1", Map.of("broker.listeners", "BROKER://:9092,CONTROLLER://:9093")))
                .hasMessageContaining("trusted-network");
        assertThat(command("192.0.2.1", Map.of("trusted-network", "true"))).isNotEmpty();
    }
}
