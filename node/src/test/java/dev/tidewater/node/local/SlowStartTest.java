package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.node.Role;
import dev.tidewater.node.config.ConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Shells stand in for the nodes, and take as long to join as a worker does on a very busy machine.
@Tag("slow")
class SlowStartTest {
    @Test
    void aWorkerThatIsOnlySlowHasJoinedWhenItsStartReturns(@TempDir Path dir) throws IOException {
        Path shell = Files.copy(Path.of("/bin/sh"), dir.resolve("java"));
        List<String> node =
                List.of(shell.toString(), "-c", "sleep 25; touch ready; while [ -e ready ]; do sleep 1; done");
        Directory directory = new Directory(dir.resolve("cluster"));
        ConfigFile file = LocalConfig.fresh(directory, Blueprint.DEFAULT.withPorts(Ports.free()));
        directory.locked(file::write);
        LocalCluster local = LocalCluster.attached(directory.root(), _ -> node, _ -> {});
        try {
            LocalConfig.nodes(file, Role.BROKER).forEach(local::startInBackground);
            local.startInBackground("coordinator-0");

            local.start("worker-0");

            assertThat(local.hasJoined("worker-0")).isTrue();
        } finally {
            local.destroy();
        }
    }
}
