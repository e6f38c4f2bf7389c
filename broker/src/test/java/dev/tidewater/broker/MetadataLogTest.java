package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.metadata.util.BatchFileWriter;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataLogTest {
    @Test
    void aSnapshotThatIsCutAnywhereIsDamaged(@TempDir Path dir) throws IOException {
        Path snapshot = dir.resolve("00000000000000000010-0000000001.checkpoint");
        try (BatchFileWriter out = BatchFileWriter.open(snapshot)) {
            out.append(List.of(new ApiMessageAndVersion(new TopicRecord().setName("events"), (short) 0)));
        }
        MetadataLog log = new MetadataLog(new LogFiles(dir));
        log.check();
        byte[] whole = Files.readAllBytes(snapshot);
        for (int length = 0; length < whole.length; length++) {
            Files.write(snapshot, Arrays.copyOf(whole, length));
            assertThatThrownBy(log::check, "a snapshot cut to %d bytes", length).hasMessageContaining("is damaged");
        }
    }
}
