package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.guard.Failure;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.api.guard.Limits;
import dev.tidewater.core.model.Writer;
import dev.tidewater.testing.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HungCallsTest {
    private static final long KEY = 7;

    private final HungCalls calls = new HungCalls();
    private final Rejections rejections = new Rejections();

    @Test
    void aWaitIsBlamedOnItsInputOnlyOnceTwoWorkersHaveHungOnThatInput() {
        HungCall first = hang(1, "a", 0, "read");
        HungCall other = hang(2, "b", 1, "read", 6);
        hang(3, "c", 2, "read", 7);
        assertThat(calls.blame(first, "a", rejections)).isNull();

        hang(4, "b", 3, "read");
        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.LIKELY);
        assertThat(calls.blame(other, "a", rejections)).isNull();
    }

    @Test
    void hangsOnOneInputCountTogetherHoweverLongTheReplayBetweenThemTook() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "b", 10 * HungCalls.RELATED_MS, "read");

        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.LIKELY);
    }

    @Test
    void aWorkerThatHasHungAloneInThreeProcessesBlamesItsMachine() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "a", 0, "read");
        hang(2, "a", 0, "read");
        assertThat(calls.blame(first, "a", rejections)).isNull();

        hang(3, "a", 0, "read");
        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.MACHINE);
        assertThat(calls.blame(first, "b", rejections)).isNull();
    }

    @Test
    void onlyHangsInOneMethodAtAboutOneTimeCountAgainstAMachine() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "a", 1, "read", 6);
        hang(3, "a", 2, "write", 7);
        hang(4, "a", HungCalls.RELATED_MS + 1, "read", 8);
        assertThat(calls.blame(first, "a", rejections)).isNull();

        hang(5, "a", HungCalls.RELATED_MS, "read", 9);
        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.MACHINE);
    }

    @Test
    void aWaitForABusyPoolIsBlamedOnItsInputInASecondProcessOfTheSameWorker() {
        Hang inPool = new Hang("", "join", "", false, true, false);
        HungCall first = hang(1, "a", 0, inPool, 5);
        assertThat(calls.blame(first, "a", rejections)).isNull();

        hang(2, "a", 1, inPool, 5);
        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.LIKELY);
    }

    @Test
    void aWaitForAPoolProvesNothingUntilItsInputHasHungAlone() {
        Hang crowded = new Hang("", "join", "", false, true, true);
        for (int process = 0; process < 4; process++) {
            hang(2L * process, "worker-" + process % 2, 0, crowded, 5);
            hang(2L * process + 1, "worker-" + process % 2, 0, crowded, 6);
        }
        HungCall alone = hang(8, "worker-0", 0, new Hang("", "join", "", false, true, false), 6);

        assertThat(calls.all())
                .filteredOn(call -> calls.blame(call, "worker-0", rejections) != null)
                .containsExactly(alone);
        assertThat(calls.blame(alone, "worker-0", rejections)).isEqualTo(Failure.Blame.LIKELY);
    }

    @Test
    void norDoesALoopOrAWaitInNativeCodeBesideAnotherLongCall() {
        HungCall loop = hang(1, "a", 0, new Hang("", "poll", "", true, false, true), 6);
        hang(2, "a", 0, new Hang("", "read", "", false, false, true), 5);
        HungCall read = hang(3, "b", 0, "read");

        assertThat(calls.blame(loop, "a", rejections)).isNull();
        assertThat(calls.blame(read, "a", rejections)).isNull();
    }

    @Test
    void anInputRunsAgainIfAnotherOfItsKeyHasBeenRejectedSince() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "b", 0, "read");
        rejections.add(new Rejection(0, InputId.of(4, new byte[0]), 0, "", "", KEY, "", null));

        assertThat(calls.blame(first, "a", rejections)).isNull();
    }

    @Test
    @KnownBug(id = "K1-38", failsWith = "the time spent in hangs")
    void fiveInputsThatHangAreDecidedWithinThirtySeconds() {
        int hangs = 0;
        for (int input = 0; input < 5; input++) {
            HungCall call;
            do {
                hangs++;
                call = hang(hangs, "worker-" + hangs % 2, 0, "read", input);
            } while (!calls.isProven(call));
        }
        assertThat(Limits.USUAL.time().multipliedBy(hangs))
                .as("the time spent in hangs")
                .isLessThanOrEqualTo(Duration.ofSeconds(30));
    }

    private HungCall hang(long writer, String worker, long atMs, String method) {
        return hang(writer, worker, atMs, method, 5);
    }

    private HungCall hang(long writer, String worker, long atMs, String method, long inputMs) {
        return hang(writer, worker, atMs, new Hang("", method, "", false), inputMs);
    }

    private HungCall hang(long writer, String worker, long atMs, Hang hang, long inputMs) {
        HungCall call = new HungCall(
                new Writer(writer, worker, 0), atMs, 0, inputMs, InputId.of(inputMs, new byte[0]), KEY, null, hang);
        calls.add(call);
        return call;
    }
}
