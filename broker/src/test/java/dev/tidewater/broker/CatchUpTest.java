package dev.tidewater.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogFileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Broker 0 catches up from disks that the test writes, through real doors and without Kafka running.
class CatchUpTest {
    private static final Partition PARTITION =
            new Partition("events", Uuid.randomUuid().toString(), 0, List.of(0, 1, 2));
    private static final Report WHOLE = new Report("ours", false, null, LogEnd.NOTHING, 0, 0, Set.of());
    private static final Report EMPTY = new Report(null, false, null, LogEnd.NOTHING, 0, 0, Set.of());

    private final List<Disk> disks = new ArrayList<>();
    private final List<Door> doors = new ArrayList<>();

    @BeforeEach
    void open(@TempDir Path dir) throws IOException {
        for (int id = 0; id < 3; id++) {
            Path data = Files.createDirectories(dir.resolve("broker-" + id));
            disks.add(new Disk(List.of(data), data));
            doors.add(new Door(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), disks.getLast(), true));
            doors.getLast().open();
        }
    }

    @AfterEach
    void close() throws IOException {
        for (Door door : doors) {
            door.close();
        }
    }

    @Test
    void aGapIsThisDisksOwnOnlyIfEveryOtherReplicaFillsIt() throws Exception {
        List<InetSocketAddress> all = doors.stream().map(Door::address).toList();
        Members members = new Members(0, 3, all, all);
        segment(1, 0, "1a", "1b", "1c", "1d");
        segment(2, 0, "1a");
        segment(2, 3, "1d");
        assertThat(new Gap(0, 3).isOnlyHere(members, PARTITION)).isTrue();
        assertThat(new Gap(1, 3).isOnlyHere(members, PARTITION)).isFalse();
    }

    @Test
    void anEmptyDiskGetsTheLongestLog() throws Exception {
        segment(1, 0, "1a");
        segment(2, 0, "1a", "1b");
        segment(2, 2, "2c");
        assertThat(catchUp()).isTrue();
        assertThat(own()).containsExactly("0=1a", "1=1b", "2=2c");
        assertThat(catchUp()).isFalse();
    }

    @Test
    void aLoneBrokerHandsOutNoRecords() throws Exception {
        segment(1, 0, "1a");
        try (Door lone = new Door(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), disks.get(1), false)) {
            lone.open();
            Peer peer = new Peer(lone.address());
            assertThat(peer.ends(List.of(PARTITION)).getFirst().offset()).isEqualTo(1);
            assertThatThrownBy(() -> peer.tail(PARTITION, 0).close()).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aLaterEpochReplacesALongerTailThatWasNeverAcknowledged() throws Exception {
        segment(0, 0, "1a", "1x", "2y", "2z");
        segment(1, 0, "1a", "3b", "3c");
        catchUp();
        assertThat(own()).containsExactly("0=1a", "1=3b", "2=3c");
    }

    @Test
    void aCopyThatLedWithoutBeingWrittenToIsKept() throws Exception {
        segment(0, 0, "1a", "1b");
        Files.writeString(folder(0).resolve("leader-epoch-checkpoint"), "0\n2\n1 0\n3 2\n");
        segment(1, 0, "1a", "2x");
        assertThat(catchUp()).isFalse();
        assertThat(own()).containsExactly("0=1a", "1=1b");
    }

    @Test
    void aCompactedLogIsCopiedThoughItsLastBatchFollowsAGap() throws Exception {
        segment(1, 0, "1a");
        segment(1, 5, "1b");
        catchUp();
        assertThat(own()).containsExactly("0=1a", "5=1b");
    }

    /// A lone broker sets nothing aside, since it has no other copy.
    @Test
    void aBrokerWhoseOwnLogHasABadHeaderSaysWhere() throws Exception {
        segment(0, 0, "1a", "3b");
        Files.writeString(folder(0).resolve("leader-epoch-checkpoint"), "0\n1\n1 0\n");
        assertThatThrownBy(this::catchUp).hasMessageContainingAll("events-0", "offset 1 has epoch 3");
    }

    @Test
    void anOldDiskSkipsWhatTheOthersHaveTrimmed() throws Exception {
        segment(0, 0, "1a");
        segment(1, 50, "1b", "1c");
        catchUp();
        assertThat(own()).containsExactly("50=1b", "51=1c");
    }

    @Test
    void aLogTrimmedToNothingIsStillAheadOfAnOldDisk() throws Exception {
        segment(0, 0, "1a");
        segment(1, 50);
        catchUp();
        assertThat(disks.getFirst().ends(List.of(PARTITION))).containsExactly(LogEnd.withoutBatches(50));
    }

    @Test
    void tornEndsDoNotCountAndACopyIsNoCleanShutdown() throws Exception {
        Path marker = Files.createFile(disks.getFirst().metadataDir().resolve(".kafka_cleanshutdown"));
        Files.write(segment(0, 0, "1a"), new byte[100], APPEND);
        Path torn = segment(1, 0, "1a", "1b", "1c");
        byte[] bytes = Files.readAllBytes(torn);
        bytes[bytes.length - 2] ^= 1;
        Files.write(torn, bytes);
        catchUp();
        assertThat(own()).containsExactly("0=1a", "1=1b");
        assertThat(marker).doesNotExist();
    }

    @Test
    void anIndexOnlyShortensTheSearchEvenIfItIsWrong() throws Exception {
        segment(1, 0, Collections.nCopies(200, "1" + "x".repeat(1_000)).toArray(String[]::new));
        catchUp();
        LogFiles files = new LogFiles(folder(0));
        Path index = LogFileUtils.offsetIndexFile(folder(0).toFile(), 0).toPath();
        byte[] whole = Files.readAllBytes(index);
        assertThat(whole).isNotEmpty();
        byte[] midBatch = ByteBuffer.allocate(8).putInt(1).putInt(5_003).array();
        for (byte[] entries : List.of(whole, midBatch, new byte[64])) {
            Files.write(index, entries);
            List<Long> offsets = new ArrayList<>();
            files.read(150, one -> offsets.add(one.firstBatch().baseOffset()));
            assertThat(offsets).hasSize(50).startsWith(150L);
            assertThat(files.end(200).offset()).isEqualTo(200);
        }
    }

    @Test
    void anEarlierTopicOfTheSameNameIsNeitherCopiedNorKept() throws Exception {
        for (int id : List.of(0, 2)) {
            segment(id, 0, "7x", "7y");
            Files.writeString(folder(id).resolve("partition.metadata"), "version: 0\ntopic_id: " + Uuid.randomUuid());
        }
        segment(1, 0, "1a");
        catchUp();
        assertThat(own()).containsExactly("0=1a");
    }

    @Test
    void aTailIsCutWhereALaterLeaderBeganThoughThatWroteNothing() throws Exception {
        segment(0, 0, "1a", "1x");
        segment(1, 0, "1a");
        Files.writeString(folder(1).resolve("leader-epoch-checkpoint"), "0\n2\n1 0\n2 1\n");
        catchUp();
        assertThat(own()).containsExactly("0=1a");
    }

    @Test
    void noReplicaMayBeAbsentUnlessAnOperatorSaysSo() throws Exception {
        segment(1, 0, "1a");
        assertThatThrownBy(() -> catchUp(Map.of(0, WHOLE, 1, WHOLE)))
                .hasMessageContainingAll("[2] do not answer", "go-on-without 2'");
        assertThatThrownBy(() -> catchUp(Map.of(0, EMPTY, 1, waiving(2)))).hasMessageContaining("go-on-without 0'");
        assertThat(catchUp(Map.of(0, WHOLE, 1, waiving(2)))).isTrue();
    }

    /// All three controllers are back. The partition's third replica is on broker 3, which is none and stays away.
    /// A fix also has to be told that all three replicas were in sync, for which `CatchUp` has no parameter yet.
    @Test
    @KnownBug(id = "brokers-5", failsWith = "Brokers [3] do not answer")
    void twoReplicasGoOnWithoutABrokerThatIsNoController() throws Exception {
        segment(0, 0, "1a");
        segment(1, 0, "1a", "1b");
        List<InetSocketAddress> all =
                new ArrayList<>(doors.stream().map(Door::address).toList());
        try (Door away = new Door(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), disks.get(2), true)) {
            away.open();
            all.add(away.address());
        }
        Partition spread = new Partition(PARTITION.topic(), PARTITION.topicId(), 0, List.of(0, 1, 3));

        assertThat(CatchUp.run(
                        new Members(0, 3, all, all),
                        disks.getFirst(),
                        List.of(spread),
                        Map.of(0, WHOLE, 1, WHOLE, 2, WHOLE)))
                .isTrue();
        assertThat(own()).containsExactly("0=1a", "1=1b");
    }

    @Test
    void anEmptyDiskWaitsUntilAnOperatorGivesItUp() throws Exception {
        segment(2, 0, "1a");
        assertThatThrownBy(() -> catchUp(Map.of(0, EMPTY, 1, EMPTY, 2, WHOLE)))
                .hasMessageContainingAll("broker 0 is empty", "broker 1 is empty", "go-on-without 0 1'");
        assertThatThrownBy(() -> catchUp(Map.of(0, EMPTY, 1, WHOLE, 2, WHOLE)))
                .hasMessageContainingAll("broker 0 is empty", "go-on-without 0'");
        assertThat(catchUp(Map.of(0, EMPTY, 1, waiving(0), 2, WHOLE))).isTrue();
        assertThat(own()).containsExactly("0=1a");
    }

    /// Brokers 0 and 1 acknowledged "1b" while broker 2 lagged. Then 0 got an old copy of its disk, and 1 an empty one.
    @Test
    void anOldDiskAndAnEmptyOneLoseNothingBesideALaggingThird() throws Exception {
        segment(0, 0, "1a");
        segment(2, 0, "1a");
        assertThatThrownBy(() -> catchUp(Map.of(0, WHOLE, 1, EMPTY, 2, WHOLE)))
                .hasMessageContaining("broker 1 is empty");
        segment(1, 0, "1a", "1b"); // Its own disk is mounted again.
        catchUp();
        assertThat(own()).as("the log with which the broker goes on").containsExactly("0=1a", "1=1b");
    }

    /// Broker 0 acknowledged "1b" with broker 1, and came back on a copy of its disk from second 10. It joined the
    /// quorum at second 100, whose leader had never heard from it. It has caught up on the metadata alone when
    /// broker 1 loses its disk.
    @Test
    void anOldDiskThatHasJoinedAQuorumIsNoWitnessUntilItHasCaughtUp() throws Exception {
        segment(0, 0, "1a");
        segment(2, 0, "1a");
        Report old = new Report("ours", false, null, new LogEnd(20, 1, 1, 10_000), 0, 1, Set.of());
        Reached fetched = new KafkaCalls.Quorum(1, 2, 200, Map.of(0, -1L, 1, 200L, 2, 200L)).reached();
        String lack = fetched.judge(0, 3, new Reached(Map.of(0, 5L, 1, 6L, 2, 7L)).judge(0, 3, old))
                .lack();
        LogEnd now = new LogEnd(200, 1, 1, 100_000);
        Report joined = new Report("ours", true, lack, now, 0, 1, Set.of());
        Report lagging = new Report("ours", true, null, now, 0, 1, Set.of());
        assertThatThrownBy(() -> catchUp(Map.of(0, joined, 1, EMPTY, 2, lagging)))
                .hasMessageContaining("broker 1 is empty");
        segment(1, 0, "1a", "1b");
        catchUp(Map.of(0, joined, 1, WHOLE, 2, lagging));
        assertThat(own()).as("the log of the broker that had joined").containsExactly("0=1a", "1=1b");
    }

    private static Report waiving(int broker) {
        return new Report("ours", false, null, LogEnd.NOTHING, 0, 0, Set.of(broker));
    }

    private boolean catchUp() throws Exception {
        return catchUp(Map.of(0, WHOLE, 1, WHOLE, 2, WHOLE));
    }

    private boolean catchUp(Map<Integer, Report> reports) throws Exception {
        List<InetSocketAddress> all = doors.stream().map(Door::address).toList();
        return CatchUp.run(new Members(0, 3, all, all), disks.getFirst(), List.of(PARTITION), reports);
    }

    private Path folder(int broker) {
        return disks.get(broker).folder(PARTITION);
    }

    /// Each value is a batch, and begins with its epoch.
    private Path segment(int broker, long base, String... values) throws IOException {
        Path file = LogFileUtils.logFile(Files.createDirectories(folder(broker)).toFile(), base)
                .toPath();
        Files.createFile(file);
        for (int i = 0; i < values.length; i++) {
            MemoryRecords batch = MemoryRecords.withRecords(
                    base + i,
                    Compression.NONE,
                    values[i].charAt(0) - '0',
                    new SimpleRecord(System.currentTimeMillis(), values[i].getBytes(UTF_8)));
            Files.write(file, Utils.toArray(batch.buffer()), CREATE, APPEND);
        }
        return file;
    }

    private List<String> own() throws IOException {
        List<String> all = new ArrayList<>();
        new LogFiles(folder(0))
                .read(0, one -> one.records().forEach(each -> all.add(each.offset() + "=" + Utils.utf8(each.value()))));
        return all;
    }
}
