package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogStartOffsetIncrementReason;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AppendSyncTest {
    /// It takes a JVM in which Kafka's log has not been loaded.
    @Test
    void everyAppendIsSyncedButOnlyASegmentsFirstMovesTheRecoveryPoint(@TempDir Path dir) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Process child = new ProcessBuilder(
                        java, "-cp", System.getProperty("java.class.path"), Appends.class.getName(), dir.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(child.getInputStream().readAllBytes(), UTF_8);
        assertThat(output.lines().filter(line -> line.startsWith("synced")))
                .as(output)
                .containsExactly(
                        "synced [0.log, events-0], recovers from 1",
                        "synced [0.log], recovers from 1",
                        "synced [0.log], recovers from 1",
                        "synced [0.log, 3.log, events-0], recovers from 4",
                        "synced [3.log], recovers from 4");
        assertThat(output).contains("epochs after a trim [0, 1, 0 3]");
    }

    static final class Appends {
        private Appends() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Path dir = Path.of(args[0]);
            UnifiedLog log = BareLog.open(dir.resolve("events-0"), Map.of("flush.messages", "1"));
            for (int offset = 0; offset < 5; offset++) {
                if (offset == 3) {
                    log.roll();
                }
                System.out.println("synced " + append(log, dir) + ", recovers from " + log.recoveryPoint());
            }
            log.updateHighWatermark(5);
            log.maybeIncrementLogStartOffset(3, LogStartOffsetIncrementReason.ClientRecordDeletion);
            System.out.println(
                    "epochs after a trim " + Files.readAllLines(dir.resolve("events-0/leader-epoch-checkpoint")));
            System.exit(0);
        }

        /// Returns the segments and folders that were synced, without their leading zeros.
        private static List<String> append(UnifiedLog log, Path dir) throws IOException {
            try (Recording recording = new Recording()) {
                recording.enable("jdk.FileForce").withoutThreshold();
                recording.start();
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
                recording.dump(dir.resolve("syncs.jfr"));
            }
            return RecordingFile.readAllEvents(dir.resolve("syncs.jfr")).stream()
                    .map(sync -> String.valueOf(Path.of(sync.getString("path")).getFileName()))
                    .filter(name -> name.endsWith(".log") || name.equals("events-0"))
                    .map(name -> name.replaceFirst("^0{19}", ""))
                    .distinct()
                    .sorted()
                    .toList();
        }
    }
}
