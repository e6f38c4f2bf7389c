package dev.tidewater.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.guard.Failure;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.core.model.Writer;
import org.junit.jupiter.api.Test;

class HungCallsTest {
    private static final long KEY = 7;

    private final HungCalls calls = new HungCalls();
    private final Rejections rejections = new Rejections();

    @Test
    void aWaitIsBlamedOnItsInputOnceTwoWorkersHaveHungInThatMethodAtAboutOneTime() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "b", 0, "write");
        hang(3, "b", HungCalls.RELATED_MS + 1, "read", 6);
        assertThat(calls.blame(first, "a", rejections)).isNull();

        hang(4, "b", 1, "read", 6);
        assertThat(calls.blame(first, "a", rejections)).isEqualTo(Failure.Blame.LIKELY);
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
    void anInputRunsAgainIfAnotherOfItsKeyHasBeenRejectedSince() {
        HungCall first = hang(1, "a", 0, "read");
        hang(2, "b", 0, "read");
        rejections.add(new Rejection(0, InputId.of(4, new byte[0]), 0, "", "", KEY, "", null));

        assertThat(calls.blame(first, "a", rejections)).isNull();
    }

    private HungCall hang(long writer, String worker, long atMs, String method) {
        return hang(writer, worker, atMs, method, 5);
    }

    private HungCall hang(long writer, String worker, long atMs, String method, long inputMs) {
        HungCall call = new HungCall(
                new Writer(writer, worker, 0),
                atMs,
                0,
                inputMs,
                InputId.of(inputMs, new byte[0]),
                KEY,
                null,
                new Hang("", method, "", false));
        calls.add(call);
        return call;
    }
}
