package dev.tidewater.broker;

import static org.apache.kafka.common.protocol.Errors.NOT_LEADER_OR_FOLLOWER;
import static org.apache.kafka.common.protocol.Errors.UNKNOWN_PRODUCER_ID;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.RecordValidationException;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FirstBatchesTest {
    /// Version 12 of the request has the topic's name, and version 13 its id.
    @ParameterizedTest
    @ValueSource(strings = {"12", "13"})
    void anUnknownProducerBeginsAtSequenceZero(String version, @TempDir Path dir) throws Exception {
        PatchedJvm.assertPasses(Patched.class, dir.toString(), version);
    }

    static final class Patched {
        private Patched() {}

        public static void main(String[] args) throws Exception {
            BrokerMain.patchKafka();
            Leader.check(Path.of(args[0]), Short.parseShort(args[1]));
        }
    }

    private record Answer(Errors error, boolean tellsStart) {
        static final Answer TAKEN = new Answer(Errors.NONE, true);
        /// Every client sends the batch again as it is.
        static final Answer AGAIN = new Answer(NOT_LEADER_OR_FOLLOWER, false);
        /// So does Java's producer, while librdkafka renumbers a batch that it has sent only once.
        static final Answer UNKNOWN_SO_FAR = new Answer(UNKNOWN_PRODUCER_ID, false);
        static final Answer UNKNOWN = new Answer(UNKNOWN_PRODUCER_ID, true);
    }

    private static final class Leader {
        private final UnifiedLog log;
        private final short version;
        private final List<Report> controllers = new ArrayList<>();
        private final Freshness freshness;
        private long applied;
        private long skippedNs;

        private Leader(UnifiedLog log, short version, Path dir) {
            this.log = log;
            this.version = version;
            freshness = new Freshness(1, () -> controllers, () -> applied, () -> System.nanoTime() + skippedNs);
            Leadership.consult(new Disk(List.of(dir), dir), freshness);
        }

        static void check(Path dir, short version) throws IOException {
            Path folder = dir.resolve("events-0");
            try (UnifiedLog log = BareLog.open(folder, Map.of())) {
                Uuid topicId = Uuid.randomUuid();
                log.assignTopicId(topicId);
                Files.writeString(folder.resolve("partition.metadata"), "version: 0\ntopic_id: " + topicId);
                Leader leader = new Leader(log, version, dir);
                log.assignEpochStartOffset(0, 0);
                leader.hearFromControllers();
                leader.refuseTheFirstItself(1);
                leader.refuseTheFirstItself(2); // The log is no longer empty.
                leader.meetAWrap(3);
                leader.renumberBehindARefusal(4);
                leader.tellAForgottenProducer(5);
                leader.wakeFromAPause(6);
                leader.takeOver(7);
            }
            List<String> logged = new ArrayList<>();
            new LogFiles(folder)
                    .read(
                            0,
                            one -> logged.add(one.firstBatch().producerId() + ":"
                                    + one.firstBatch().baseSequence()));
            assertThat(logged).containsExactly("1:0", "1:1", "2:0", "2:1", "4:0", "4:1", "5:0", "7:0", "7:1");
        }

        /// The first batch arrives while the broker is not ready, and so does not reach the log.
        private void refuseTheFirstItself(long producer) throws IOException {
            var _ = arrive(producer, 0, 0);
            expectAlways(Answer.AGAIN, producer, 0, 1);
            expect(Answer.TAKEN, producer, 0, 0);
            expect(Answer.TAKEN, producer, 0, 1);
            expect(Answer.TAKEN, producer, 0, 0); // A repeat.
        }

        /// A forgotten producer's 0 is not always its beginning.
        private void meetAWrap(long producer) throws IOException {
            var _ = arrive(producer, 0, Integer.MAX_VALUE);
            expectAlways(Answer.AGAIN, producer, 0, 0);
        }

        /// Java's producer does so once it hears that its first batch is refused for good. It may send a new
        /// batch before it sends the renumbered ones again.
        private void renumberBehindARefusal(long producer) throws IOException {
            var _ = arrive(producer, 0, 0);
            expectAlways(Answer.AGAIN, producer, 0, 1);
            expectAlways(Answer.AGAIN, producer, 1, 1);
            expect(Answer.TAKEN, producer, 1, 0);
            expect(Answer.TAKEN, producer, 1, 1);
        }

        /// A successor may have the batch until the controllers say that there is none.
        private void tellAForgottenProducer(long producer) throws IOException {
            expectAlways(Answer.UNKNOWN_SO_FAR, producer, 0, 70);
            controllers.add(new Report("ours", true, null, new LogEnd(applied, 1, 1, 0), 0, 1, Set.of()));
            expect(Answer.UNKNOWN, producer, 0, 70);
            expect(Answer.AGAIN, producer, 0, 71);
            expect(Answer.TAKEN, producer, 1, 0);
        }

        private void wakeFromAPause(long producer) throws IOException {
            skippedNs += Duration.ofSeconds(3).toNanos();
            applied++; // This was under way.
            freshness.look();
            assertThat(answer(producer, 0, 1)).isEqualTo(Answer.AGAIN);
        }

        /// The first batch is with the former leader, and this one has no note of it.
        private void takeOver(long producer) throws IOException {
            log.assignEpochStartOffset(1, log.logEndOffset());
            hearFromControllers();
            expectAlways(Answer.AGAIN, producer, 0, 1);
            expect(Answer.TAKEN, producer, 0, 0);
            expect(Answer.TAKEN, producer, 0, 1);

            skippedNs += Duration.ofSeconds(80).toNanos();
            hearFromControllers();
            expect(Answer.UNKNOWN_SO_FAR, producer + 1, 0, 1);
        }

        private void hearFromControllers() {
            for (int time = 0; time < 2; time++) {
                applied++;
                freshness.look();
            }
        }

        private void expectAlways(Answer answer, long producer, int epoch, int sequence) throws IOException {
            for (int time = 0; time < 5; time++) {
                expect(answer, producer, epoch, sequence);
            }
        }

        private void expect(Answer answer, long producer, int epoch, int sequence) throws IOException {
            hearFromControllers();
            assertThat(answer(producer, epoch, sequence))
                    .as("the answer to producer %d, epoch %d, sequence %d", producer, epoch, sequence)
                    .isEqualTo(answer);
        }

        private Answer answer(long producer, int epoch, int sequence) throws IOException {
            try {
                log.appendAsLeader(
                        arrive(producer, epoch, sequence), log.latestEpoch().orElseThrow());
                return Answer.TAKEN;
            } catch (RecordValidationException e) {
                var told = LogAppendInfo.unknownLogAppendInfoWithAdditionalInfo(0, e.recordErrors());
                return new Answer(Errors.forException(e.invalidException()), told.logStartOffset() >= 0);
            } catch (ApiException e) {
                return new Answer(Errors.forException(e), true);
            }
        }

        private MemoryRecords arrive(long producer, int epoch, int sequence) {
            MemoryRecords batch = MemoryRecords.withIdempotentRecords(
                    Compression.NONE, producer, (short) epoch, sequence, new SimpleRecord(new byte[1]));
            return BareLog.arrive(log, batch, version);
        }
    }
}
