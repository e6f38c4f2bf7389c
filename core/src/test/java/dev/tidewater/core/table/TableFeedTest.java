package dev.tidewater.core.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Rows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFeedTest {
    private static final Cleanup EXPIRING = new Cleanup(false, 1_000);
    private static final String MEGABYTE = "x".repeat(1 << 20);

    private final DeclaredTable<String, String> table =
            new DeclaredTable<>("rows", Codecs.strings(), Codecs.strings(), Duration.ofSeconds(5));
    private final OutsideTopic topic = new OutsideTopic();
    private final NavigableMap<Long, Rows> versions = new TreeMap<>();
    private TableState state = TableState.NONE;
    private TableFeed feed = new TableFeed(topic, table, state, true);
    private long nowMs = 1_000_000;

    TableFeedTest() {
        topic.makeAgain(2);
    }

    @Test
    void aChangeInAPartitionThatIsNoticedLateKeepsItsTimeAndOrder() {
        run(10_000);
        topic.addPartition();
        topic.uncounted = 1;
        write(2, "a", "new");
        write(2, "b", "older");
        nowMs += 100;
        write(0, "b", "newer");
        for (topic.countAgeMs = 100; topic.countAgeMs < 5_000; topic.countAgeMs += 100) {
            run(100);
        }
        topic.uncounted = 0;
        topic.countAgeMs = 0;
        run(10_000);

        assertThat(rowsAt(1_014_999)).isEmpty();
        assertThat(rowsAt(1_015_000)).isEqualTo(Map.of("a", "new", "b", "older"));
        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("a", "new", "b", "newer"));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aTopicThatWasMadeAgainIsKnownByItsId(int partitions) {
        write(0, "gone", "old");
        run(10_000);
        topic.makeAgain(partitions);
        write(0, "a", "new");
        write(0, "b", "new");
        stopFor(1_000);
        run(10_000);

        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("a", "new", "b", "new"));
    }

    @Test
    void anotherJobsCopyOfAMisplacedRecordIsNoChange() {
        write(1, "a", "old");
        run(2_000);
        write(0, "a", "new");
        run(2_000);
        ByteWriter origin = new ByteWriter();
        Signer other = new Signer(new JobSpec(2, 2, 1, 1, "other", Map.of()));
        new Origin(new LaneId(0, 1), 0, 1_000_000).write(origin, other, new LaneId(0, 0), new Slice(), new Slice());
        topic.write(
                0, nowMs, "a", "old", Map.of(ByteBuffer.wrap(Origin.HEADER.getBytes(UTF_8)), new Slice().set(origin)));
        run(10_000);

        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("a", "new"));
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 130})
    void onlyTheFinalSizeOfALoadCounts(int rows) {
        IntStream.range(0, rows).forEach(i -> write(0, "k" + i, MEGABYTE));
        IntStream.range(0, rows - 30).forEach(i -> write(0, "k" + i, null));
        run(2_000);

        assertThat(rowsAt(0).keySet())
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(rows - 30, rows).mapToObj(i -> "k" + i).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {33, 60})
    void readersWaitWhileARowDoesNotFit(int rows) {
        run(10_000);
        IntStream.range(0, rows).forEach(i -> write(0, "k" + i, MEGABYTE));
        run(10_000);
        feed.onConsent();
        run(10_000);
        assertThat(state.untilMs()).isEqualTo(1_015_000);
        assertThat(feed.lack()).get().asString().contains("more than 32 MiB");

        IntStream.range(0, rows - 1).forEach(i -> write(0, "k" + i, null));
        feed.onConsent();
        run(2_000);
        assertThat(rowsAt(1_015_000)).containsOnlyKeys("k" + (rows - 1));
    }

    @Test
    void deletedChangesNeedConsentUnlessTheTopicKeepsEveryKey() {
        topic.cleanup = EXPIRING;
        write(0, "usd", "0.90");
        run(10_000);
        long settledMs = state.untilMs();
        write(0, "usd", "0.95");
        topic.deleteBefore(0, 2);
        stopFor(10_000);
        run(10_000);
        assertThat(state.untilMs()).isEqualTo(settledMs);
        assertThat(feed.lack()).get().asString().contains("offsets 1 to 1 of rows-0");

        write(0, "usd", "0.95");
        feed.onConsent();
        run(1_000);
        assertThat(rowsAt(settledMs)).isEqualTo(Map.of("usd", "0.95"));

        topic.cleanup = Cleanup.COMPACTED;
        write(0, "usd", null);
        write(0, "chf", "1.05");
        topic.deleteBefore(0, 4);
        run(10_000);
        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("chf", "1.05"));
    }

    @Test
    void aRowWhoseTombstoneIsGoneIsDroppedAndOtherChangesKeepTheirTimes() {
        hideADeletion();
        run(10_000);

        assertThat(rowsAt(1_034_999)).isEqualTo(Map.of("kept", "old", "changed", "old"));
        assertThat(rowsAt(1_035_000)).isEqualTo(Map.of("kept", "old", "changed", "new"));
        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("kept", "old", "changed", "new"));
    }

    @Test
    void inATopicThatExpiresTooThatNeedsConsent() {
        hideADeletion();
        topic.cleanup = EXPIRING;
        run(10_000);

        assertThat(state.untilMs()).isLessThanOrEqualTo(1_015_000);
        assertThat(feed.lack()).get().asString().contains("compaction");
    }

    @Test
    void raisingTheTombstonesRetentionAfterwardsHidesNoDeletion() {
        hideADeletion();
        topic.cleanup = Cleanup.COMPACTED;
        run(10_000);

        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("kept", "old", "changed", "new"));
    }

    @Test
    void norAfterAStopThatIsShorterThanTheDelay() {
        topic.cleanup = new Cleanup(true, 1_000);
        write(0, "deleted", "old");
        run(10_000);
        write(0, "deleted", null);
        write(0, "other", "row");
        stopFor(2_000);
        topic.compactAway(0, 0, 1);
        topic.cleanup = Cleanup.COMPACTED;
        run(10_000);

        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("other", "row"));
    }

    @Test
    void aValueThatWasCompactedUnreadIsReported() {
        run(10_000);
        write(0, "k", "replaced");
        write(0, "k", "last");
        stopFor(20_000);
        topic.compactAway(0, 0);
        run(10_000);

        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("k", "last"));
        assertThat(requireNonNull(feed.progress().remark()).text()).contains("compaction", "rows-0");
    }

    private void hideADeletion() {
        topic.cleanup = new Cleanup(true, 30_000);
        Stream.of("kept", "deleted", "changed").forEach(key -> write(0, key, "old"));
        run(10_000);
        write(0, "deleted", null);
        stopFor(20_000);
        write(0, "changed", "new");
        stopFor(20_000);
        topic.compactAway(0, 1, 2, 3);
    }

    @Test
    void afterAnOutageAChangeFromAFastClockDelaysAndReplacesNoLaterOne() {
        run(10_000);
        topic.write(0, nowMs + 8_000, "a", "ahead", Map.of());
        topic.write(0, nowMs + 8_000, "b", "replaced", Map.of());
        topic.write(0, nowMs + 9_000, "c", "ahead", Map.of());
        write(0, "b", "prompt");
        stopFor(60_000);
        run(2_000);

        assertThat(rowsAt(1_014_999)).isEmpty();
        assertThat(rowsAt(1_015_000)).isEqualTo(Map.of("b", "prompt"));
        assertThat(rowsAt(1_023_000)).isEqualTo(Map.of("a", "ahead", "b", "prompt"));
        assertThat(rowsAt(nowMs)).isEqualTo(Map.of("a", "ahead", "b", "prompt", "c", "ahead"));
    }

    @Test
    void norOneThatLiesFarBehindIt() {
        run(10_000);
        for (int i = 0; i < 10_000; i++) {
            topic.write(0, nowMs + 8_000, "a", "ahead", Map.of());
        }
        write(0, "b", "prompt");
        stopFor(60_000);
        run(5_000);

        assertThat(rowsAt(1_015_000)).as("the rows at the prompt change's time").isEqualTo(Map.of("b", "prompt"));
    }

    @Test
    void norUnderALeaderThatTakesOverMeanwhile() {
        run(10_000);
        topic.write(0, nowMs + 900, "b", "replaced", Map.of());
        topic.write(0, nowMs + 1_900, "c", "ahead", Map.of());
        write(0, "b", "prompt");
        stopFor(1_000);
        while (state.untilMs() <= 1_015_000) {
            run(100);
        }
        stopFor(0);
        run(10_000);

        assertThat(rowsAt(1_015_000)).isEqualTo(Map.of("b", "prompt"));
        assertThat(rowsAt(1_016_000)).isEqualTo(Map.of("b", "prompt"));
        assertThat(rowsAt(1_017_000)).isEqualTo(Map.of("b", "prompt", "c", "ahead"));
    }

    @Test
    void aHealthyTopicIsReadOnlyOnce() {
        run(2_000);
        int readers = topic.readers;
        for (int i = 0; i < 100; i++) {
            write(i % 2, "a", "row " + i);
            run(100);
        }

        assertThat(rowsAt(1_015_000)).isEqualTo(Map.of("a", "row 80"));
        assertThat(topic.readers).isEqualTo(readers);
    }

    @Test
    void afterAnOutageARecordFromTheFutureDelaysNoOtherChange() {
        run(10_000);
        topic.write(0, nowMs + 86_400_000, "odd", "row", Map.of());
        write(0, "a", "new");
        stopFor(60_000);
        run(2_000);

        assertThat(rowsAt(1_015_000)).containsEntry("a", "new");
    }

    @Test
    void aRepeatedFirstLoadLeavesLaterChangesTheirTimes() {
        FirstLoad first = loadAndChange();
        loseTableLog(first);

        assertThat(rowsAt(1_014_999)).isEqualTo(Map.of("a", "first"));
        assertThat(rowsAt(1_015_000)).isEqualTo(Map.of("a", "later"));
    }

    @Test
    void aFirstLoadThatCannotBeRepeatedNeedsConsent() {
        topic.cleanup = EXPIRING;
        FirstLoad first = loadAndChange();
        loseTableLog(new FirstLoad("of rows that have expired", first.ends(), first.topicId()));
        assertThat(state.untilMs()).isZero();
        assertThat(feed.lack()).get().asString().contains("no longer has the rows that the job began with");

        feed.onConsent();
        run(2_000);
        assertThat(rowsAt(0)).isEqualTo(Map.of("a", "later"));
    }

    private FirstLoad loadAndChange() {
        write(0, "a", "first");
        for (int i = 0; i < 10; i++) {
            var _ = feed.advance(0, nowMs, 0);
        }
        FirstLoad first = feed.firstLoad().orElseThrow();
        run(10_000);
        write(0, "a", "later");
        run(10_000);
        return first;
    }

    private void loseTableLog(FirstLoad first) {
        state = TableState.NONE;
        versions.clear();
        stopFor(0);
        feed.beginWith(first);
        run(2_000);
    }

    private void write(int partition, String key, @Nullable String value) {
        topic.write(partition, nowMs, key, value, Map.of());
    }

    private void stopFor(long ms) {
        nowMs += ms;
        feed = new TableFeed(topic, table, state, true);
    }

    /// Settles versions as a sequencer does.
    private void run(long forMs) {
        for (long untilMs = nowMs + forMs; nowMs < untilMs; nowMs += 100) {
            feed.probe(nowMs);
            var _ = feed.advance(state.untilMs(), nowMs, 0);
            long completeMs = feed.completeBeforeMs();
            if (completeMs > state.untilMs()) {
                Rows rows = feed.takeDraft().rows();
                versions.put(state.untilMs(), rows);
                state = new TableState(completeMs, Map.of("rows", rows), Map.of("rows", feed.progress()));
            }
        }
    }

    private Map<String, String> rowsAt(long timeMs) {
        assertThat(state.untilMs()).as("the end of the settled time").isGreaterThan(timeMs);
        return requireNonNull(versions.floorEntry(timeMs)).getValue().all().stream()
                .collect(Collectors.toMap(
                        row -> new String(row.key(), UTF_8), row -> new String(requireNonNull(row.value()), UTF_8)));
    }
}
