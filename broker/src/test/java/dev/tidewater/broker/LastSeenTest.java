package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.broker.KafkaCalls.Quorum;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LastSeenTest {
    @Test
    void whatAControllerHadCommittedOutlastsAnElectionAndARestart(@TempDir Path dir) throws IOException {
        Disk disk = new Disk(List.of(dir), dir);
        LastSeen seen = new LastSeen(disk);
        seen.observe(new Quorum(0, 1, 10, Map.of(0, 10L, 1, 10L, 2, 10L)), Map.of());
        seen.observe(new Quorum(0, 1, 20, Map.of(0, 25L, 1, 20L, 2, 20L)), Map.of());
        assertThat(dir.resolve(LastSeen.FILE)).doesNotExist();

        seen.observe(new Quorum(1, 2, 30, Map.of(0, -1L, 1, 30L, 2, 30L)), Map.of());

        assertThat(new LastSeen(disk).reached().offsets()).isEqualTo(Map.of(0, 19L, 1, 29L, 2, 29L));
    }
}
