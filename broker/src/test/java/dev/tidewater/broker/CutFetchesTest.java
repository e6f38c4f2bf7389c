package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CutFetchesTest {
    @Test
    void noFollowerLogsABatchAgainUnderARaisedOffset(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString());
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Copying.check(Path.of(args[0], "next-is-large"), 1);
            Copying.check(Path.of(args[0], "both-are-large"), Copying.LARGE);
        }
    }

    private static final class Copying {
        static final int LARGE = 2_000;
        private static final int FETCH_BYTES = LARGE / 2;

        static void check(Path dir, int firstBytes) throws IOException {
            try (UnifiedLog leader = BareLog.open(dir.resolve("leader/events-0"), Map.of());
                    UnifiedLog follower = BareLog.open(dir.resolve("follower/events-0"), Map.of());
                    var file = new RandomAccessFile(leader.activeSegment().log().file(), "rw")) {
                for (int bytes : new int[] {firstBytes, LARGE}) {
                    leader.appendAsLeader(
                            MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[bytes])), 0);
                }
                fetch(leader, follower);
                assertThat(follower.logEndOffset())
                        .as("after a sound fetch that is cut")
                        .isEqualTo(1);

                file.writeLong(1);

                assertThatThrownBy(() -> fetch(leader, follower)).isInstanceOf(CorruptRecordException.class);
                assertThat(follower.logEndOffset()).isEqualTo(1);
            }
        }

        private static void fetch(UnifiedLog leader, UnifiedLog follower) throws IOException {
            var sent = (FileRecords)
                    leader.read(follower.logEndOffset(), FETCH_BYTES, FetchIsolation.LOG_END, true).records;
            ByteBuffer bytes = ByteBuffer.allocate(sent.sizeInBytes());
            sent.readInto(bytes, 0);
            follower.appendAsFollower(MemoryRecords.readableRecords(bytes), 0);
        }
    }
}
