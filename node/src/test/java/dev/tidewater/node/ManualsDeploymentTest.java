package dev.tidewater.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ManualsDeploymentTest {
    @Test
    void theTokenDoesNotTravelInTheClear() throws IOException {
        Path page = Path.of("..", "docs", "deploying.md");
        List<String> lines = Files.readAllLines(page).stream()
                .dropWhile(line -> !line.equals("```ini"))
                .skip(1)
                .takeWhile(line -> !line.equals("```"))
                .toList();
        Config config = new ConfigFile(page, lines).config(ConfigFile.ALL);

        assertThat(config.get(Setting.API))
                .as("the addresses to which the token is sent")
                .isNotEmpty()
                .allMatch(address -> "https".equals(address.getScheme()));
        assertThat(Tls.isOn(config)).isTrue();
        assertThat(config.get(Setting.TRUSTED_NETWORK)).isFalse();
    }
}
