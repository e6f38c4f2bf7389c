package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.BridgeTime;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Migration;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.progress.Gap;
import dev.tidewater.core.progress.LateRecords;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.progress.Skip;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Bridging;
import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FerryTest {
    private static final long HOUR_MS = 3_600_000;
    private static final long START_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    private static final long OLD_MS = START_MS - 48 * HOUR_MS;
    private static final long IN_2099_MS = Instant.parse("2099-01-01T00:00:00Z").toEpochMilli();
    private static final LaneId HOME = new LaneId(0, 0);

    private record Bridged(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.bridge("in", Codecs.strings(), Codecs.strings()).sink("out", Codecs.strings());
        }
    }

    private static final class Time implements Clock {
        long wallMs = START_MS;

        @Override
        public long nowNs() {
            return wallMs * 1_000_000;
        }

        @Override
        public long wallMs() {
            return wallMs;
        }
    }

    private final Time time = new Time();
    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, 1, time);
    private final Layout layout = new Layout(
            Flow.graphOf(new Bridged("job"), Map.of()),
            new JobSpec(1, 1, 1, 1, "secret", Map.of("in", List.of(0L, 0L, 0L))));
    private final Signer signer = new Signer(layout.spec());
    private final List<Skip> skips = new ArrayList<>();
    private Bridging declared = Bridging.UNDECLARED;
    private boolean isStampedByBrokers;
    private SizeLimit limit = (_, _) -> OptionalInt.empty();
    private Ferry ferry;

    FerryTest() {
        IntStream.range(0, 3).forEach(partition -> topics.of(new Partition("in", partition)));
        ferry = ferryFrom(Progress.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20_000})
    void historyKeepsItsTimesInAnyOrderBesideAnIdlePartition(int records) {
        declare(0);
        Random random = new Random(records);
        List<Copy> written = IntStream.range(0, records)
                .mapToObj(i -> write(i % 2, "r" + i, OLD_MS + random.nextLong(40 * HOUR_MS)))
                .toList();
        run(5_000);
        assertThat(copies()).isEqualTo(sorted(written));
        assertThat(laneMs()).isGreaterThan(time.wallMs - 200);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 20_000})
    void aMisdatedRecordOfHistoryWaitsUntilTimeHasBegun(int records) {
        declare(0);
        write(0, "misdated", IN_2099_MS);
        IntStream.range(0, records).forEach(i -> write(i % 2, "r", OLD_MS + i));
        run(5_000);
        assertThat(copies()).hasSize(records + 1).startsWith(new Copy("misdated", OLD_MS - 1));
    }

    /// An upgrade has made a plain bridge of a keyed table, whose first partition never shows its first rows.
    @Test
    void aFirstLoadEndsInArrivalTimeThoughAPartitionLacksItsRows() {
        ferry = ferryOf(layout.spec().loading(Map.of("in", List.of(3L, 0L, 0L))), Progress.NONE);
        declared = new Bridging(BridgeTime.arrival());
        write(1, "later", START_MS);
        run(5_000);
        assertThat(copies()).extracting(Copy::key).containsExactly("later");
    }

    @Test
    void fewRecordsOfAnOrderlyHistoryWaitAtOnce() {
        IntStream.range(0, 30_000).forEach(i -> write(i % 3, "r", OLD_MS + 1_000L * i));
        for (int turn = 0; turn < 40; turn++) {
            run(100);
            long laneMs = laneMs();
            assertThat(copies().stream().filter(copy -> copy.timeMs() > laneMs).count())
                    .isLessThan(1_000);
        }
        assertThat(copies()).hasSize(30_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {3_600_000, 3_000})
    void anOlderJobsMirrorKeepsItsTimeUnaskedUntilItFallsSilent(long lagMs) {
        ferry = olderJobsFerry(new Progress(Map.of(), time.wallMs - lagMs - 1_000, time.wallMs));
        List<Copy> written = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            written.addAll(mirror(lagMs, 8_000, forMs -> time.wallMs += forMs));
            written.addAll(mirror(lagMs, 12_000, this::run));
            written.add(write(2, "slower", time.wallMs - lagMs - 2_000));
            run(200);
            assertThat(laneMs()).isBetween(time.wallMs - lagMs - 6_000, time.wallMs - lagMs);
            assertThat(ferry.notice()).get().asString().contains("BridgeTime.ownTimestamps");
            ferry = olderJobsFerry(ferry.progress());
        }
        run(7_000);
        assertThat(copies()).isEqualTo(sorted(written));
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
        assertThat(ferry.notice()).isEmpty();
    }

    @Test
    void anOlderJobThatOnlyHadABacklogFollowsTheClockBesideASlowProducer() {
        ferry = olderJobsFerry(new Progress(Map.of(), OLD_MS, time.wallMs));
        for (int i = 0; i < 20; i++) {
            write(0, "slow", time.wallMs - HOUR_MS);
            write(1, "prompt", time.wallMs);
            run(50);
        }
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
    }

    @ParameterizedTest
    @ValueSource(longs = {-192 * HOUR_MS, -3_000, -100, 100, 3_000, 60_000, 192 * HOUR_MS})
    void aBrokersWrongClockReordersNoRecordsAlsoThroughAMove(long aheadMs) {
        isStampedByBrokers = true;
        run(1_000);
        List<Copy> arrivals = new ArrayList<>();
        for (int i = 100; i < 160; i++) {
            write(0, "r" + i, time.wallMs + (i >= 120 && i < 140 ? aheadMs : 0));
            arrivals.add(new Copy("r" + i, time.wallMs));
            run(20);
            ferry = i % 20 == 19 ? ferryFrom(Progress.NONE.plus(ferry.progress())) : ferry;
        }
        assertThat(copies()).zipSatisfy(arrivals, (copy, arrival) -> {
            assertThat(copy.key()).isEqualTo(arrival.key());
            assertThat(copy.timeMs()).isBetween(arrival.timeMs() - 500, arrival.timeMs() + 3_000);
        });
    }

    @Test
    void inHistoryItChangesOnlyTheTimesOfTheRecordsThatItStamped() {
        isStampedByBrokers = true;
        List<Copy> written = List.of(write(0, "a", OLD_MS), write(0, "b", OLD_MS + HOUR_MS), write(0, "c", OLD_MS + 2));
        run(1_000);
        assertThat(copies()).isEqualTo(sorted(written));
    }

    @Test
    void timeFollowsTheClockAtTheDeclaredDistance() {
        declare(60_000);
        write(0, "a", OLD_MS);
        run(1_000);
        assertThat(laneMs()).isBetween(time.wallMs - 60_200, time.wallMs - 60_001);
    }

    @Test
    void arrivalTimeWaitsForNoPartitionAndIgnoresTimestamps() {
        declared = new Bridging(BridgeTime.arrival());
        log.leaderless.add(new Partition("in", 1));
        log.hideFromNow(new Partition("in", 1));
        write(1, "unread", OLD_MS);
        run(1_000);
        long sentMs = time.wallMs;
        LongStream.of(OLD_MS, IN_2099_MS, -1).forEach(stampMs -> write(0, "r", stampMs));
        run(10);
        assertThat(copies()).hasSize(3).containsOnly(new Copy("r", sentMs));
        assertThat(laneMs()).isEqualTo(sentMs);
        run(1_000);
        assertThat(laneMs()).isGreaterThan(time.wallMs - 100);
        assertThat(ferry.progress().lateRecords()).isEqualTo(LateRecords.NONE);
    }

    @Test
    void aSourceThatIsSteadilyBehindKeepsItsOwnTimeAlsoThroughAMove() {
        declare(HOUR_MS);
        List<Copy> written = new ArrayList<>();
        run(10_000);
        for (int i = 0; i < 10; i++) {
            written.add(write(i % 3, "r" + i, time.wallMs - HOUR_MS));
            run(1_000);
            ferry = ferryFrom(ferry.progress());
            run(1_000);
        }
        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void liveRecordsThatOvertakeEachOtherKeepTheirTimes() {
        write(0, "first", time.wallMs);
        run(1_000);
        long nowMs = time.wallMs;
        write(0, "quick", nowMs);
        run(100);
        write(1, "slow", nowMs - 100);
        run(1_000);
        assertThat(copies()).endsWith(new Copy("slow", nowMs - 100), new Copy("quick", nowMs));
    }

    @Test
    void historyThatIsWrittenWhileTheJobRunsIsMergedToo() {
        declare(49 * HOUR_MS);
        run(1_000);
        write(0, "second", OLD_MS + HOUR_MS);
        run(100);
        write(1, "first", OLD_MS);
        run(1_000);
        assertThat(copies()).containsExactly(new Copy("first", OLD_MS), new Copy("second", OLD_MS + HOUR_MS));
    }

    @Test
    void timeWaitsForRecordsThatCannotBeFetched() {
        write(0, "first", time.wallMs);
        run(1_000);
        log.cutOff();
        Copy held = write(2, "held", time.wallMs);
        run(30_000);
        log.heal();
        run(1_000);
        assertThat(copies()).endsWith(held);
    }

    @Test
    void lateAndMisdatedRecordsAreCountedThroughAMove() {
        run(1_000);
        write(0, "in time", time.wallMs - 250);
        write(0, "late", time.wallMs - 7_000);
        write(1, "ahead", IN_2099_MS);
        run(100);
        ferry = ferryFrom(ferry.progress());
        write(2, "unstamped", -1);
        run(100);
        assertThat(ferry.progress().lateRecords()).isEqualTo(new LateRecords(3, 7_000));
        assertThat(laneMs()).isLessThan(time.wallMs);
    }

    @Test
    @KnownBug(id = "plug-4", failsWith = "the count after a crash")
    void lateRecordsAreCountedThroughACrash() {
        declare(1_000);
        write(0, "first", time.wallMs);
        run(3_000);
        Progress recorded = ferry.progress();
        run(1_000);
        write(0, "late", time.wallMs - 1_500);
        run(100);
        assertThat(ferry.progress().lateRecords().count()).isEqualTo(1);

        ferry = ferryFrom(recorded);
        run(1_000);

        assertThat(ferry.progress().lateRecords().count())
                .as("the count after a crash")
                .isEqualTo(1);
    }

    @Test
    void timeGoesOnAlthoughEveryRecordIsDated2099() {
        for (int i = 0; i < 200; i++) {
            write(i % 2, "r" + i, IN_2099_MS);
            run(20);
        }
        assertThat(laneMs()).isBetween(time.wallMs - 1_000, time.wallMs);
    }

    @Test
    void aStreamOfLateRecordsKeepsNoOtherBack() {
        write(1, "first", time.wallMs);
        run(1_000);
        Copy fresh = write(1, "fresh", time.wallMs);
        for (int i = 0; i < 50; i++) {
            write(0, "late", 1);
            run(20);
        }
        assertThat(copies()).contains(fresh);
    }

    @Test
    void aClockThatWasAnHourAheadDoesNotStopTime() {
        write(0, "first", time.wallMs);
        run(1_000);
        for (int i = 0; i < 1_000; i++, time.wallMs += 10) {
            ferry.doWork(declared, time.wallMs, time.wallMs + HOUR_MS);
        }
        run(3_000);
        Copy later = write(1, "later", time.wallMs);
        run(1_000);
        assertThat(copies()).endsWith(later);
    }

    @Test
    void aBrokerThatIsSecondsAheadMakesNoRecordLate() {
        for (int i = 0; i < 100; i++, time.wallMs += 10) {
            ferry.onOwnClock(time.wallMs);
            ferry.doWork(declared, time.wallMs, time.wallMs + 4_000);
        }
        assertThat(laneMs()).isBetween(time.wallMs - 500, time.wallMs - 251);
    }

    @Test
    void aBacklogShowsAsLagBesideAnIdlePartition() {
        IntStream.range(0, 20_000).forEach(i -> write(0, "r", OLD_MS));
        run(1_000);
        assertThat(ferry.lagMs(time.wallMs)).isEqualTo(time.wallMs - 250 - (OLD_MS - 1));
        run(2_000);
        assertThat(ferry.lagMs(time.wallMs)).isZero();
    }

    @Test
    void anAddedPartitionIsReadFromItsStart() {
        write(0, "old", time.wallMs);
        run(1_000);
        Copy added = write(3, "added", time.wallMs);
        run(1_000);
        assertThat(copies()).endsWith(added);
        assertThat(ferry.progress().offsets()).isEqualTo(Map.of(0, 1L, 1, 0L, 2, 0L, 3, 1L));
    }

    @Test
    void timeWaitsUntilThePartitionsHaveBeenCountedAgain() {
        log.partitionsAgeMs = 4_000;
        run(5_000);
        log.partitionsAgeMs = 0;
        Copy unnoticed = write(3, "added", time.wallMs - 4_000);
        run(1_000);
        assertThat(copies()).containsExactly(unnoticed);
    }

    @Test
    void itPassesWhatRetentionHasRemovedOnlyWithConsent() {
        write(1, "gone", OLD_MS);
        Copy kept = write(1, "kept", OLD_MS + 1);
        topics.starts.put(new Partition("in", 1), 1L);
        run(10_000);
        Gap gap = new Gap(Gap.Kind.DELETED, 1, 0, 1);
        assertThat(ferry.progress().openGaps()).containsExactly(gap);
        assertThat(copies()).isEmpty();
        assertThat(laneMs()).isLessThan(OLD_MS);

        ferry.onRecorded(Progress.accepting(List.of(gap)));
        run(1_000);
        assertThat(copies()).containsExactly(kept);
        assertThat(skips).containsExactly(new Skip(1, 0, 1));

        write(1, "gone too", time.wallMs);
        topics.starts.put(new Partition("in", 1), 3L);
        run(1_000);
        assertThat(ferry.progress().openGaps()).containsExactly(new Gap(Gap.Kind.DELETED, 1, 2, 3));
    }

    @ParameterizedTest
    @CsvSource({"3, 1000000", "4, 4194304"})
    void aRecordThatIsTooLargeLosesItsKeyAndSoIsNoEvent(int format, int valueBytes) {
        Slice key = Slice.of(new byte[1]);
        Slice value = Slice.of(new byte[valueBytes]);
        assertThat(Copies.shape(
                        key, value, layout.stage(0), Copies.mostBytes(specOf(format), new Partition("in", 0), 0)))
                .isZero();
        assertThat(key.isNull()).isTrue();
        assertThat(value.length()).isEqualTo(Topic.MAX_FORWARD_BYTES);
    }

    @Test
    void anotherJobsForwardsAreNoEvents() {
        // Kafka's partitioner puts the key "a" into the second of three partitions.
        Copy event = write(0, "a", OLD_MS);
        append(1, "a", OLD_MS + 5, origin(0, 0, 1));
        append(1, "a", OLD_MS + 6, origin(0, OLD_MS, 1));
        run(1_000);
        assertThat(copies()).containsExactly(event);
    }

    @Test
    void aHeaderThatNoForwardCouldHaveHidesNoEvent() {
        append(1, "a", OLD_MS, Slice.of("forged".getBytes(UTF_8)));
        append(1, "a", OLD_MS, new Slice());
        append(1, "a", OLD_MS, origin(1, 0, 1));
        append(1, "a", OLD_MS, origin(3, 0, 1));
        append(2, "a", OLD_MS, origin(0, 0, 2));
        run(1_000);
        assertThat(copies()).hasSize(5);
    }

    @Test
    void aMirrorKeepsItsTimeThroughAPauseOfTheFerry() {
        declare(HOUR_MS);
        List<Copy> written = mirror(HOUR_MS, 3_000, this::run);
        written.addAll(mirror(HOUR_MS, 8_000, forMs -> time.wallMs += forMs));
        ferry.doWork(declared, time.wallMs, time.wallMs);
        log.cutOff();
        run(200);
        log.heal();
        written.addAll(mirror(HOUR_MS, 3_000, this::run));
        run(1_000);
        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void aMirrorKeepsItsTimeWhileOnePartitionCannotBeRead() {
        declare(HOUR_MS);
        List<Copy> written = mirror(HOUR_MS, 3_000, this::run);
        log.hideFromNow(new Partition("in", 1));
        written.addAll(mirror(HOUR_MS, 8_000, this::run));
        log.hidden.clear();
        written.addAll(mirror(HOUR_MS, 3_000, this::run));
        run(1_000);
        assertThat(copies()).isEqualTo(written);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, HOUR_MS})
    void aLeaderThatReturnsIsNotIdleBeforeItsProducerHasTriedAgain(long lagMs) {
        declare(lagMs);
        mirror(lagMs, 3_000, this::run);
        log.leaderless.add(new Partition("in", 1));
        long heldMs = time.wallMs - lagMs;
        run(4_000);
        Copy other = write(0, "other", time.wallMs - lagMs);
        run(4_000);
        log.elect();
        run(2_000);
        Copy retried = write(1, "retried", heldMs);
        run(10_000);
        assertThat(copies()).endsWith(retried, other);
        assertThat(laneMs()).isGreaterThan(time.wallMs - lagMs - 500);
    }

    @ParameterizedTest
    @ValueSource(longs = {600, 3_000})
    void aMirrorThatIsOnlyJustBehindKeepsItsTime(long lagMs) {
        declare(lagMs);
        run(1_000);
        List<Copy> written = mirror(lagMs, 12_000, this::run);
        run(1_000);
        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void timeWaitsForRecordsThatADeposedLeaderLacks() {
        log.deposed.put(new Partition("in", 0), 0);
        List<Copy> written = List.of(write(0, "older", OLD_MS), write(1, "newer", OLD_MS + 1));
        run(1_000);

        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void timeWaitsForRecordsThatALeaderHasNotReplicated() {
        List<Copy> written = mirror(0, 1_000, this::run);
        log.hideFromNow(new Partition("in", 1));
        for (int i = 0; i < 90; i++) {
            written.add(write(1, "r", time.wallMs));
            run(100);
        }
        log.hidden.clear();
        run(6_000);
        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void timeGoesOnIfThoseAreCutOffTheLog() {
        mirror(0, 1_000, this::run);
        Partition partition = new Partition("in", 1);
        log.hideFromNow(partition);
        write(1, "lost", time.wallMs);
        run(9_000);
        topics.of(partition).removeLast();
        run(7_000);
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200, 300, 5_000})
    void misdatedRecordsChangeNoOthersTime(int strays) {
        List<Copy> written = new ArrayList<>(List.of(write(0, "good", OLD_MS)));
        IntStream.range(0, strays).forEach(_ -> written.add(write(0, "stray", OLD_MS + 24 * HOUR_MS)));
        IntStream.range(0, 600).forEach(_ -> written.add(write(0, "good", OLD_MS)));
        written.add(write(0, "last", OLD_MS + 1_000));
        run(1_000);
        assertThat(copies()).isEqualTo(sorted(written));
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "15000, 0", "15000, 3000", "15000, 14500", "15000, 18000", "2000, 18000"})
    void aRecordFromAFastClockMakesNoOtherLateWhenItIsReadAfterAnOutage(long aheadMs, long outageMs) {
        List<Copy> written = mirror(0, 2_000, this::run);
        Copy odd = write(1, "odd", time.wallMs + aheadMs);
        written.addAll(mirror(0, outageMs, forMs -> time.wallMs += forMs));
        ferry = ferryFrom(ferry.progress());
        written.addAll(mirror(0, 8_000, this::run));
        run(Ferry.RETRY_MS + 1_000);

        assertThat(copies()).filteredOn(copy -> copy.key().equals("r")).isEqualTo(written);
        assertThat(copies()).filteredOn(copy -> copy.key().equals("odd")).containsExactly(odd);
    }

    @ParameterizedTest
    @CsvSource({"2, 120000", "6, 120000", "4, 120000", "6, 20000", "30, 20000"})
    void norDoesAnUploadOfBufferedRecords(int count, long gapMs) {
        List<Copy> written = new ArrayList<>();
        IntStream.range(0, count).forEach(i -> written.add(write(0, "right", OLD_MS + i * gapMs)));
        for (long stampMs = OLD_MS; stampMs < OLD_MS + (count - 1) * gapMs; stampMs += gapMs / 12) {
            written.add(write(0, "buffered", stampMs));
        }
        run(1_000);
        assertThat(copies()).isEqualTo(sorted(written));
    }

    @Test
    void aMirrorDoesNotLeapWhileItsRecordsAreOlderThanAnOddOne() {
        declare(HOUR_MS);
        mirror(HOUR_MS, 3_000, this::run);
        write(0, "odd", time.wallMs - HOUR_MS + 20_000);
        run(1_000);
        mirror(HOUR_MS, 21_000, this::run);
        List<Copy> later = mirror(HOUR_MS, 1_000, this::run);
        run(1_000);
        assertThat(copies()).endsWith(later.toArray(Copy[]::new));
    }

    @Test
    void norWhileTheyAreStampedInWholeMinutes() {
        declare(HOUR_MS + 60_000);
        List<Copy> written = new ArrayList<>();
        for (int second = 0; second < 70; second++) {
            written.add(write(0, "r", (time.wallMs - HOUR_MS) / 60_000 * 60_000));
            run(1_000);
        }
        assertThat(copies()).isEqualTo(written);
    }

    @Test
    void aStreamOfRecordsWithoutStampsDoesNotHoldTime() {
        for (int second = 0; second < 8; second++) {
            write(0, "r", -1);
            run(1_000);
        }
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
    }

    @Test
    void timeWaitsForEarlierRecordsBehindAMisdatedOneThatHaveNotBeenFetched() {
        write(0, "a", OLD_MS);
        write(0, "stray", OLD_MS + 24 * HOUR_MS);
        log.hideFromNow(new Partition("in", 0));
        List<Copy> later = IntStream.range(1, 5)
                .mapToObj(i -> write(0, "r" + i, OLD_MS + i))
                .toList();
        run(900);
        log.hidden.clear();
        run(1_000);
        assertThat(copies()).containsAll(later);
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 0})
    void timeBeginsWithRecordsThatHaveNoStamp(long stampMs) {
        write(0, "a", stampMs);
        run(7_000);
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
    }

    @Test
    void andAfterAnEarlierReleaseHasCopiedThem() {
        write(0, "a", -1);
        Progress stored = new Progress(Map.of(0, 1L, 1, 0L, 2, 0L), 0, 0);
        ferry = ferryFrom(stored);
        run(8_000);
        assertThat(laneMs()).isGreaterThan(time.wallMs - 500);
    }

    @Test
    void aRecordThatTakesAllOfTheLatenessKeepsItsTime() {
        declare(1_000);
        run(3_000);
        List<Copy> written = new ArrayList<>();
        for (int i = 0; i < 50; i++) {
            ferry.doWork(declared, time.wallMs, time.wallMs);
            written.add(write(1, "slow", time.wallMs - 1_000));
            run(10);
        }
        assertThat(copies()).isEqualTo(written);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_010_000, (4 << 20) - 1})
    void aRecordThatASourceWouldTakeIsCopiedWhole(int valueBytes) {
        assertCopiedWhole(specOf(Formats.FOURTH), valueBytes);
    }

    @Test
    void alsoInAnOlderJobFromTheOffsetsOfItsMigration() {
        JobSpec migrated = specOf(Formats.THIRD).after(new Migration(0, Map.of("in", List.of(7L)), Map.of()));
        assertCopiedWhole(migrated, 1_010_000);
        assertThat(Copies.mostBytes(migrated, new Partition("in", 0), 6)).isEqualTo(1_000_000);
    }

    @Test
    void aLargeRecordAndTimeWaitUntilItsLimitIsKnown() {
        List<MemoryLog.Stored> records = topics.of(new Partition("in", 0));
        Copy small = write(0, "small", START_MS - 9000);
        for (String key : List.of("before", "after")) {
            records.add(new MemoryLog.Stored(
                    records.size(),
                    START_MS - 8000 + records.size(),
                    Slice.of(key.getBytes(UTF_8)),
                    Slice.of(new byte[1_010_000]),
                    Map.of()));
        }
        run(10_000);
        assertThat(copies()).containsExactly(small);
        assertThat(laneMs()).isLessThan(START_MS - 7999);

        limit = SizeLimit.of(specOf(Formats.THIRD).after(new Migration(0, Map.of("in", List.of(2L)), Map.of())));
        run(1000);
        assertThat(copies()).containsExactly(small, new Copy("after", START_MS - 7998));
    }

    private void assertCopiedWhole(JobSpec spec, int valueBytes) {
        Slice key = Slice.of(new byte[1]);
        Slice value = Slice.of(new byte[valueBytes]);
        assertThat(Copies.shape(key, value, layout.stage(0), Copies.mostBytes(spec, new Partition("in", 0), 7)))
                .isZero();
        assertThat(value.length()).as("the bytes that the copy keeps").isEqualTo(valueBytes);
        assertThat(key.isNull()).isFalse();
    }

    private static JobSpec specOf(int format) {
        return new JobSpec(1, 1, 1, 1, "secret", Map.of(), format);
    }

    /// Writes to two partitions in turn, every 50 ms.
    private List<Copy> mirror(long lagMs, long forMs, LongConsumer pass) {
        List<Copy> written = new ArrayList<>();
        for (int i = 0; i < forMs / 50; i++) {
            written.add(write(i % 2, "r", time.wallMs - lagMs));
            pass.accept(50);
        }
        return written;
    }

    /// As a job with another secret writes it.
    private static Slice origin(int from, long timeMs, int to) {
        ByteWriter header = new ByteWriter();
        Slice text = Slice.of("a".getBytes(UTF_8));
        new Origin(new LaneId(0, from), 0, timeMs)
                .write(header, new Signer(new JobSpec(3, 3, 1, 1, "other", Map.of())), new LaneId(0, to), text, text);
        return new Slice().set(header);
    }

    private void append(int partition, String key, long stampMs, Slice origin) {
        List<MemoryLog.Stored> records = topics.of(new Partition("in", partition));
        Slice bytes = Slice.of(key.getBytes(UTF_8));
        records.add(new MemoryLog.Stored(
                records.size(), stampMs, bytes, bytes, Map.of(ByteBuffer.wrap(Origin.HEADER.getBytes(UTF_8)), origin)));
    }

    private record Copy(String key, long timeMs) {}

    private Copy write(int partition, String key, long stampMs) {
        List<MemoryLog.Stored> records = topics.of(new Partition("in", partition));
        Slice bytes = Slice.of(key.getBytes(UTF_8));
        records.add(new MemoryLog.Stored(records.size(), stampMs, bytes, bytes, Map.of(), isStampedByBrokers));
        return new Copy(key, stampMs);
    }

    private void run(long forMs) {
        for (long untilMs = time.wallMs + forMs; time.wallMs < untilMs; time.wallMs += 10) {
            ferry.doWork(declared, time.wallMs, time.wallMs);
        }
    }

    private Ferry ferryFrom(Progress start) {
        return new Ferry(
                log,
                layout,
                signer,
                new LaneId(1, 0),
                start,
                Rewinds.NONE,
                (in, offset) -> limit.mostBytes(in, offset),
                100,
                skips::add);
    }

    private Ferry olderJobsFerry(Progress start) {
        JobSpec spec = new JobSpec(1, 1, 1, 1, "secret", layout.spec().startOffsets(), Formats.FOURTH);
        return ferryOf(spec, start);
    }

    private Ferry ferryOf(JobSpec spec, Progress start) {
        return new Ferry(
                log,
                new Layout(layout.graph(), spec),
                signer,
                new LaneId(1, 0),
                start,
                Rewinds.NONE,
                limit,
                100,
                skips::add);
    }

    private void declare(long latenessMs) {
        declared =
                new Bridging(BridgeTime.ownTimestamps(Duration.ofMillis(latenessMs), BridgeTime.Late.COUNT_ON_ARRIVAL));
    }

    /// The copies in the order of the times at which they count.
    private List<Copy> copies() {
        return sorted(lane().stream().filter(each -> !each.key().isEmpty()).toList());
    }

    private static List<Copy> sorted(List<Copy> copies) {
        return copies.stream().sorted(comparingLong(Copy::timeMs)).toList();
    }

    private long laneMs() {
        return lane().getLast().timeMs();
    }

    /// The home lane's records, each with the time at which it counts, and then the lane's time with no key.
    private List<Copy> lane() {
        List<Copy> all = new ArrayList<>();
        long timeMs = 0;
        try (LogReader reader = LaneReaders.open(log, layout, signer, HOME, Rewinds.NONE, 0, null)) {
            for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
                timeMs = Math.max(timeMs, record.timestampMs());
                Slice header = record.header(Origin.HEADER.getBytes(UTF_8));
                Origin origin = header == null ? null : Origin.read(header, signer, HOME, record.key(), record.value());
                all.add(new Copy(
                        new String(record.key().toArray(), UTF_8),
                        Math.max(timeMs, origin == null ? 0 : origin.timeMs())));
            }
        }
        all.add(new Copy("", timeMs));
        return all;
    }
}
