package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManualsDeploymentTest {
    @Test
    @KnownBug(id = "K2-36", failsWith = "the addresses to which the token is sent")
    void theTokenDoesNotTravelInTheClear() throws IOException {
        List<String> addresses = Files.readAllLines(Path.of("..", "docs", "deploying.md")).stream()
                .filter(line -> line.startsWith("api = "))
                .toList();
        assertThat(addresses).isNotEmpty();

        assertThat(addresses)
                .as("the addresses to which the token is sent")
                .noneMatch(line -> line.contains("http://"));
    }
}
