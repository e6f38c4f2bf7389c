package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Migration.Cutover;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.internal.graph.Bridging;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A worker that owns the first lane of a bridge, whose topic has two partitions.
class BridgeLaneTest {
    private static final LaneId LANE = new LaneId(1, 0);
    private static final Slice TEXT = Slice.of("a".getBytes(UTF_8));

    private record Bridged(String name, BridgeTime time) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("in", Codecs.strings(), Codecs.strings(), time).sink("out", Codecs.strings());
        }
    }

    private final WorkerRig.Time time = new WorkerRig.Time();
    private final WorkerRig.Leader leader = new WorkerRig.Leader();
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, SELF.id(), time);
    private StateBackend state = new WorkerRig.HeapState();
    private BridgeTime declared = Bridging.UNDECLARED.time();
    private List<JobVersion> upgrades = List.of();
    private Layout layout;
    private Worker worker;

    BridgeLaneTest() {
        time.wallMs = 1_000_000;
        for (int i = 0; i < 20; i++) {
            log.appender(new Partition("in", i % 2)).append(TEXT, TEXT);
        }
    }

    @Test
    void aYoungJobNamesTheRemovedOffsetsOfEveryPartition() {
        topics.starts.putAll(Map.of(new Partition("in", 0), 3L, new Partition("in", 1), 5L));
        startUnder(SELF, specOf(Formats.NEWEST).withHistoryEnds(Map.of("in", List.of(10L, 10L))));
        assertThat(copies()).isEqualTo(12);
        assertThat(leader.heartbeats.getLast().problems())
                .extracting(WorkerMessage.Problem::text)
                .satisfiesExactly(
                        first -> assertThat(first).contains("offsets 0 to 2 of in-0 had been removed"),
                        second -> assertThat(second).contains("offsets 0 to 4 of in-1 had been removed"));
    }

    @Test
    void aFollowerOfABusyTopicRehearsesWithoutCopyingAndIsReadyOnlyThen() {
        Partition busy = new Partition("in", 0);
        for (int i = 0; i < 10_000; i++) {
            log.appender(busy).append(TEXT, TEXT);
        }
        followFrom(Map.of(0, 9_000L, 1, 10L));

        assertThat(log.reads).contains(busy);
        assertThat(topics.of(new Partition("job.bridge.in", 0))).isEmpty();
        assertThat(readiness()).startsWith(false, false).endsWith(true);

        record(new LedgerRecord.Assign(1, BIN, new Tenure(2, SELF, 0), null));
        record(new LedgerRecord.Released(1, BIN, 0, List.of(new Cut(time.wallMs, List.of(0L, 0L), List.of(0, 0)))));
        run();
        assertThat(copies()).isEqualTo(1_010);
    }

    @Test
    void aFollowerOfAQuietTopicDoesNotReadIt() {
        followFrom(Map.of(0, 10L, 1, 10L));

        assertThat(log.reads).noneMatch(partition -> partition.topic().equals("in"));
        assertThat(readiness()).endsWith(true);
    }

    private void followFrom(Map<Integer, Long> offsets) {
        startUnder(
                OTHER,
                specOf(Formats.NEWEST),
                new LedgerRecord.Bridged(new Progress(offsets, time.wallMs - 1, time.wallMs), 0),
                new LedgerRecord.Follow(1, BIN, SELF));
    }

    private List<Boolean> readiness() {
        return leader.heartbeats.stream()
                .flatMap(heartbeat -> heartbeat.followed().stream())
                .map(followed -> followed.ready().equals(BIN))
                .toList();
    }

    @Test
    void recordsFromBeforeAnUpgradeKeepTheDeclarationOfTheirTime() {
        long stampMs = time.wallMs;
        upgrades = List.of(new JobVersion(2, "arrival", stampMs + 5_000));
        time.wallMs += 20_000;
        start(Formats.NEWEST);
        assertThat(origins()).hasSize(20).allMatch(origin -> origin.hasOwnTime() && origin.timeMs() == stampMs);

        log.appender(new Partition("in", 0)).append(TEXT, TEXT);
        run();
        assertThat(origins().getLast().timing()).isEqualTo(Origin.Timing.AFTER_ARRIVAL);
    }

    @Test
    void timeGoesOnPastAnUpgradeThatHasOvertakenAnEarlierOne() {
        upgrades = List.of(
                new JobVersion(2, "same", time.wallMs + 9_000), new JobVersion(3, "arrival", time.wallMs + 5_000));
        time.wallMs += 20_000;
        start(Formats.NEWEST);
        log.appender(new Partition("in", 0)).append(TEXT, TEXT);
        run();

        assertThat(origins().getLast().timing()).isEqualTo(Origin.Timing.AFTER_ARRIVAL);
    }

    @Test
    void nothingIsDatedBeforeAnAppendHasShownTheBrokersClock() {
        log.knowsClock = false;
        start(Formats.NEWEST);
        assertThat(copies()).isZero();
        assertThat(topics.of(new Partition("job.ledger", 2)))
                .anyMatch(record -> LedgerCodec.decode(record, LedgerRecord.class) instanceof LedgerRecord.Bridged);
        log.knowsClock = true;
        run();
        assertThat(copies()).isEqualTo(20);
    }

    @Test
    void nothingIsDatedByASlowClockThatTiesWithOneBroker() {
        long stampMs = time.wallMs;
        log.knowsOneBroker = true;
        log.clockOffsetMs = 900_000;
        time.wallMs -= log.clockOffsetMs;
        start(Formats.NEWEST);
        assertThat(copies()).isZero();

        leader.messages.add(new CoordinatorMessage.AgreedTime(stampMs, null));
        run();
        assertThat(origins()).hasSize(20).allMatch(origin -> origin.timeMs() == stampMs);
    }

    @Test
    void aMigratedBridgeGoesOnWithoutItsCheckpointAndRejectsOnlyWhatIsLeft() {
        for (String value : List.of("first", "second", "third")) {
            log.appender(new Partition("in", 0)).append(Slice.of(new byte[0]), Slice.of(value.getBytes(UTF_8)));
        }
        topics.starts.put(new Partition("in", 0), 5L);
        state = damaged(state);
        Checkpoint checkpoint = new Checkpoint(new CheckpointId(OTHER.id(), 1), 5, time.wallMs, List.of(0L), List.of());

        startUnder(
                OTHER,
                migrated(new Cutover(5, 12, 0), new Cutover(8, 8, 0)),
                new LedgerRecord.Published(checkpoint, List.of(new LedgerRecord.Part(BIN, 1, CheckpointId.ORIGIN))),
                new LedgerRecord.Assign(1, BIN, new Tenure(2, SELF, 0), null),
                new LedgerRecord.Released(1, BIN, 0, List.of(new Cut(time.wallMs, List.of(2L, 10L), List.of(7, 7)))));

        assertThat(copies()).isEqualTo(5 + 2);
        assertThat(origins()).extracting(Origin::offset).containsExactlyInAnyOrder(5L, 6L, 7L, 8L, 9L, 12L, 8L, 9L);
    }

    @Test
    void itKeepsTheOriginsThatAnotherLanesLossHasRaised() {
        long lead = 1L << 48;
        startUnder(SELF, migrated(new Cutover(10, 10, 0), new Cutover(9, 9, lead)));
        assertThat(origins()).extracting(Origin::offset).containsExactly(lead + 9);
    }

    /// Its lanes' time may have passed them, so bins cannot sort them.
    @Test
    void itCopiesTheOldBacklogInOrderAndNeverAsLate() {
        declared = BridgeTime.ownTimestamps(Duration.ZERO, BridgeTime.Late.REJECT);
        for (int partition : List.of(1, 0, 1, 0, 0)) {
            time.wallMs++;
            log.appender(new Partition("in", partition)).append(TEXT, TEXT);
        }
        startUnder(SELF, migrated(new Cutover(10, 10, 0), new Cutover(10, 10, 0)));
        log.appender(new Partition("in", 1)).append(TEXT, TEXT);
        run();

        assertThat(origins()).extracting(origin -> origin.lane().index()).containsExactly(1, 0, 1, 0, 0, 1);
        assertThat(origins())
                .extracting(Origin::isRejectedIfLate)
                .containsExactly(false, false, false, false, false, true);
    }

    private JobSpec migrated(Cutover... cutovers) {
        List<Long> ends = IntStream.range(0, 2)
                .mapToObj(index -> (long) topics.of(new Partition("in", index)).size())
                .toList();
        return specOf(Formats.FIRST)
                .after(new Migration(time.wallMs, Map.of("in", ends), Map.of("in", List.of(cutovers))));
    }

    private static JobSpec specOf(int format) {
        return new JobSpec(1, 1, 1, 1, "secret", Map.of("in", List.of(0L, 0L)), format);
    }

    private List<Origin> origins() {
        Signer signer = new Signer(layout.spec());
        return topics.of(new Partition("job.bridge.in", 0)).stream()
                .filter(copy -> !copy.key().isNull())
                .map(copy -> Origin.read(
                        copy.header(Origin.HEADER.getBytes(UTF_8)), signer, new LaneId(0, 0), copy.key(), copy.value()))
                .toList();
    }

    /// The same backend, except that it finds every checkpoint damaged.
    private static StateBackend damaged(StateBackend whole) {
        return (StateBackend) Proxy.newProxyInstance(
                StateBackend.class.getClassLoader(),
                new Class<?>[] {StateBackend.class},
                (_, method, args) -> method.getName().equals("restore")
                        ? CompletableFuture.failedFuture(new DamagedCheckpointException("its manifest is gone", null))
                        : method.invoke(whole, args));
    }

    private void start(int format, LedgerRecord... later) {
        startUnder(SELF, specOf(format), later);
    }

    private void startUnder(Writer owner, JobSpec spec, LedgerRecord... later) {
        layout = new Layout(Flow.graphOf(new Bridged("job", declared), Map.of()), spec);
        worker = new Worker(
                SELF,
                Site.UNKNOWN,
                true,
                layout,
                version -> Flow.graphOf(
                        new Bridged("job", version.id().equals("arrival") ? BridgeTime.arrival() : declared), Map.of()),
                WorkerSettings.DEFAULT,
                log,
                state,
                leader,
                time);
        record(new LedgerRecord.Term(1));
        record(new LedgerRecord.FormatRaised(Formats.NEWEST));
        record(new LedgerRecord.Assign(1, BIN, new Tenure(1, owner, 0), null));
        List.of(later).forEach(this::record);
        leader.messages.add(
                new CoordinatorMessage.Directions(1, List.of(LANE), false, 0, 0, 0, null, null, null, null, upgrades));
        run();
    }

    private void record(LedgerRecord record) {
        LedgerCodec.append(log.appender(layout.ledger(LANE)), record);
    }

    private void run() {
        for (int cycle = 0; cycle < 300; cycle++, time.nowMs += 10, time.wallMs += 10) {
            worker.doWork();
        }
    }

    private long copies() {
        return topics.of(new Partition("job.bridge.in", 0)).stream()
                .filter(record -> record.key().length() > 0)
                .count();
    }
}
