package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.node.Role;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.worker.WorkerNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
    @TempDir
    Path dir;

    @Test
    void downLeavesAloneAProcessThatHasANodesOldPid() throws IOException {
        Process stranger = new ProcessBuilder("sleep", "600").start();
        try {
            new Directory(dir)
                    .write(new Directory.Listing(
                            1, "", "", List.of(new Directory.Node("worker-0", "worker", stranger.pid(), "", ""))));

            LocalCluster.at(dir, _ -> {}).down();

            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroyForcibly();
        }
    }

    @Test
    void downFailsIfAWorkerCouldNotRecordWhereItsOutputEnds() throws IOException {
        Directory directory = new Directory(dir);
        directory.write(new Directory.Listing(
                1, "", "", List.of(new Directory.Node("worker-0", "worker", Integer.MAX_VALUE, "", ""))));
        Files.createFile(Files.createDirectories(directory.data("worker-0")).resolve(WorkerNode.UNRECORDED_FILE));
        List<String> said = new ArrayList<>();

        Throwable failure = catchThrowable(() -> LocalCluster.at(dir, said::add).down());

        assertThat(said + " " + failure).contains("worker-0 could not record");
        assertThat(failure).as("the failure of down").isNotNull();
    }

    @Test
    void downFailsIfAWorkerDiesBeforeItHasRecordedWhereItsOutputEnds() throws IOException {
        Process worker = standInForWorker();
        try {
            Files.createFile(new Directory(dir).data("worker-0").resolve(WorkerNode.SENDING_FILE));
            List<String> said = new ArrayList<>();
            LocalCluster local = LocalCluster.at(dir, said::add);

            assertThatThrownBy(local::down).hasMessageContaining("not cleanly");
            assertThat(said).containsExactly("Stopping 1 worker", "worker-0 could not record where its output ends.");
            assertThatThrownBy(local::down).hasMessageContaining("not cleanly");
        } finally {
            worker.destroyForcibly();
        }
    }

    @Test
    void downAcceptsAWorkerOfAReleaseThatLeavesNoFile() throws IOException {
        Process worker = standInForWorker();
        try {
            List<String> said = new ArrayList<>();

            LocalCluster.at(dir, said::add).down();
            LocalCluster.at(dir, said::add).down();

            assertThat(said).containsExactly("Stopping 1 worker");
        } finally {
            worker.destroyForcibly();
        }
    }

    @Test
    void downOnlyNamesADeadWorkerOfAClusterThatIsDownAlready() throws IOException {
        Directory directory = new Directory(dir);
        directory.write(new Directory.Listing(
                1, "", "", List.of(new Directory.Node("worker-0", "worker", Integer.MAX_VALUE, "", ""))));
        Files.createFile(Files.createDirectories(directory.data("worker-0")).resolve(WorkerNode.SENDING_FILE));
        List<String> said = new ArrayList<>();

        LocalCluster.at(dir, said::add).down();

        assertThat(said).singleElement().asString().contains("worker-0 had died");
    }

    /// A process that counts as `worker-0`, and that SIGTERM ends at once.
    private Process standInForWorker() throws IOException {
        Directory directory = new Directory(dir);
        Path data = Files.createDirectories(directory.data("worker-0"));
        Process process = new ProcessBuilder("/bin/sh", "-c", "read line", "-Dtidewater.node=" + data, "more").start();
        directory.write(new Directory.Listing(
                1, "", "", List.of(new Directory.Node("worker-0", "worker", process.pid(), "", ""))));
        return process;
    }

    @Test
    void aListingOfAnotherFormatIsRefused() {
        Directory directory = new Directory(dir);
        directory.write(new Directory.Listing(2, "", "", List.of()));

        assertThatThrownBy(directory::nodes).hasMessageContaining("format 2");
    }

    @Test
    void aFailedFirstStartLeavesNoProcessAndNoCluster() throws IOException {
        Ports ports = Ports.free();
        LocalCluster local = LocalCluster.attached(dir, _ -> {});
        try (ServerSocket taken = new ServerSocket(ports.broker(1), 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> local.up(Blueprint.DEFAULT.withPorts(ports)))
                    .hasMessageContaining("broker-1 needs port " + taken.getLocalPort());
        }

        assertThat(ProcessHandle.allProcesses())
                .noneMatch(process -> process.info()
                        .commandLine()
                        .orElse("")
                        .contains(local.dir().toString()));
        assertThat(new Directory(dir).holdsCluster()).isFalse();
        assertThat(dir.resolve("broker-0")).doesNotExist();
    }

    @Test
    void aMisspeltParameterIsRefusedBeforeAnythingStarts() {
        assertThatThrownBy(() -> LocalCluster.attached(dir, _ -> {}).up(Blueprint.DEFAULT.withParam("windwo", "1s")))
                .hasMessageContaining("windwo");
        assertThat(new Directory(dir).holdsCluster()).isFalse();
    }

    @Test
    void resumingTakesWhatMayChangeAndRefusesTheRest() {
        Blueprint first = Blueprint.DEFAULT.withWorkers(2).withParam("window", "10s");
        ConfigFile file = LocalConfig.fresh(new Directory(dir), first);

        ConfigFile grown = LocalConfig.resumed(file, first.withWorkers(3).with(Setting.WORKER_MEMORY, "300m"));

        assertThat(LocalConfig.nodes(grown, Role.WORKER)).containsExactly("worker-0", "worker-1", "worker-2");
        assertThat(grown.config("worker-0").get(Setting.WORKER_MEMORY)).isEqualTo(300L << 20);
        assertThat(LocalConfig.nodes(LocalConfig.resumed(grown, first), Role.WORKER))
                .hasSize(3);
        assertThatThrownBy(() -> LocalConfig.resumed(file, first.withParam("window", "5s")))
                .hasMessageContaining("`tidewater upgrade` changes it");
        for (Blueprint other : List.of(
                first.withPorts(new Ports(9000)),
                first.with(Setting.KAFKA, "127.0.0.1:1"),
                first.with(Setting.STORE, "/other"))) {
            assertThatThrownBy(() -> LocalConfig.resumed(file, other)).hasMessageContaining("cannot change");
        }
    }
}
