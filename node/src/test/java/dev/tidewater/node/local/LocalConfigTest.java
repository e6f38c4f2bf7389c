package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.node.config.ConfigFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalConfigTest {
    @Test
    void aSectionThatNamesNoNodeIsRefused(@TempDir Path dir) {
        ConfigFile file = LocalConfig.fresh(new Directory(dir), Blueprint.DEFAULT);
        assertThat(LocalConfig.resumed(file, Blueprint.DEFAULT).nodes()).isEqualTo(file.nodes());

        assertThatThrownBy(() -> LocalConfig.resumed(file.with("wroker-1", "threads", "2"), Blueprint.DEFAULT))
                .hasMessageContaining("[wroker-1], which names no node");
    }
}
