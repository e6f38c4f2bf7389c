package dev.tidewater.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.broker.ClockStep.Look;
import dev.tidewater.broker.KafkaCalls.PartitionState;
import dev.tidewater.broker.KafkaCalls.Quorum;
import dev.tidewater.broker.KafkaCalls.View;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Broker 0 of three looks at the cluster once in each second of a made-up time.
class ClockStepTest {
    private static final long DAY_MS = 86_400_000;
    private static final List<Integer> ALL = List.of(0, 1, 2);
    private static final Report SOUND = new Report("ours", true, null, LogEnd.NOTHING, 0, 1, Set.of());
    private static final Report EMPTY = new Report(null, false, null, LogEnd.NOTHING, 0, 0, Set.of());
    private static final Map<Integer, Report> OTHERS = Map.of(1, SOUND, 2, SOUND);
    private static final LongFunction<Look> WELL = committing(OTHERS, view(ALL, ALL));
    private static final List<View> WITHOUT_IT = view(List.of(1, 2), List.of(1));
    private static final List<View> WITHOUT_ANOTHER = view(ALL, List.of(0, 1));
    private static final LongFunction<Look> NEEDED = committing(OTHERS, WITHOUT_ANOTHER);
    private static final LongFunction<Look> FENCED = committing(OTHERS, WITHOUT_IT);

    private final List<InetSocketAddress> unused = Collections.nCopies(3, InetSocketAddress.createUnresolved("b", 1));
    private long wallMs = 1_800_000_000_000L;
    private long metadataEnd;
    private final ClockStep step = new ClockStep(new Members(0, 3, unused, unused), wallMs);

    @Test
    void itRestartsWhileAllAreWellAndBeforeTheNextBrokerWould() {
        ClockStep next = new ClockStep(new Members(1, 3, unused, unused), wallMs);
        wallMs -= DAY_MS;
        next.onClock(wallMs);
        assertThat(restartsWithin(5, WELL)).isTrue();
        for (long end = 1; end <= 7; end++) {
            assertThat(next.onLook(committing(Map.of(0, SOUND, 2, SOUND), view(ALL, ALL))
                            .apply(end)))
                    .isFalse();
        }
    }

    /// Broker 2 is behind. This one is fenced, it is out of sync, nobody leads, it does not fetch, or it commits
    /// nothing.
    static Stream<LongFunction<Look>> leftOut() {
        return Stream.of(
                FENCED,
                committing(OTHERS, view(ALL, List.of(1))),
                _ -> seemingWell(),
                end -> seemingWell(new Quorum(1, 1, end, Map.of(0, 7L, 1, end, 2, end))),
                _ -> seemingWell(new Quorum(0, 1, 9_000, Map.of(0, 9_000L, 1, 9_000L, 2, 9_000L))));
    }

    @ParameterizedTest
    @MethodSource("leftOut")
    void whileAnotherIsBehindItRestartsOnlyOnceItIsLeftOut(LongFunction<Look> look) {
        wallMs -= DAY_MS;
        assertThat(restartsWithin(3_600, NEEDED)).isFalse();
        assertThat(restartsWithin(10, look)).isTrue();
    }

    @Test
    void notForAnotherBrokersFaultOrForShortAbsences() {
        wallMs -= DAY_MS;
        assertThat(restartsWithin(60, committing(OTHERS, view(List.of(0, 1), List.of(0, 1)))))
                .isFalse();
        for (int election = 0; election < 10; election++) {
            assertThat(restartsWithin(3, FENCED)).isFalse();
            assertThat(restartsWithin(1, NEEDED)).isFalse();
        }
    }

    @Test
    void norUnlessItsClockIsFarBehindWhatItOnceShowed() {
        for (long byMs : List.of(0L, -7_000L, DAY_MS)) {
            wallMs += byMs;
            assertThat(restartsWithin(60, FENCED)).isFalse();
        }
        wallMs -= DAY_MS;
        assertThat(restartsWithin(60, NEEDED)).isFalse();
        wallMs += DAY_MS;
        assertThat(restartsWithin(60, FENCED)).isFalse();
    }

    @Test
    void norWhileAnotherControllerIsAbsentOrHasABadDisk() {
        wallMs -= DAY_MS;
        for (Map<Integer, Report> others : List.of(Map.of(1, SOUND), Map.of(1, SOUND, 2, EMPTY))) {
            assertThat(restartsWithin(60, committing(others, WITHOUT_IT))).isFalse();
        }
        assertThat(restartsWithin(10, FENCED)).isTrue();
    }

    private boolean restartsWithin(int seconds, LongFunction<Look> look) {
        for (int second = 0; second < seconds; second++) {
            wallMs += 1_000;
            metadataEnd += 2;
            step.onClock(wallMs);
            if (step.onLook(look.apply(metadataEnd))) {
                return true;
            }
        }
        return false;
    }

    /// What it finds for each end of the metadata log, when all three have all of that.
    private static LongFunction<Look> committing(Map<Integer, Report> others, List<View> views) {
        return end -> new Look(List.of(new Quorum(1, 1, end, Map.of(0, end, 1, end, 2, end))), others, views);
    }

    private static Look seemingWell(Quorum... quorums) {
        return new Look(List.of(quorums), OTHERS, WITHOUT_ANOTHER);
    }

    private static List<View> view(List<Integer> live, List<Integer> inSync) {
        PartitionState state = new PartitionState(new Partition("t", "id", 0, ALL), 1, inSync);
        return List.of(new View("ours", Set.copyOf(live), List.of(state)));
    }
}
