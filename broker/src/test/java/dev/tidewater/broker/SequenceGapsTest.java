package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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

                checkIdempotent(log, folder.resolveSibling(""));
            }
        }

        /// Such a producer would renumber the batch. Two of three controllers answer, and one of them has 20 records.
        private static void checkIdempotent(UnifiedLog log, Path dir) throws IOException {
            List<Report> reports = new ArrayList<>(List.of(endingAt(10)));
            AtomicLong applied = new AtomicLong(19);
            Freshness freshness = new Freshness(3, () -> reports, applied::get, System::nanoTime);
            Leadership.consult(new Disk(List.of(dir), dir), freshness);
            for (int sequence = 0; sequence < 8; sequence++) {
                append(log, idempotent(sequence));
            }
            assertIsNeverTold(log, 9, freshness); // It may be cut off with a minority.
            reports.add(endingAt(20));
            assertIsNeverTold(log, 9, freshness); // The last record may depose it.

            applied.set(20);
            freshness.look();
            assertIsToComeAgain(log, idempotent(10));
            assertThatThrownBy(() -> append(log, idempotent(9))).isInstanceOf(OutOfOrderSequenceException.class);

            append(log, idempotent(8));
            for (int attempt = 0; attempt < 3; attempt++) {
                assertIsToComeAgain(log, idempotent(11)); // The proof is older than this gap.
            }
            assertIsNeverTold(log, 1, freshness); // The log has it, though not among its last five.
        }

        private static Report endingAt(long offset) {
            return new Report("ours", true, null, new LogEnd(offset, 1, 1, 0), 0, 1, Set.of());
        }

        private static void assertIsNeverTold(UnifiedLog log, int sequence, Freshness freshness) {
            for (int attempt = 0; attempt < 4; attempt++) {
                assertIsToComeAgain(log, idempotent(sequence));
                freshness.look();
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
