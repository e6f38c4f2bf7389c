package dev.tidewater.core.coordinator.losses;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.ledger.Rejections;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.progress.Progress;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LostVersionsTest {
    private static final JobVersion SECOND = new JobVersion(2, "b", 2_000);
    private static final JobVersion THIRD = new JobVersion(3, "c", 3_000);
    private static final JobVersion LATE_THIRD = new JobVersion(3, "c", 3_500);
    private static final Footing POINT = footing(at(1_000));

    private final LostVersions versions = new LostVersions(Stream.of(SECOND, THIRD), List.of(), 9_000);

    @Test
    void aLaneThatHadHeardLateKeepsItsOwnTime() {
        assertThat(versions.lackedBy(POINT, footing(at(4_000, LATE_THIRD)), List.of()))
                .containsExactly(SECOND, LATE_THIRD);
    }

    @Test
    void butNotOneThatALeapGaveIt() {
        Footing leapt = footing(at(99_000, new JobVersion(3, "c", 99_001)));

        assertThat(versions.lackedBy(POINT, leapt, List.of())).containsExactly(SECOND, THIRD);
    }

    @Test
    void noVersionBeginsInACheckpointsPast() {
        Footing kept = footing(at(1_000), at(2_500));

        assertThat(versions.lackedBy(kept, kept, List.of())).containsExactly(new JobVersion(2, "b", 2_501), THIRD);
    }

    @Test
    void allBinsSkipTheVersionThatSomeDo() {
        Footing kept = footing(at(1_000), at(3_400, LATE_THIRD));

        assertThat(versions.lackedBy(kept, kept, List.of())).containsExactly(LATE_THIRD);
    }

    @Test
    void aBinGetsTheVersionThatReplacesTheOneItAwaits() {
        JobVersion sooner = new JobVersion(3, "c", 1_500);
        Footing kept = footing(at(1_000, SECOND), at(1_000, sooner));

        assertThat(versions.lackedBy(kept, kept, List.of())).containsExactly(sooner);
    }

    @Test
    void anExchangeGetsOnlyWhatSomeOfItsBinsHave() {
        Footing kept = footing(at(1_000), at(2_500, SECOND));

        assertThat(versions.lackedBy(kept, kept, List.of(POINT))).containsExactly(SECOND);
    }

    @Test
    void andWhatASenderHasForgotten() {
        assertThat(versions.lackedBy(POINT, POINT, List.of(POINT, footing(at(4_000, THIRD)))))
                .containsExactly(SECOND);
    }

    @Test
    void aVersionThatNoListHasIsTakenFromTheLaneThatBeganItFirst() {
        List<Footing> others = List.of(footing(at(4_000, LATE_THIRD)), footing(at(4_000, THIRD)));

        assertThat(new LostVersions(Stream.of(SECOND), others, 9_000).lackedBy(POINT, POINT, List.of()))
                .containsExactly(SECOND, THIRD);
    }

    private static Checkpoint at(long timeMs, JobVersion... known) {
        return new Checkpoint(CheckpointId.ORIGIN, 0, timeMs, List.of(), List.of(known));
    }

    private static Footing footing(Checkpoint... byBin) {
        List<Footing.Start> starts = IntStream.range(0, byBin.length)
                .mapToObj(bin -> new Footing.Start(BinSet.of(bin), byBin[bin], byBin[bin]))
                .toList();
        return new Footing(
                1, starts, List.of(), Rewinds.NONE, Progress.NONE, new Rejections.Stored(0, List.of(), Map.of()));
    }
}
