package dev.tidewater.core.worker.cursor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.worker.LaneRig;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// The simulation seldom takes a checkpoint in the middle of a detour and then restores it, so that is checked here.
class DetourTest {
    private static final int RECORDS = 200;

    private final List<Long> applied = new ArrayList<>();
    private boolean isCold = true;

    @Test
    void aCursorIsSettledOnlyWhereItsBinsHaveAppliedExactlyTheRecordsBeforeIt() {
        Cursor cursor = rigWhoseFirstBinIsCold().cursor;
        for (int i = 0; i < RECORDS && !applied.contains(RECORDS - 1L); i++) {
            cursor.advance(Long.MAX_VALUE, 1);
        }
        assertThat(applied).as("the other bins pass the cold one").anyMatch(offset -> offset > cursor.position());
        isCold = false;
        while (cursor.position() < RECORDS) {
            assertThat(cursor.advance(Long.MAX_VALUE, 1)).isTrue();
            if (cursor.isSettled()) {
                assertThat(applied.stream().sorted())
                        .containsExactlyElementsOf(
                                LongStream.range(0, cursor.position()).boxed().toList());
            }
        }
        assertThat(cursor.isSettled()).isTrue();
    }

    @Test
    void aCursorThatTakesOverBinsWhichAreAheadIsNotSettled() {
        LaneRig rig = rigWhoseFirstBinIsCold();
        while (applied.stream().noneMatch(offset -> offset > rig.cursor.position())) {
            rig.cursor.advance(Long.MAX_VALUE, 1);
        }
        isCold = false;
        rig.cursor.advance(Long.MAX_VALUE, 1);
        assertThat(mergedWithAnother(rig).isSettled()).isFalse();
    }

    @Test
    void norIsOneThatTakesThemOverInTheMiddleOfARecord() {
        LaneRig rig = new LaneRig(new Reading(), 1);
        rig.hold(0, () -> isCold, _ -> {});
        rig.append(0, new byte[1]);
        rig.cursor.advance(Long.MAX_VALUE, 1);
        assertThat(mergedWithAnother(rig).isSettled()).isFalse();
    }

    private static Cursor mergedWithAnother(LaneRig rig) {
        Cursor arrived = rig.newCursor();
        arrived.advance(rig.cursor.position(), RECORDS);
        assertThat(arrived.isSettled()).isTrue();
        arrived.absorb(rig.cursor);
        return arrived;
    }

    @Test
    void aReplayThatOutputWaitsForAsksForCellsFarBeyondADetour() {
        int records = 5 * Lookahead.MAX_RECORDS;
        Reading job = new Reading();
        LaneRig rig = new LaneRig(job, 1);
        for (int offset = 0; offset < records; offset++) {
            rig.append(1, Integer.toString(offset).getBytes(UTF_8));
        }
        rig.hold(0, () -> isCold, output -> applied.add(output.offset));
        Runnable work = () -> IntStream.range(0, 100).forEach(_ -> rig.cursor.advance(Long.MAX_VALUE, 512));

        work.run();
        assertThat(job.keys).as("a follower").hasSize(Lookahead.MAX_RECORDS);
        rig.cursor.makePrompt();
        work.run();
        assertThat(job.keys).hasSize(records);
        assertThat(applied).isEmpty();

        isCold = false;
        work.run();
        assertThat(applied)
                .containsExactlyElementsOf(LongStream.range(0, records).boxed().toList());
    }

    @Test
    void freshEventsThatComeDuringAWaitAskForTheirCellsAtOnce() {
        Reading job = new Reading();
        LaneRig rig = new LaneRig(job, 1);
        rig.nowMs = 1;
        rig.hold(0, () -> isCold, output -> applied.add(output.offset));
        for (int offset = 0; offset < RECORDS; offset++) {
            rig.append(1, Integer.toString(offset).getBytes(UTF_8));
            rig.cursor.advance(Long.MAX_VALUE, 512);
            assertThat(job.keys).hasSize(offset + 1);
        }
        assertThat(applied).isEmpty();

        isCold = false;
        rig.cursor.advance(Long.MAX_VALUE, 512);
        assertThat(applied)
                .containsExactlyElementsOf(LongStream.range(0, RECORDS).boxed().toList());
    }

    @Test
    void freshEventsOfOtherBinsDoNotWaitForAColdOne() {
        LaneRig rig = rigWhoseFirstBinIsCold();
        rig.nowMs = 30;
        rig.cursor.advance(Long.MAX_VALUE, 512);
        List<Long> warm = List.copyOf(applied);
        appendAgain(rig);
        assertThat(applied).hasSize(2 * warm.size());

        rig.cursor.awaitSettling();
        rig.append(30, new byte[] {warm.getFirst().byteValue()});
        rig.cursor.advance(Long.MAX_VALUE, 512);
        assertThat(applied).as("while a checkpoint waits").hasSize(2 * warm.size());

        isCold = false;
        IntStream.range(0, 3).forEach(_ -> rig.cursor.advance(Long.MAX_VALUE, 512));
        assertThat(applied.stream().sorted())
                .containsExactlyElementsOf(
                        LongStream.rangeClosed(0, 2 * RECORDS).boxed().toList());
    }

    @Test
    void aBinThatJoinsDuringAWaitMissesNoRecord() {
        LaneRig rig = new LaneRig(new Reading(), 4);
        rig.nowMs = 30;
        IntStream.range(0, 3).forEach(number -> rig.hold(number, () -> isCold, _ -> {}));
        appendAgain(rig);
        long joinedAt = rig.cursor.position();
        rig.hold(3, () -> false, output -> applied.add(output.offset));
        appendAgain(rig);

        assertThat(applied).isSorted().anyMatch(offset -> offset < RECORDS).allMatch(offset -> offset > joinedAt);
    }

    private static void appendAgain(LaneRig rig) {
        for (int key = 0; key < RECORDS; key++) {
            rig.append(30, new byte[] {(byte) key});
            rig.cursor.advance(Long.MAX_VALUE, 512);
        }
    }

    /// The version begins with the record at offset 100. It is never loaded, so nothing from there on can run.
    @Test
    void noBinPassesAVersionThatARollbackAnnounces() {
        var announced = new Rollback.Announcement(100, List.of(new JobVersion(2, "second", 0, 0, List.of())));
        Rollback rollback = new Rollback(1, 0, null, List.of(), 0, null, List.of(), null, announced, null, null);
        Cursor cursor = rigWhoseFirstBinIsCold(new Rewinds(List.of(), List.of(rollback))).cursor;

        cursor.advance(Long.MAX_VALUE, 512);
        isCold = false;
        IntStream.range(0, 3).forEach(_ -> cursor.advance(Long.MAX_VALUE, 512));

        assertThat(applied).hasSize(100).allMatch(offset -> offset < 100);
    }

    private LaneRig rigWhoseFirstBinIsCold() {
        return rigWhoseFirstBinIsCold(Rewinds.NONE);
    }

    private LaneRig rigWhoseFirstBinIsCold(Rewinds rewinds) {
        LaneRig rig = new LaneRig(new Reading(), 4, 1 << 30, rewinds);
        for (int offset = 0; offset < RECORDS; offset++) {
            rig.append(1 + offset / 10, new byte[] {(byte) offset});
        }
        for (int number = 0; number < 4; number++) {
            boolean first = number == 0;
            rig.hold(number, () -> first && isCold, output -> applied.add(output.offset));
        }
        return rig;
    }

    private static final class Reading implements Job, KeyedFunction<byte[], byte[], Long> {
        private static final ValueState<Long> STORED = new ValueState<>("stored", Codecs.longs());

        final Set<String> keys = new HashSet<>();

        @Override
        public String name() {
            return "reading";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.bytes(), Codecs.bytes())
                    .process("read", this)
                    .sink("out", Codecs.longs());
        }

        @Override
        public List<State> states() {
            return List.of(STORED);
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            keys.add(new String(context.key(), UTF_8));
            context.emit(requireNonNullElse(context.get(STORED), 0L));
        }
    }
}
