package dev.tidewater.core.table;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The table has one row, whose length is its version.
class OfflineTablesTest {
    private static final long PRESENT_MS = 100_000;

    private final List<byte[]> log = new ArrayList<>();
    private TableState state = TableState.NONE;

    OfflineTablesTest() {
        settle(0, 10_000, 1);
        settle(5_000, 20_000, 2);
        settle(15_000, 30_000, 2);
        settle(25_000, 40_000, 3);
        settle(35_000, 41_000, 4);
    }

    @Test
    void everyLaneMeetsEachChangeAtItsTime() {
        assertThat(restored(new OfflineTables.Times(5_000, 5_000, 36_000, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 1, 10_000L, 2, 30_000L, 3, 40_000L, 4));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void soItDoesIfTheRestoreIsRepeated(int attempts) {
        assertThat(restored(new OfflineTables.Times(5_000, 5_000, 36_000, PRESENT_MS), attempts))
                .isEqualTo(Map.of(0L, 1, 10_000L, 2, 30_000L, 3, 40_000L, 4));
    }

    @Test
    void anIdleLaneKeepsNoHistoryFromBeforeTheStop() {
        assertThat(restored(new OfflineTables.Times(5_000, PRESENT_MS, 36_000, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 3, 40_000L, 4));
    }

    @Test
    void lanesThatHaveLeaptBeginWithTheLeapsChanges() {
        leapBy(86_400_000);

        assertThat(restored(new OfflineTables.Times(PRESENT_MS, PRESENT_MS, PRESENT_MS, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 6));
    }

    @Test
    void aLaneThatLagsMeetsThemAtTheLeapsStart() {
        leapBy(86_400_000);

        assertThat(restored(new OfflineTables.Times(35_000, 35_000, PRESENT_MS, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 3, 40_000L, 4, 41_000L, 6));
    }

    @Test
    void soItIsWithAShortLeapWhoseFirstUpdatesLookRight() {
        leapBy(PRESENT_MS - 40_000);

        assertThat(restored(new OfflineTables.Times(PRESENT_MS, PRESENT_MS, PRESENT_MS, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 6));
    }

    @Test
    void changesThatWereReadAheadAreKeptForATopicThatIsNotReadAgain() {
        readAhead();

        assertThat(restored(new OfflineTables.Times(35_000, 35_000, 36_000, PRESENT_MS), 1))
                .isEqualTo(Map.of(0L, 3, 40_000L, 4, 70_000L, 7));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void onTheSameTopicTheyWaitForTheFirstLeaderAndSettleNoTime(int attempts) {
        readAhead();
        List<TableUpdate> updates = saved(new OfflineTables.Times(35_000, 35_000, 36_000, PRESENT_MS))
                .withProspectsOf(_ -> false)
                .restored(34_999, same -> same);

        TableFold fold = new TableFold(List.of());
        Prospects prospects = new Prospects(0);
        long end = 0;
        for (int attempt = 0; attempt < attempts; attempt++) {
            for (TableUpdate update : updates) {
                Optional.ofNullable(
                                fold.take(end, Slice.of(update.recordsAt(end).getFirst())))
                        .ifPresent(prospects::onUpdate);
                end++;
            }
        }

        assertThat(fold.state().untilMs()).isEqualTo(40_000);
        assertThat(versionOf(fold.state())).isEqualTo(4);
        assertThat(prospects.from("t", 40_000)).singleElement().satisfies(ahead -> {
            assertThat(ahead.atMs()).isEqualTo(70_000);
            assertThat(ahead.changes().getFirst().value()).hasSize(7);
            assertThat(ahead.progress().places().getFirst().offset()).isEqualTo(9);
        });
    }

    @Test
    void theyAreDroppedWithTheChangesThatTheyBuildOn() {
        readAhead();

        assertThat(saved(new OfflineTables.Times(35_000, 35_000, 36_000, PRESENT_MS))
                        .withoutLater()
                        .restored(34_999, same -> same))
                .flatMap(TableUpdate::prospects)
                .isEmpty();
    }

    @Test
    void aSavepointOfARunningJobKeepsThemToo() {
        readAhead();
        TableCut cut = new TableCut(41_500, List.of());
        for (int offset = 0; offset < log.size(); offset++) {
            assertThat(cut.needsMoreAfter(offset, Slice.of(log.get(offset)))).isEqualTo(offset < log.size() - 1);
        }

        assertThat(new SavedTables(cut.whole(), List.of()).restored(41_499, same -> same))
                .flatMap(TableUpdate::prospects)
                .map(Prospect::atMs)
                .containsExactly(70_000L);
    }

    private void readAhead() {
        TableProgress progress = new TableProgress(List.of(new TableProgress.Place(9, null)), null);
        log.addAll(TableUpdate.of(new TableUpdate.Made(36_000, 0), 41_000, false, state.cutAt(42_000), Map.of())
                .with(List.of(new Prospect("t", 70_000, List.of(new Row(new byte[] {1}, new byte[7])), progress)))
                .recordsAt(log.size()));
    }

    private void leapBy(long leapMs) {
        settle(40_000 + leapMs, 45_000 + leapMs, 4);
        settle(42_000 + leapMs, 47_000 + leapMs, 5);
        settle(60_000 + leapMs, 65_000 + leapMs, 6);
    }

    private void settle(long madeMs, long untilMs, int version) {
        Rows before = state.rows().getOrDefault("t", Rows.NONE);
        List<Row> changes = !log.isEmpty() && versionOf(state) == version
                ? List.of()
                : List.of(new Row(new byte[] {1}, new byte[version]));
        TableState after = new TableState(
                untilMs,
                Map.of("t", changes.isEmpty() ? before : before.with(changes)),
                Map.of("t", new TableProgress(List.of(), null)));
        log.addAll(TableUpdate.of(
                        new TableUpdate.Made(madeMs, 0),
                        state.untilMs(),
                        log.isEmpty(),
                        after,
                        changes.isEmpty() ? Map.of() : Map.of("t", changes))
                .recordsAt(log.size()));
        state = after;
    }

    private static int versionOf(TableState tables) {
        return requireNonNull(
                        requireNonNull(tables.rows().get("t")).all().getFirst().value())
                .length;
    }

    private SavedTables saved(OfflineTables.Times times) {
        byte[] file = OfflineTables.find(times, List.of(), visitor -> {
                    for (int offset = 0; offset < log.size(); offset++) {
                        visitor.accept(Slice.of(log.get(offset)), offset);
                    }
                })
                .encode();
        return SavedTables.decode(Slice.of(file));
    }

    /// The versions in a restored job's table log, by the times from which they count.
    private Map<Long, Integer> restored(OfflineTables.Times times, int attempts) {
        List<TableUpdate> updates =
                saved(times).withProspectsOf(_ -> true).restored(times.earliestMs() - 1, same -> same);

        TableFold fold = new TableFold(List.of());
        NavigableMap<Long, Integer> versions = new TreeMap<>();
        long end = 0;
        for (int attempt = 1; attempt <= attempts; attempt++) {
            for (TableUpdate update : attempt == 1 && attempts > 1 ? updates.subList(0, 2) : updates) {
                if (fold.accept(end, Slice.of(update.recordsAt(end).getFirst()))) {
                    versions.put(fold.fromMs(), versionOf(fold.state()));
                }
                end++;
            }
        }
        assertThat(fold.state().untilMs())
                .as("the first time that the topic can change")
                .isEqualTo(Math.max(times.earliestMs() - 1, versions.lastKey()));
        return versions;
    }
}
