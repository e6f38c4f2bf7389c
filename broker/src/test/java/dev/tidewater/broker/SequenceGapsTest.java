package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.testing.KnownBug;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequenceGapsTest {
    @Test
    @KnownBug(id = "vault-2", failsWith = "NotLeaderOrFollowerException: OUT_OF_ORDER_SEQUENCE_NUMBER")
    void aProducerIsToldOfAGapThatABatchRefusedForGoodHasLeft(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString());
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Appends.check(Path.of(args[0], "events-0"));
        }
    }

    private static final class Appends {
        static void check(Path folder) throws Exception {
            try (UnifiedLog log = BareLog.open(folder, Map.of("max.message.bytes", "1000"))) {
                log.appendAsLeader(batch(0, 1), 0);
                assertThatThrownBy(() -> log.appendAsLeader(batch(1, 5000), 0))
                        .isInstanceOf(RecordTooLargeException.class);
                assertThat(catchThrowable(() -> log.appendAsLeader(batch(2, 1), 0)))
                        .isInstanceOf(OutOfOrderSequenceException.class);
            }
        }

        private static MemoryRecords batch(int sequence, int bytes) {
            return MemoryRecords.withTransactionalRecords(
                    Compression.NONE, 1L, (short) 0, sequence, new SimpleRecord(new byte[bytes]));
        }
    }
}
