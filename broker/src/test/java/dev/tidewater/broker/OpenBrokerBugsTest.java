package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class OpenBrokerBugsTest {
    @TempDir
    Path dir;

    @Test
    @KnownBug(id = "late-1", failsWith = "the offsets that are served")
    void aBatchThatHasJustGoneBadIsNotServed() throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString());
    }

    @Test
    @KnownBug(id = "J-17", failsWith = "the id after the disk was put back")
    void aKafkaThatIsPutBackHandsOutNoProducerIdAgain(@TempDir Path backup) throws Exception {
        try (LocalBrokers brokers = LocalBrokers.start(dir, 1)) {
            Path data = brokers.broker(0).dir().resolve("data");
            Path copy = backup.resolve("data");
            brokers.kill(0);
            try (Stream<Path> files = Files.walk(data)) {
                for (Path file : files.toList()) {
                    Files.copy(file, copy.resolve(data.relativize(file)));
                }
            }
            long inUse = idAfterStart(brokers, "first");
            brokers.kill(0);
            Utils.delete(data.toFile());
            Files.move(copy, data);

            assertThat(idAfterStart(brokers, "second"))
                    .as("the id after the disk was put back")
                    .isNotEqualTo(inUse);
        }
    }

    private static long idAfterStart(LocalBrokers brokers, String producer) throws Exception {
        brokers.startStopped();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", brokers.bootstrap()))) {
            return admin.fenceProducers(List.of(producer)).producerId(producer).get();
        }
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Reads.check(Path.of(args[0], "events-0"));
        }
    }

    private static final class Reads {
        static void check(Path folder) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                log.appendAsLeader(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])), 0);
                try (var file = new RandomAccessFile(log.activeSegment().log().file(), "rw")) {
                    file.writeLong(64);
                }
                List<Long> served = new ArrayList<>();
                log.read(0, 1_000, FetchIsolation.LOG_END, true)
                        .records
                        .batches()
                        .forEach(batch -> served.add(batch.baseOffset()));
                assertThat(served).as("the offsets that are served").doesNotContain(64L);
            }
        }
    }
}
