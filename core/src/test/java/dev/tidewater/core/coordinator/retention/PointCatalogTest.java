package dev.tidewater.core.coordinator.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.LONG;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Rejections;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.logbook.Seal;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.progress.Progress;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// Each seal is numbered by the second in which it was taken.
class PointCatalogTest {
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Footing FOOTING = new Footing(
            0, List.of(), List.of(), Rewinds.NONE, Progress.NONE, new Rejections.Stored(0, List.of(), Map.of()));
    private static final int HOUR = 3_600;

    private long second;
    private long term = 1;
    private Reach reach = new Reach(0);
    private final Clock clock = new Clock() {
        @Override
        public long nowNs() {
            return second * 1_000_000_000;
        }

        @Override
        public long wallMs() {
            throw new AssertionError("a wrong wall clock could end a point");
        }
    };

    @Test
    void twoProvenPointsStayWithTheNewOne() {
        PointCatalog catalog = run(24 * HOUR, HOUR, Proof.PROVEN);

        assertThat(ages(catalog)).hasSize(3).first(LONG).isBetween(600L, 920L);
    }

    @Test
    void fewSealsCoverEveryDepthOfLoss() {
        List<Long> ages = run(24 * HOUR, HOUR, Proof.PROVEN).newestFirst().stream()
                .map(point -> second - point.id().number())
                .toList();

        assertThat(ages).hasSizeLessThan(24);
        assertThat(LongStream.range(2, 600))
                .allMatch(depth -> ages.stream().anyMatch(age -> age >= depth && age <= 2 * depth));
    }

    @Test
    void aProofThatTakesHoursHoldsNoInputPastTheRetention() {
        PointCatalog catalog = run(600, HOUR, Proof.PROVEN);
        for (int minute = 0; minute < 60; minute++) {
            pass(catalog, 60, Proof.SETTLED);
            assertThat(ages(catalog)).allMatch(age -> age <= 600).anyMatch(age -> age >= 150);
        }
    }

    @Test
    void damagedPointsNeverPushOutTheLastSoundOne() {
        PointCatalog catalog = run(600, HOUR, Proof.PROVEN);
        PointId sound = catalog.newest(Proof.PROVEN).orElseThrow();
        pass(catalog, HOUR, Proof.DAMAGED);

        assertThat(catalog.newest(Proof.PROVEN)).contains(sound);
        assertThat(ages(catalog)).hasSizeLessThan(4);
    }

    @Test
    void theLastSealOfATermStaysForTheRetention() {
        PointCatalog catalog = run(2 * HOUR, HOUR, Proof.PROVEN);
        PointId last = catalog.newestSeal().orElseThrow().id();
        for (term = 2; term < 12; term++) {
            pass(catalog, 600, Proof.PROVEN);
        }
        assertThat(catalog.newestFirst()).map(RestorePoint::id).contains(last);
        assertThat(ages(catalog)).hasSizeLessThanOrEqualTo(5);

        pass(catalog, HOUR, Proof.PROVEN);
        assertThat(catalog.newestFirst()).map(RestorePoint::id).doesNotContain(last);
    }

    @Test
    void aFewOlderPointsAlwaysCoverTheReach() {
        reach = new Reach(24 * HOUR * 1_000L);
        PointCatalog catalog = run(24 * HOUR, 24 * HOUR, Proof.PROVEN);
        for (int step = 0; step < 120; step++) {
            pass(catalog, 360, Proof.PROVEN);
            assertThat(ages(catalog)).hasSizeLessThanOrEqualTo(12).first(LONG).isBetween(24L * HOUR, 30L * HOUR);
            assertThat(ages(catalog)).anyMatch(age -> age >= HOUR && age <= 2 * HOUR + 600);
        }
    }

    @Test
    void onlyThoseGiveWayAndTheOldestFirst() {
        reach = new Reach(2 * HOUR * 1_000L);
        PointCatalog catalog = run(24 * HOUR, 3 * HOUR, Proof.PROVEN);
        List<Long> ages = ages(catalog);
        assertThat(ages).hasSizeGreaterThan(6);
        for (int gone = 1; gone <= ages.size(); gone++) {
            var _ = catalog.giveWay();
            assertThat(ages(catalog)).isEqualTo(ages.subList(Math.min(gone, ages.size() - 3), ages.size()));
        }
    }

    private PointCatalog run(int retentionSeconds, int seconds, Proof best) {
        PointCatalog catalog = new PointCatalog(retentionSeconds * 1_000L, reach, clock);
        catalog.load(term, List.of());
        pass(catalog, seconds, best);
        return catalog;
    }

    /// @param best the most that sweeps show of a point that is not proven yet
    private void pass(PointCatalog catalog, int seconds, Proof best) {
        for (int round = 0; round < seconds / 2; round++) {
            second += 2;
            Seal seal = new Seal(new PointId(0, term, second), 0, catalog.ledMs(), List.of(), List.of());
            catalog.onWriting(
                    catalog.isNewestJudged() ? new RestorePoint(seal, List.of(List.of(FOOTING)), null) : seal);
            catalog.onWritten();
            catalog.onSwept(
                    LANE,
                    catalog.partsIn(LANE).stream()
                            .filter(part -> part.had() != Proof.PROVEN)
                            .collect(Collectors.toMap(
                                    LanePoint::id, part -> best.isAtLeast(part.wanted()) ? part.wanted() : best)));
            var _ = catalog.dropSurplus();
        }
    }

    /// Of the points, oldest first.
    private List<Long> ages(PointCatalog catalog) {
        return catalog.partsIn(LANE).stream()
                .map(part -> second - part.id().number())
                .toList();
    }
}
