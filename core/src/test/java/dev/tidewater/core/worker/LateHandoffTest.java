package dev.tidewater.core.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.tenure.Handoff;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Two bins whose handoff has missed its time, one of them with a crowd of timers. Each has to be released at a time
/// that is true for all of its sinks. The simulation seldom makes a handoff late at just that moment.
class LateHandoffTest {
    private static final int KEYS = 3_000;
    private static final long CLOSING_MS = 500;
    private static final long PLANNED_MS = CLOSING_MS - 100;
    private static final long LATE_MS = CLOSING_MS + 100;
    private static final long MUCH_LATER_MS = 50_000;
    private static final int RINGS = 2;

    private final Ringing job = new Ringing();
    private final LaneRig rig = new LaneRig(job, 2);
    private boolean areEventsCold;
    private boolean areTimersCold;
    private final Holding crowded = rig.hold(0, () -> job.isRinging ? areTimersCold : areEventsCold, _ -> {});
    private final Holding plain = rig.hold(1, () -> false, _ -> {});
    private final Handoff handoff = new Handoff(rig.context, rig.outlet, 1, List.of(crowded, plain), PLANNED_MS);
    private int keys;

    @BeforeEach
    void setTimersAndAnnounce() {
        Cut start = new Cut(0, List.of(0L, 0L, 0L, 0L), List.of(0, 0, 0, 0));
        crowded.start(new Ownership(1, start));
        plain.start(new Ownership(1, start));
        IntStream.range(0, KEYS).forEach(_ -> append(crowded, 1));
        rig.nowMs = 1;
        work(512);
        assertThat(handoff.announce(rig.nowMs)).isNotNull();
    }

    @Test
    void timersThatEventsHavePassedFireFirst() {
        passTimers();

        assertThat(releaseAt(MUCH_LATER_MS).bins()).isEqualTo(BinSet.of(1));
        assertCutsAfterTheCrowd(releaseAt(MUCH_LATER_MS));
    }

    @Test
    void aBinThatCannotFireThemIsKeptAndHoldsUpNoOther() {
        areTimersCold = true;
        passTimers();

        assertThat(releaseAt(MUCH_LATER_MS).bins()).isEqualTo(BinSet.of(1));
        assertThat(tryReleaseAt(MUCH_LATER_MS)).isNull();
        assertThat(handoff.isOver()).isFalse();

        areTimersCold = false;
        assertCutsAfterTheCrowd(releaseAt(MUCH_LATER_MS));
    }

    @Test
    void aTimeThatHasPassedEndsNoTenure() {
        areTimersCold = true;
        passTimers();
        handoff.onRecord(rig.cursor, new Control.Handoff(BinSet.range(0, 2), 1, PLANNED_MS));

        assertThat(releaseAt(rig.nowMs).bins()).isEqualTo(BinSet.of(1));
        areTimersCold = false;
        assertCutsAfterTheCrowd(releaseAt(rig.nowMs));
    }

    @Test
    void aBinThatHasSentOutputOfTheAgreedMillisecondIsNotReleasedAsAgreed() {
        append(plain, PLANNED_MS);
        work(512);
        handoff.onRecord(rig.cursor, new Control.Handoff(BinSet.range(0, 2), 1, PLANNED_MS));

        LedgerRecord.Released released = releaseAt(rig.nowMs);
        assertThat(released.cuts()).map(Cut::timeMs).containsOnly(PLANNED_MS);
        assertThat(released.agreedMs()).isZero();
    }

    @Test
    void aBinThatStopsLaterWaitsForItsOwnAcknowledgements() {
        passTimers();
        rig.log.cutOff();
        assertThat(tryReleaseAt(MUCH_LATER_MS)).isNull();
        work(512);
        assertThat(tryReleaseAt(MUCH_LATER_MS)).isNull();
        rig.log.heal();

        assertThat(releaseAt(MUCH_LATER_MS).bins()).isEqualTo(BinSet.of(1));
        assertCutsAfterTheCrowd(releaseAt(MUCH_LATER_MS));
    }

    @Test
    void aBinThatIsUnloadedBeforeTheyFireIsKept() {
        passTimers();
        crowded.unload();

        assertThat(releaseAt(MUCH_LATER_MS).bins()).isEqualTo(BinSet.of(1));
        assertThat(tryReleaseAt(MUCH_LATER_MS)).isNull();
    }

    @Test
    void aBinThatIsUnloadedAfterTheyHaveFiredIsReleasedAtOnce() {
        passTimers();
        work(512);
        crowded.unload();

        assertCutsAfterTheCrowd(releaseAt(MUCH_LATER_MS));
    }

    @Test
    void aBinThatIsAheadOnADetourDoesNotWaitForTheColdOne() {
        areEventsCold = true;
        append(crowded, 2);
        append(plain, 3);
        work(512);
        assertThat(rig.cursor.timeMs()).isEqualTo(2);

        assertThat(releaseAt(MUCH_LATER_MS).cuts()).map(Cut::timeMs).containsExactly(2L, 3L);
    }

    private void passTimers() {
        rig.nowMs = LATE_MS;
        append(plain, CLOSING_MS - 1);
        rig.cursor.advance(Long.MAX_VALUE, 1);
        append(crowded, LATE_MS);
        work(1);
        assertThat(crowded.hasPassedTimers()).isTrue();
    }

    private void assertCutsAfterTheCrowd(LedgerRecord.Released released) {
        assertThat(released.cuts().getFirst().timeMs()).isEqualTo(LATE_MS);
        assertThat(released.cuts().getFirst().ordinals().get(RINGS)).isEqualTo(KEYS);
        assertThat(handoff.isOver()).isTrue();
    }

    private LedgerRecord.Released releaseAt(long nowMs) {
        return requireNonNull(tryReleaseAt(nowMs));
    }

    private LedgerRecord.@Nullable Released tryReleaseAt(long nowMs) {
        LedgerRecord.Released released = null;
        for (int i = 0; i < KEYS && released == null; i++) {
            released = handoff.advance(nowMs);
        }
        return released;
    }

    private void work(int items) {
        IntStream.range(0, 100).forEach(_ -> rig.cursor.advance(Long.MAX_VALUE, items));
    }

    private void append(Holding holding, long timeMs) {
        byte[] key;
        do {
            key = Integer.toString(keys++).getBytes(UTF_8);
        } while (rig.context.layout().stage(0).binOf(KeyHash.of(key, 0, key.length)) != holding.number);
        rig.append(timeMs, key);
    }

    /// The first events set a timer each.
    private static final class Ringing extends EchoAndRing {
        private static final ValueState<Long> STORED = new ValueState<>("stored", Codecs.longs());

        boolean isRinging;

        @Override
        public List<State> states() {
            return List.of(STORED);
        }

        @Override
        public void onEvent(byte[] value, Context<byte[], Long> context) {
            isRinging = false;
            if (context.get(STORED) == null && context.timeMs() == 1) {
                context.setTimer(CLOSING_MS, 0);
            }
        }

        @Override
        public void onTimer(long tag, Context<byte[], Long> context) {
            isRinging = true;
            if (context.get(STORED) == null) {
                context.emit(tag);
            }
        }
    }
}
