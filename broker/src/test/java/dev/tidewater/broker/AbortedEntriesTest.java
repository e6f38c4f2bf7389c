package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.common.TransactionVersion;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbortedEntriesTest {
    @Test
    void aFileThatGoesBadBetweenItsCheckAndKafkasStartIsNotBelieved(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString(), "ZEROED", "CUT");
    }

    @Test
    @KnownBug(id = "logs-2", failsWith = "the aborted transactions")
    void oneThatVanishesThenIsMissed(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString(), "GONE");
    }

    private enum Harm {
        ZEROED,
        CUT,
        GONE
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Starts.check(
                    Path.of(args[0], "events-0"),
                    Arrays.stream(args).skip(1).map(Harm::valueOf).toList());
        }
    }

    private static final class Starts {
        static void check(Path folder, List<Harm> harms) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                log.appendAsLeader(
                        MemoryRecords.withTransactionalRecords(
                                Compression.NONE, 7L, (short) 0, 0, new SimpleRecord(new byte[1])),
                        0);
                log.appendAsLeader(
                        MemoryRecords.withEndTransactionMarker(
                                7L, (short) 0, new EndTransactionMarker(ControlRecordType.ABORT, 0)),
                        0,
                        AppendOrigin.COORDINATOR,
                        RequestLocal.noCaching(),
                        VerificationGuard.SENTINEL,
                        TransactionVersion.TV_1.featureLevel());
                log.prepareActiveSegmentForClose();
            }
            Files.createFile(BareLog.cleanStop(folder));
            Path file = folder.resolve("%020d.txnindex".formatted(0));
            for (Harm harm : harms) {
                Indexes.dropWrong(new LogFiles(folder));
                assertThat(BareLog.cleanStop(folder))
                        .as("the sign that nothing will be rebuilt")
                        .exists();
                switch (harm) {
                    case ZEROED -> Files.write(file, new byte[(int) Files.size(file)]);
                    case CUT -> Files.write(file, new byte[0]);
                    case GONE -> Files.delete(file);
                }
                try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                    log.updateHighWatermark(2);
                    assertThat(log.read(0, 1_000, FetchIsolation.TXN_COMMITTED, true)
                                    .abortedTransactions
                                    .orElseThrow())
                            .as("the aborted transactions")
                            .map(aborted -> aborted.producerId())
                            .containsExactly(7L);
                    log.prepareActiveSegmentForClose();
                }
            }
        }
    }
}
