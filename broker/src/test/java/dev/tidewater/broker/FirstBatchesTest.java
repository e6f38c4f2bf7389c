package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstBatchesTest {
    /// Version 12 of the request has the topic's name, and version 13 its id.
    @ParameterizedTest
    @ValueSource(strings = {"12", "13"})
    void noBatchOfAnUnknownProducerPassesOneThatWasRefused(String version, @TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString(), version);
    }

    @Test
    void norOneThatAnotherBrokerHasRefused(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(PatchedSuccessor.class, dir.toString(), "1");
    }

    @Test
    @KnownBug(id = "lanes-1", failsWith = "a second batch whose first went to another broker")
    void evenIfTheSecondComesAgainBeforeTheFirst(@TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(PatchedSuccessor.class, dir.toString(), "2");
    }

    static final class PatchedSuccessor {
        private PatchedSuccessor() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Appends.checkSuccessor(Path.of(args[0], "events-0"), Integer.parseInt(args[1]));
        }
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Appends.check(Path.of(args[0], "events-0"), Short.parseShort(args[1]));
        }
    }

    private record Appends(UnifiedLog log, short version) {
        static void check(Path folder, short version) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                log.assignTopicId(Uuid.randomUuid());
                Appends appends = new Appends(log, version);
                appends.race(1, 0, 1);
                appends.race(2, 0, 1); // The log is no longer empty.
                appends.race(3, Integer.MAX_VALUE, 0); // The log has forgotten this producer, and the next.
                assertThatThrownBy(() -> appends.append(4, 70)).isInstanceOf(NotLeaderOrFollowerException.class);
                appends.append(4, 70);
                appends.renumberBehindARefusal(5);
            }
            List<String> logged = new ArrayList<>();
            new LogFiles(folder)
                    .read(
                            0,
                            one -> logged.add(one.firstBatch().producerId() + ":"
                                    + one.firstBatch().baseSequence()));
            assertThat(logged).containsExactly("1:0", "1:1", "2:0", "2:1", "3:2147483647", "3:0", "4:70", "5:0", "5:1");
        }

        /// This broker has no note of the second producer's first batch.
        static void checkSuccessor(Path folder, int tries) throws IOException {
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                log.assignTopicId(Uuid.randomUuid());
                Appends appends = new Appends(log, (short) 13);
                appends.append(1, 0);

                for (int time = 0; time < tries; time++) {
                    assertThat(catchThrowable(() -> appends.append(2, 1)))
                            .as("the refusal of a second batch whose first went to another broker")
                            .isInstanceOf(NotLeaderOrFollowerException.class);
                }
                appends.append(2, 0);
                appends.append(2, 1);
                assertThat(log.logEndOffset()).isEqualTo(3);
            }
        }

        /// The first batch arrives while the broker is not ready, and so does not reach the log.
        private void race(long producer, int first, int second) throws IOException {
            var _ = arrive(producer, first);
            refuseTwice(producer, (short) 0, second);
            append(producer, first);
            append(producer, second);
            append(producer, first); // A repeat.
        }

        /// Java's producer does so once it hears that its first batch is refused for good. It may send a new
        /// batch before it sends the renumbered ones again.
        private void renumberBehindARefusal(long producer) throws IOException {
            var _ = arrive(producer, 0);
            refuseTwice(producer, (short) 0, 1);
            refuseTwice(producer, (short) 1, 1);
            log.appendAsLeader(arrive(producer, (short) 1, 0), 0);
            log.appendAsLeader(arrive(producer, (short) 1, 1), 0);
        }

        private void refuseTwice(long producer, short epoch, int sequence) {
            for (int time = 0; time < 2; time++) {
                assertThatThrownBy(() -> log.appendAsLeader(arrive(producer, epoch, sequence), 0))
                        .isInstanceOf(NotLeaderOrFollowerException.class);
            }
        }

        private void append(long producer, int sequence) throws IOException {
            log.appendAsLeader(arrive(producer, sequence), 0);
        }

        private MemoryRecords arrive(long producer, int sequence) {
            return arrive(producer, (short) 0, sequence);
        }

        private MemoryRecords arrive(long producer, short epoch, int sequence) {
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producer, epoch, sequence, new SimpleRecord(new byte[1]));
            return BareLog.arrive(log, batch, version);
        }
    }
}
