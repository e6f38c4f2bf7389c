package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TriageTest {
    private static final Partition PARTITION =
            new Partition("events", Uuid.randomUuid().toString(), 0, List.of(0, 1, 2));
    private static final String SEGMENT = "0".repeat(20) + ".log";

    @TempDir
    Path dir;

    private Disk disk;

    @BeforeEach
    void fill() throws IOException {
        disk = new Disk(List.of(dir), dir);
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=0\nversion=1\n");
        Files.createDirectory(dir.resolve("__cluster_metadata-0"));
        Files.writeString(Files.createDirectory(dir.resolve("events-0")).resolve(SEGMENT), "records");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "events-0/partition.metadata",
                "events-0/leader-epoch-checkpoint",
                "__cluster_metadata-0/quorum-state",
                "meta.properties"
            })
    void aDamagedDiskStillAnswersAndSaysSoAndKeepsItsRecords(String file) throws IOException {
        Files.write(dir.resolve(file), new byte[40]);
        for (int start = 0; start < 2; start++) {
            Triage.run(disk, 0);
            assertThat(disk.ends(List.of(PARTITION))).hasSize(1);
            assertThat(disk.metadata().election()).isZero();
            assertThat(disk.lack()).contains("damaged", file.split("/", -1)[0]);
        }
        try (Stream<Path> all = Files.walk(dir)) {
            assertThat(all.filter(each -> each.endsWith(SEGMENT)))
                    .singleElement()
                    .satisfies(each -> assertThat(each).hasContent("records"));
        }
    }

    @Test
    void kafkasNotesOfOffsetsAreNoLoss() throws IOException {
        Files.write(dir.resolve("recovery-point-offset-checkpoint"), new byte[40]);
        Triage.run(disk, 0);
        assertThat(disk.ends(List.of(PARTITION))).hasSize(1);
        assertThat(disk.lack()).isNull();
    }

    @Test
    void anUnmountedSecondFolderIsALack() throws IOException {
        assertThat(new Disk(List.of(dir, dir.resolve("second")), dir).lack()).contains("has nothing in", "second");
    }
}
