package dev.tidewater.core.worker.cursor;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Turn;
import dev.tidewater.core.state.Prefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The waiting records that are due within a span of time, taken bin by bin as a [Sweep] takes events. It says which
/// bin goes next, and has the state of the next few records brought near. This changes no result.
///
/// The span ends before a crowd or an entry that has to wait, so that neither delays what is earlier in other bins.
final class AgendaBlock {
    /// In a backlog, the lane's frontier moves on in steps of up to this.
    private static final long SPAN_MS = 128;

    private final BinRunner runner;
    private final CursorMembers members;
    private final Alarms alarms;
    private final int[] keyHashes = new int[Prefetcher.MAX_EXPECTED];
    private final @Nullable Bin[] bins = new Bin[Prefetcher.MAX_EXPECTED];

    private long throughMs = -1;
    /// The bin that it has come to.
    private int current;

    /// How many of the records that were brought near have yet to be applied, and the bin of the last.
    private int toldLeft;

    private int toldThroughBin;

    AgendaBlock(BinRunner runner, CursorMembers members, Alarms alarms) {
        this.runner = runner;
        this.members = members;
        this.alarms = alarms;
    }

    /// The bin to work on, given that something is due before a time. Timers that come first go by their turns.
    int nextBin(long dueBeforeMs) {
        long firstMs = Turn.timeMs(alarms.firstTurn());
        if (!Turn.isOfRecords(alarms.firstTurn())) {
            return alarms.firstBin();
        }
        if (firstMs > throughMs) {
            throughMs = Math.min(firstMs + SPAN_MS, dueBeforeMs) - 1;
            beginAgain();
        }
        while (true) {
            int number = alarms.dueBy(throughMs, current);
            if (number < 0) {
                beginAgain();
            } else if (!binOf(number).isNextCrowded() || !endBefore(number)) {
                current = number;
                return number;
            }
        }
    }

    private void beginAgain() {
        current = 0;
        toldLeft = 0;
    }

    /// Ends the span before a bin's next entry. Returns false if no bin has anything earlier.
    boolean endBefore(int number) {
        long itsMs = Turn.timeMs(alarms.turnOf(number));
        boolean isLater = itsMs > Turn.timeMs(alarms.firstTurn());
        throughMs = isLater ? Math.min(throughMs, itsMs - 1) : throughMs;
        return isLater;
    }

    /// Prepares for up to so many of the items that a bin has due. Returns how many to apply before the next call.
    int prepare(int first, int items) {
        if (!Turn.isOfRecords(alarms.turnOf(first))) {
            return items;
        }
        if (toldLeft <= 0 || first > toldThroughBin) {
            tellFrom(first, lastMsFor(first));
        }
        return Math.min(items, toldLeft > 0 ? toldLeft : bins.length);
    }

    /// How far a bin may go at once.
    long lastMsFor(int number) {
        return Math.max(throughMs, Turn.timeMs(alarms.turnOf(number)));
    }

    /// It stops at a bin whose next records are in a page. Bins that add no key are counted too.
    private void tellFrom(int first, long lastMs) {
        toldLeft = 0;
        for (int number = first, seen = 0; number >= 0 && Math.max(toldLeft, seen) < bins.length; seen++) {
            Bin bin = binOf(number);
            int from = toldLeft;
            toldLeft = runner.addNextKeys(bin, lastMs, keyHashes, from);
            toldThroughBin = number;
            Arrays.fill(bins, from, toldLeft, bin);
            number = bin.hasPageBy(lastMs) ? -1 : alarms.dueBy(lastMs, number + 1);
        }
        runner.expect(bins, keyHashes, 0, toldLeft);
        Arrays.fill(bins, 0, toldLeft, null);
    }

    void onApplied(int records) {
        toldLeft -= records;
    }

    private Bin binOf(int number) {
        return CursorMembers.binOf(requireNonNull(members.get(number)));
    }
}
