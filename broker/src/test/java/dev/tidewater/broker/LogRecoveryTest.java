package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogRecoveryTest {
    @Test
    void aStartOnAFullDiskFailsAndKeepsEveryRecord(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString());
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Starts.check(Path.of(args[0], "events-0"));
        }
    }

    private static final class Starts {
        private static final int RECORDS = 3;

        static void check(Path folder) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                for (int sequence = 0; sequence < RECORDS; sequence++) {
                    log.appendAsLeader(
                            MemoryRecords.withIdempotentRecords(
                                    Compression.NONE, 1L, (short) 0, sequence, new SimpleRecord(new byte[1])),
                            0);
                }
            }
            // A crash leaves no snapshot at the log's end, so the next start writes one.
            Path snapshot =
                    LogFileUtils.producerSnapshotFile(folder.toFile(), RECORDS).toPath();
            Files.delete(snapshot);
            Files.createSymbolicLink(snapshot, Path.of("/dev/full"));

            Throwable failure =
                    catchThrowable(() -> BareLog.open(folder, Map.of()).close());

            Files.delete(snapshot);
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                assertThat(log.logEndOffset())
                        .as("the log's end once there is room")
                        .isEqualTo(RECORDS);
            }
            assertThat(failure).isInstanceOf(IOException.class);
        }
    }
}
