package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.LeaderChangeMessage;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The log has three segments of ten records, one to a batch, and each batch is in the index.
@Tag("slow")
class DamagedLogTest {
    private static final Partition PARTITION =
            new Partition("events", Uuid.randomUuid().toString(), 0, List.of(0, 1, 2));
    private static final String LOG = "events-0";
    private static final String METADATA = "__cluster_metadata-0";

    @TempDir
    Path dir;

    private Disk disk;

    @BeforeEach
    void fill() throws IOException {
        disk = new Disk(List.of(dir), dir);
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=0\nversion=1\n");
        for (int base = 0; base < 30; base += 10) {
            segment(LOG, base);
        }
        epochs(LOG, "0 0");
        segment(METADATA, 0);
        epochs(METADATA, "0 0");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20})
    void aLogThatLacksASegmentIsSetAside(int base) throws IOException {
        Files.delete(file(LOG, base, ".log"));
        assertThat(lackAtStart()).contains("damaged", LOG);
        assertThat(end()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aSegmentThatIsLostWithItsIndexesIsNoticed(int base) throws IOException {
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 " + 2 * base + "\n");
        Files.delete(file(LOG, base, ".log"));
        Files.delete(file(LOG, base, ".index"));
        assertThat(lackAtStart()).as("the lost segment is noticed").isNotNull();
        assertThat(end()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"0,offsets 0 to 9", "10,offsets 10 to 19", "20,offsets 20 and later"})
    void aLoneBrokerFindsASegmentThatIsLostWithItsIndexes(int base, String records) throws IOException {
        list();
        assertThat(LostSegments.find(disk)).isEmpty();
        Files.delete(file(LOG, base, ".log"));
        Files.delete(file(LOG, base, ".index"));
        assertThat(LostSegments.find(disk))
                .containsExactly(new LostSegments.Lost(new LogFiles(dir.resolve(LOG)), base, records));
    }

    /// Either of its two checks may be the one that keeps it from starting.
    @Test
    void aLoneBrokerWithoutAListRefusesALogThatLacksASegment() throws IOException {
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 20\n");
        Files.delete(file(LOG, 10, ".log"));
        boolean refuses = catchThrowable(() -> Triage.runAlone(disk)) != null
                || !LostSegments.find(disk).isEmpty();
        assertThat(refuses).as("a lone broker's refusal").isTrue();
    }

    @Test
    void aLoneBrokerWithoutAListNamesWhatAShortSegmentLacks() throws IOException {
        assertThat(LostSegments.find(disk)).isEmpty();
        keepBatches(file(LOG, 10, ".log"), 0, 5);
        assertThat(LostSegments.find(disk))
                .extracting(LostSegments.Lost::records)
                .containsExactly("offsets 15 to 19");
    }

    @Test
    void aLoneBrokerWithoutAListTakesNoCompactionForALoss() throws IOException {
        compact();
        Files.delete(dir.resolve(LOG).resolve(SegmentList.KEPT));
        Files.delete(file(LOG, 10, ".log"));
        Files.delete(file(LOG, 10, ".index"));
        assertThat(LostSegments.find(disk)).isEmpty();
    }

    @Test
    void aLoneBrokerFindsNoLossAmidASwapOrInADeletedTopic() throws IOException {
        list();
        Files.move(file(LOG, 0, ".log"), file(LOG, 0, ".log.swap"));
        assertThat(LostSegments.find(disk)).isEmpty();
        Files.delete(file(LOG, 10, ".log"));
        Files.move(dir.resolve(LOG), dir.resolve(LOG + "." + "a".repeat(32) + "-delete"));
        assertThat(LostSegments.find(disk)).isEmpty();
    }

    /// A Kafka that keeps no list trims the log, and is killed before it has dealt with the index or the epochs.
    @Test
    void aLoneBrokerFindsNoLossAfterAnotherKafkaHasTrimmedTheLog() throws IOException {
        list();
        Files.delete(dir.resolve(LOG).resolve(SegmentList.KEPT));
        Files.delete(file(LOG, 0, ".log"));
        assertThat(LostSegments.find(disk)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 1\n1p 1", "0"})
    void aLoneBrokerDoesWithoutADamagedList(String text) throws IOException {
        list();
        Files.writeString(dir.resolve(LOG).resolve(SegmentList.FILE), text);
        assertThat(LostSegments.find(disk)).isEmpty();
    }

    @Test
    void aCompactedLogsLaterSegmentThatIsLostWithItsIndexesIsNoticed() throws IOException {
        compact();
        aSegmentThatIsLostWithItsIndexesIsNoticed(10);
    }

    @ParameterizedTest
    @CsvSource({"20,0", "10,15"})
    void aCompactedLogEndsAtASegmentThatIsShorterThanListed(int recoveryPoint, int end) throws IOException {
        compact();
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 " + recoveryPoint + "\n");
        keepBatches(file(LOG, 10, ".log"), 0, 5);
        assertThat(lackAtStart() != null).as("set aside").isEqualTo(end == 0);
        assertThat(end()).isEqualTo(end);
    }

    @Test
    void aListThatKafkaDidNotKeepUpProvesNothing() throws IOException {
        compact();
        segment(LOG, 30);
        Files.delete(file(LOG, 10, ".log"));
        Files.delete(file(LOG, 10, ".index"));
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(40);
    }

    /// A Kafka that keeps no list opens the log, and compacts its second segment.
    @Test
    void aListProvesNothingAfterAnotherKafkaHasCompactedTheLog() throws IOException {
        compact();
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 20\n");
        for (Path file : new LogFiles(dir.resolve(LOG)).files(".deleted")) {
            Files.delete(file);
        }
        keepBatches(file(LOG, 10, ".log"), 0, 5);
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    @Test
    void aLogEndsAtAGapThatAPowerCutMayHaveLeft() throws IOException {
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 10\n");
        keepBatches(file(LOG, 10, ".log"), 0, 5);
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(15);
        assertThat(lackAtStart()).isNull();
    }

    @Test
    void aTrimmedLogIsSoundThoughItsFirstBatchesHaveNoNotedEpoch() throws IOException {
        Files.delete(file(LOG, 0, ".log"));
        Files.delete(file(LOG, 0, ".index"));
        epochs(LOG, "0 13");
        assertThat(lackAtStart()).isNull();
    }

    @Test
    void aGapBetweenSegmentsIsSoundIfTheTopicIsCompacted() throws IOException {
        keepBatches(file(LOG, 10, ".log"), 0, 5);
        compact();
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    @Test
    void aGapBetweenSegmentsIsSoundIfTheLogWasOnceCompacted() throws IOException {
        keepBatches(file(LOG, 10, ".log"), 2, 5);
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    @Test
    void aLastBatchMayFollowAGapIfKafkaNotedItsEnd() throws IOException {
        keepBatches(file(LOG, 20, ".log"), 9, 10);
        Files.writeString(dir.resolve("replication-offset-checkpoint"), "0\n1\nevents 0 30\n");
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    /// Bytes 0 to 7 of a batch are its base offset, and 12 to 15 its leader epoch.
    @ParameterizedTest
    @ValueSource(ints = {0, 10, 20})
    void everyBitThatTheChecksumLeavesOutIsChecked(int base) throws IOException {
        Path segment = file(LOG, base, ".log");
        for (int batch = 0; batch < 10; batch++) {
            for (int at : new int[] {0, 1, 2, 3, 4, 5, 6, 7, 12, 13, 14, 15}) {
                for (int bit = 0; bit < 8; bit++) {
                    flip(segment, batch, at, bit);
                    assertThatThrownBy(() -> Segments.check(new LogFiles(dir.resolve(LOG)), 0, true))
                            .as("bit %d of byte %d of batch %d", bit, at, batch)
                            .isInstanceOf(IOException.class);
                    flip(segment, batch, at, bit);
                }
            }
        }
        assertThat(lackAtStart()).isNull();
    }

    @ParameterizedTest
    @CsvSource({LOG + ",20,5", LOG + ",20,14", METADATA + ",0,5", METADATA + ",0,14"})
    void aBadOffsetOrEpochInTheLastBatchIsDamage(String log, int base, int at) throws IOException {
        flip(file(log, base, ".log"), 9, at, 0);
        assertThat(lackAtStart()).contains("damaged", log);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 14})
    void aBatchThatGoesBadAfterTheStartIsNeitherCountedNorHandedOut(int at) throws IOException {
        flip(file(LOG, 20, ".log"), 9, at, 0);
        assertThatThrownBy(this::end).isInstanceOf(IOException.class);
        List<Long> handed = new ArrayList<>();
        assertThatThrownBy(() -> new LogFiles(dir.resolve(LOG))
                        .read(27, one -> handed.add(one.firstBatch().baseOffset())))
                .isInstanceOf(IOException.class);
        assertThat(handed).containsExactly(27L, 28L);
    }

    @Test
    void anEpochWithoutBatchesMustBeInTheMetadata() throws IOException {
        Uuid id = Uuid.fromString(PARTITION.topicId());
        Files.writeString(dir.resolve(LOG).resolve("partition.metadata"), "version: 0\ntopic_id: " + id);
        metadata(
                new PartitionRecord().setTopicId(id).setPartitionId(0).setLeaderEpoch(1),
                new PartitionChangeRecord().setTopicId(id).setPartitionId(0).setLeader(0),
                new PartitionChangeRecord().setTopicId(id).setPartitionId(0).setIsr(List.of(0)));
        epochs(LOG, "0 0", "2 30");
        assertThat(lackAtStart()).isNull();
        epochs(LOG, "0 0", "3 30");
        assertThat(lackAtStart()).contains("damaged", LOG);
    }

    @Test
    void aBadBatchInAnOlderSegmentIsDamageOnceThatWasSynced() throws IOException {
        damage(file(LOG, 10, ".log"), 3);
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 19\n");
        assertThat(lackAtStart()).isNull();
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 20\n");
        assertThat(lackAtStart()).contains("damaged", LOG);
    }

    /// Kafka's notes of where the log starts are from before the trim.
    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void aLogThatWasTrimmedOrCompactedJustBeforeACrashIsSound(int base) throws IOException {
        Files.writeString(dir.resolve("log-start-offset-checkpoint"), "0\n1\nevents 0 3\n");
        Files.move(file(LOG, base, ".log"), file(LOG, base, ".log.deleted"));
        assertThat(lackAtStart()).isNull();
        Files.move(file(LOG, base, ".index"), file(LOG, base, ".index.deleted"));
        Files.delete(file(LOG, base, ".log.deleted"));
        assertThat(lackAtStart()).isNull();
        assertThat(end()).isEqualTo(30);
    }

    @Test
    void aCrashAmidTheCleanersSwapOrATopicsDeletionIsNoDamage() throws IOException {
        Files.move(file(LOG, 0, ".log"), file(LOG, 0, ".log.swap"));
        String deleted = "gone-0." + "a".repeat(32) + "-delete";
        segment(deleted, 0);
        Files.delete(file(deleted, 0, ".log"));
        assertThat(lackAtStart()).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 28, 30})
    void aLogEndsWhereKafkaWillCutIt(int recoveryPoint) throws IOException {
        Files.writeString(dir.resolve("recovery-point-offset-checkpoint"), "0\n1\nevents 0 " + recoveryPoint + "\n");
        assertThat(end()).isEqualTo(30);
        damage(file(LOG, 20, ".log"), 3);
        assertThat(end()).isEqualTo(23);
    }

    @Test
    void aBadBitInTheMetadataLogIsDamage() throws IOException {
        damage(file(METADATA, 0, ".log"), 3);
        assertThat(lackAtStart()).contains("damaged", METADATA);
    }

    @Test
    void aTornEndOfTheMetadataLogIsNoDamage() throws IOException {
        damage(file(METADATA, 0, ".log"), 9);
        assertThat(lackAtStart()).isNull();
    }

    @Test
    void aBadBitInASnapshotIsDamage() throws IOException {
        Path snapshot = Files.copy(file(METADATA, 0, ".log"), file(METADATA, 10, "-0000000000.checkpoint"));
        assertThat(lackAtStart()).isNull();
        damage(snapshot, 3);
        assertThat(lackAtStart()).contains("damaged", METADATA);
    }

    @Test
    void anIdentityWithoutItsVersionIsDamage() throws IOException {
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=0\n");
        assertThat(lackAtStart()).contains("damaged");
    }

    @Test
    void aBadBitInTheNodesIdIsDamage() throws IOException {
        Files.writeString(dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=8\nversion=1\n");
        assertThat(lackAtStart()).as("the changed id is noticed").isNotEmpty();
    }

    @Test
    void aDiskThatItsMetadataKnowsAsAnotherBrokersIsRefusedAndLeftAlone() throws IOException {
        Uuid folder = Uuid.randomUuid();
        String identity = "cluster.id=ours\nnode.id=1\nversion=1\ndirectory.id=" + folder;
        Files.writeString(dir.resolve("meta.properties"), identity);
        metadata(new RegisterBrokerRecord().setBrokerId(1).setLogDirs(List.of(folder)));
        assertThatThrownBy(this::lackAtStart).hasMessageContaining("is the disk of broker 1");
        assertThat(dir.resolve("meta.properties")).hasContent(identity);
        assertThat(disk.lack()).isNull();
    }

    @Test
    void anotherBrokersIdOnADiskThatIsRegisteredAsOursIsDamage() throws IOException {
        Uuid folder = Uuid.randomUuid();
        Files.writeString(
                dir.resolve("meta.properties"), "cluster.id=ours\nnode.id=1\nversion=1\ndirectory.id=" + folder);
        metadata(
                new RegisterBrokerRecord().setBrokerId(0).setLogDirs(List.of(folder)),
                new RegisterBrokerRecord().setBrokerId(1).setLogDirs(List.of(Uuid.randomUuid())));
        assertThat(lackAtStart()).contains("damaged");
    }

    @ParameterizedTest
    @CsvSource({"3,3", "13,13", "17,13", "93,13"})
    void aLogStartsNoLaterThanItsFirstEpoch(long noted, long start) throws IOException {
        epochs(LOG, "0 13");
        Path note = Files.writeString(dir.resolve("log-start-offset-checkpoint"), "0\n1\nevents 0 " + noted + "\n");
        assertThat(lackAtStart()).isNull();
        assertThat(Disk.offsets(note)).containsEntry(PARTITION.name(), start);
    }

    /// Kafka rebuilds all indexes of a segment that has no `.index`.
    @ParameterizedTest
    @CsvSource({".index,35", ".index,39", ".timeindex,7", ".timeindex,11"})
    void aBadBitInAnIndexHasItRebuilt(String suffix, int at) throws IOException {
        date(10);
        assertRebuiltOnlyAfterFlip(10, suffix, at, 4);
    }

    /// After a clean stop, Kafka does not replay what the snapshots that a rebuild deletes knew of producers.
    @Test
    void aStopNoLongerCountsAsCleanOnceAnIndexIsToBeRebuilt() throws IOException {
        date(0);
        date(10);
        date(20);
        Files.createFile(file(LOG, 30, ".snapshot")); // As every clean stop leaves one.
        Path clean = Files.createFile(dir.resolve(".kafka_cleanshutdown"));
        Triage.runAlone(disk);
        assertThat(clean).exists();
        Files.delete(file(LOG, 10, ".timeindex"));
        Triage.runAlone(disk);
        assertThat(file(LOG, 10, ".index")).doesNotExist();
        assertThat(clean).doesNotExist();
    }

    @Test
    void aTimeThatNamesALaterBatchOfTheSameTimeIsWrong() throws IOException {
        date(10);
        assertRebuiltOnlyAfterFlip(10, ".timeindex", 11, 0);
    }

    /// Of two entries, it has so many bytes, with zeros after them. At -1 the file is gone.
    @ParameterizedTest
    @CsvSource({"10,-1", "10,0", "10,12", "10,36", "20,-1", "20,12"})
    void aTimeIndexThatDoesNotEndWithTheLatestTimeIsRebuilt(int base, int bytes) throws IOException {
        date(base);
        Path times = file(LOG, base, ".timeindex");
        byte[] whole = Files.readAllBytes(times);
        Files.delete(times);
        if (bytes >= 0) {
            Files.write(times, Arrays.copyOf(whole, bytes));
        }
        if (base == 20) {
            assertThat(lackAtStart()).isNull();
            assertThat(file(LOG, base, ".index")).as("left to Kafka's recovery").exists();
            Files.createFile(dir.resolve(".kafka_cleanshutdown"));
        }
        assertThat(lackAtStart()).isNull();
        assertThat(file(LOG, base, ".index")).doesNotExist();
    }

    /// The bytes are the last of the version, the producer, and the first, last and stable offsets.
    @ParameterizedTest
    @ValueSource(ints = {1, 9, 17, 25, 33})
    void aBadBitInTheAbortedTransactionsHasThemRebuilt(int at) throws IOException {
        abortAcrossSegments();
        assertRebuiltOnlyAfterFlip(31, ".txnindex", at, 4);
    }

    @Test
    void lostAbortedTransactionsAreRebuilt() throws IOException {
        abortAcrossSegments();
        Files.delete(file(LOG, 31, ".txnindex"));
        assertThat(lackAtStart()).isNull();
        assertThat(file(LOG, 31, ".index")).doesNotExist();
    }

    @Test
    void anAbortedTransactionMayHaveBeenTrimmed() throws IOException {
        abortAcrossSegments();
        epochs(LOG, "0 31");
        for (int base = 0; base <= 30; base += 10) {
            Files.delete(file(LOG, base, ".log"));
            Files.deleteIfExists(file(LOG, base, ".index"));
        }
        assertRebuiltOnlyAfterFlip(31, ".txnindex", 9, 1);
    }

    /// The transaction began at offset 25, and the log begins at 30. Readers skip its record if an entry has its
    /// producer and covers offset 30. The stable offset only tells Kafka where it may stop looking.
    @Test
    void noBadBitHidesATransactionThatBeganBeforeTheLog() throws IOException {
        abortAcrossSegments();
        epochs(LOG, "0 30");
        for (int base = 0; base < 30; base += 10) {
            Files.delete(file(LOG, base, ".log"));
            Files.delete(file(LOG, base, ".index"));
        }
        Path aborted = file(LOG, 31, ".txnindex");
        Files.write(
                aborted,
                ByteBuffer.wrap(Files.readAllBytes(aborted)).putLong(10, 25).array());
        assertThat(keepsIndexes(31)).isTrue();
        for (int bit = 0; bit < 34 * 8; bit++) {
            flip(aborted, 0, bit / 8, bit % 8);
            if (keepsIndexes(31)) {
                ByteBuffer entry = ByteBuffer.wrap(Files.readAllBytes(aborted));
                assertThat(entry.getShort(0)).isZero();
                assertThat(entry.getLong(2)).isEqualTo(7);
                assertThat(entry.getLong(10)).isLessThanOrEqualTo(30);
                assertThat(entry.getLong(18)).isEqualTo(31);
                assertThat(entry.getLong(26)).isLessThanOrEqualTo(32);
            }
            flip(aborted, 0, bit / 8, bit % 8);
        }
        Files.delete(aborted);
        assertThat(keepsIndexes(31)).isFalse();
    }

    /// The producer committed at offset 31 and aborted at 36. Compaction has removed all between, or all but offset 34.
    @ParameterizedTest
    @CsvSource({"false,32,true", "true,32,true", "true,34,true", "true,35,false", "false,36,false", "false,30,false"})
    void anEntryMayOutlastCompactedRecordsIfItCoversTheRestAndNoOthers(boolean oneIsLeft, long first, boolean sound)
            throws IOException {
        Files.write(file(LOG, 30, ".log"), transactional(30));
        Files.write(file(LOG, 30, ".log"), marker(31, ControlRecordType.COMMIT), StandardOpenOption.APPEND);
        Files.write(file(LOG, 32, ".log"), oneIsLeft ? transactional(34) : new byte[0]);
        Files.write(file(LOG, 32, ".log"), marker(36, ControlRecordType.ABORT), StandardOpenOption.APPEND);
        ByteBuffer aborted = ByteBuffer.allocate(34).putShort((short) 0).putLong(7);
        Files.write(
                file(LOG, 32, ".txnindex"),
                aborted.putLong(first).putLong(36).putLong(37).array());
        assertThat(keepsIndexes(32)).isEqualTo(sound);
    }

    private static byte[] transactional(long offset) {
        return Utils.toArray(MemoryRecords.withTransactionalRecords(
                        offset, Compression.NONE, 7, (short) 0, 0, 0, new SimpleRecord(new byte[8]))
                .buffer());
    }

    private static byte[] marker(long offset, ControlRecordType outcome) {
        return Utils.toArray(
                MemoryRecords.withEndTransactionMarker(offset, 0, 0, 7, (short) 0, new EndTransactionMarker(outcome, 0))
                        .buffer());
    }

    private boolean keepsIndexes(int base) throws IOException {
        Path index = Files.write(file(LOG, base, ".index"), new byte[0]);
        Indexes.dropWrong(new LogFiles(dir.resolve(LOG)));
        return Files.exists(index);
    }

    /// Makes the topic a compacted one, with its segments listed as they are.
    private void compact() throws IOException {
        metadata(new ConfigRecord()
                .setResourceName("events")
                .setName("cleanup.policy")
                .setValue("compact"));
        list();
    }

    private void list() throws IOException {
        Files.createFile(dir.resolve(LOG).resolve(SegmentList.KEPT));
        Files.writeString(
                dir.resolve(LOG).resolve(SegmentList.FILE),
                "0 %d\n10 %d\n20 0\n".formatted(Files.size(file(LOG, 0, ".log")), Files.size(file(LOG, 10, ".log"))));
    }

    /// Gives the segment's first five batches the time 1000, and the others 2000.
    private void date(int base) throws IOException {
        try (OutputStream out = Files.newOutputStream(file(LOG, base, ".log"))) {
            for (int i = 0; i < 10; i++) {
                SimpleRecord dated = new SimpleRecord(i < 5 ? 1000 : 2000, new byte[8]);
                out.write(Utils.toArray(MemoryRecords.withRecords(base + i, Compression.NONE, 0, dated)
                        .buffer()));
            }
        }
        Files.write(
                file(LOG, base, ".timeindex"),
                ByteBuffer.allocate(24)
                        .putLong(1000)
                        .putInt(0)
                        .putLong(2000)
                        .putInt(5)
                        .array());
    }

    private void abortAcrossSegments() throws IOException {
        Files.write(file(LOG, 30, ".log"), transactional(30));
        Files.write(file(LOG, 31, ".log"), marker(31, ControlRecordType.ABORT));
        Files.createFile(file(LOG, 31, ".index"));
        Files.write(file(LOG, 31, ".timeindex"), new byte[12]);
        ByteBuffer aborted = ByteBuffer.allocate(34).putShort((short) 0).putLong(7);
        Files.write(
                file(LOG, 31, ".txnindex"),
                aborted.putLong(30).putLong(31).putLong(32).array());
    }

    private void assertRebuiltOnlyAfterFlip(int base, String suffix, int at, int bit) throws IOException {
        assertThat(lackAtStart()).isNull();
        assertThat(file(LOG, base, ".index")).exists();
        flip(file(LOG, base, suffix), 0, at, bit);
        assertThat(lackAtStart()).isNull();
        assertThat(file(LOG, base, ".index")).doesNotExist();
    }

    private @Nullable String lackAtStart() throws IOException {
        Triage.run(disk, 0);
        return disk.lack();
    }

    private long end() throws IOException {
        return disk.ends(List.of(PARTITION)).getFirst().offset();
    }

    private Path file(String log, int base, String suffix) {
        return dir.resolve(log).resolve("%020d%s".formatted(base, suffix));
    }

    private void segment(String log, int base) throws IOException {
        Files.createDirectories(dir.resolve(log));
        ByteBuffer records = ByteBuffer.allocate(4096);
        ByteBuffer index = ByteBuffer.allocate(9 * 8);
        for (int i = 0; i < 10; i++) {
            if (i > 0) {
                index.putInt(i).putInt(records.position());
            }
            MemoryRecords batch = log.equals(METADATA)
                    ? MemoryRecords.withLeaderChangeMessage(
                            base + i, 0, 0, ByteBuffer.allocate(256), new LeaderChangeMessage())
                    : MemoryRecords.withRecords(base + i, Compression.NONE, 0, new SimpleRecord(new byte[8]));
            records.put(batch.buffer());
        }
        Files.write(file(log, base, ".log"), Arrays.copyOf(records.array(), records.position()));
        Files.write(file(log, base, ".index"), index.array());
    }

    /// Each entry is an epoch and the offset at which it begins.
    private void epochs(String log, String... entries) throws IOException {
        Files.writeString(
                dir.resolve(log).resolve("leader-epoch-checkpoint"),
                "0\n" + entries.length + "\n" + String.join("\n", entries) + "\n");
    }

    private void metadata(ApiMessage... messages) throws IOException {
        SimpleRecord[] records = Stream.of(messages)
                .map(message -> {
                    var versioned = new ApiMessageAndVersion(message, message.highestSupportedVersion());
                    var sizes = new ObjectSerializationCache();
                    ByteBuffer bytes = ByteBuffer.allocate(MetadataRecordSerde.INSTANCE.recordSize(versioned, sizes));
                    MetadataRecordSerde.INSTANCE.write(versioned, sizes, new ByteBufferAccessor(bytes));
                    return new SimpleRecord(bytes.array());
                })
                .toArray(SimpleRecord[]::new);
        MemoryRecords batch = MemoryRecords.withRecords(10, Compression.NONE, 0, records);
        Files.write(file(METADATA, 0, ".log"), Utils.toArray(batch.buffer()), StandardOpenOption.APPEND);
    }

    private static void keepBatches(Path file, int from, int to) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOfRange(bytes, bytes.length / 10 * from, bytes.length / 10 * to));
    }

    private static void flip(Path file, int batch, int at, int bit) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 10 * batch + at] ^= (byte) (1 << bit);
        Files.write(file, bytes, StandardOpenOption.WRITE);
    }

    private static void damage(Path file, int batch) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 10 * (batch + 1) - 1] ^= 1;
        Files.write(file, bytes);
    }
}
