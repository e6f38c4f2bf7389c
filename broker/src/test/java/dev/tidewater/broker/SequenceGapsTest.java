package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SequenceGapsTest {
    @Test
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
                append(log, inTransaction(0, 1));
                assertThatThrownBy(() -> append(log, inTransaction(1, 5000)))
                        .isInstanceOf(RecordTooLargeException.class);
                for (int attempt = 0; attempt < 3; attempt++) {
                    assertIsToComeAgain(log, inTransaction(2, 1)); // For all the broker knows, the gap may be filled.
                }
                log.appendAsLeader(
                        MemoryRecords.withEndTransactionMarker(
                                1L, (short) 0, new EndTransactionMarker(ControlRecordType.ABORT, 0)),
                        0,
                        AppendOrigin.COORDINATOR,
                        RequestLocal.noCaching(),
                        VerificationGuard.SENTINEL,
                        TransactionVersion.TV_1.featureLevel());

                assertIsToComeAgain(log, inTransaction(3, 1));
                assertThatThrownBy(() -> append(log, inTransaction(3, 1)))
                        .isInstanceOf(OutOfOrderSequenceException.class);

                append(log, idempotent(0));
                for (int attempt = 0; attempt < 3; attempt++) {
                    assertIsToComeAgain(log, idempotent(3)); // That producer would renumber it.
                }
            }
        }

        private static void assertIsToComeAgain(UnifiedLog log, MemoryRecords batch) {
            assertThatThrownBy(() -> append(log, batch)).hasCauseInstanceOf(NotLeaderOrFollowerException.class);
        }

        private static void append(UnifiedLog log, MemoryRecords batch) throws IOException {
            log.appendAsLeader(BareLog.arrive(log, batch, (short) 9), 0);
        }

        private static MemoryRecords idempotent(int sequence) {
            return MemoryRecords.withIdempotentRecords(
                    Compression.NONE, 2L, (short) 0, sequence, new SimpleRecord(new byte[1]));
        }

        private static MemoryRecords inTransaction(int sequence, int bytes) {
            return MemoryRecords.withTransactionalRecords(
                    Compression.NONE, 1L, (short) 0, sequence, new SimpleRecord(new byte[bytes]));
        }
    }
}
