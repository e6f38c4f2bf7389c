package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FollowerPlacesTest {
    @Test
    void aBadBatchMakesNoFollowerSeemFurtherThanItIs(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString());
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Reads.check(Path.of(args[0], "events-0"));
        }
    }

    private static final class Reads {
        /// A leader acknowledges all records before the place that a follower's fetch is answered with.
        static void check(Path folder) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                for (int batch = 0; batch < 2; batch++) {
                    log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
                }
                try (var file = new RandomAccessFile(log.activeSegment().log().file(), "rw")) {
                    file.writeLong(64);
                }
                assertThat(log.read(1, 1_000, FetchIsolation.LOG_END, true).fetchOffsetMetadata.messageOffset)
                        .as("how far the leader takes the follower to be")
                        .isLessThanOrEqualTo(1);
            }
        }
    }
}
