package dev.tidewater.node.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptJarTest {
    @Test
    void theJarAndItsNameAreSynced(@TempDir Path cluster, @TempDir Path outside) throws IOException {
        Path events = outside.resolve("events.jfr");
        try (Recording syncs = new Recording()) {
            syncs.enable("jdk.FileForce").withoutThreshold();
            syncs.start();
            new Directory(cluster).keepJar(Files.writeString(outside.resolve("built.jar"), "code"));
            syncs.dump(events);
        }

        assertThat(cluster.resolve("job.jar")).hasContent("code");
        assertThat(RecordingFile.readAllEvents(events))
                .map(sync -> Path.of(sync.getString("path")))
                .anyMatch(file -> cluster.equals(file.getParent()))
                .contains(cluster);
    }
}
