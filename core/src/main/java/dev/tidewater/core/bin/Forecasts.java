package dev.tidewater.core.bin;

import dev.tidewater.core.log.Slice;
import org.jspecify.annotations.Nullable;

/// Keeps the forecasts for one of a source bin's moments true, and within a limit of memory.
///
/// A timer reads only its key's cells. So a forecast stands if it is for the key's only timer in the moment, and no
/// input of that key has been committed since. There is one moment at a time, so no forecast undoes another.
///
/// The moment takes two [Turn]s. The first produces its output, and the second runs the timers that were forecast.
final class Forecasts {
    private static final int OVERHEAD_BYTES = 48;

    /// How many of the moment's remaining entries have had their output produced.
    int produced;

    private final int limitBytes;
    private @Nullable Moment moment;
    private long timeMs = -1;
    private int next;
    private long bytes;

    Forecasts(int limitBytes) {
        this.limitBytes = limitBytes;
    }

    /// An input from before this time has to [#makeVoid] its key's forecast. Any other comes after the key's timer.
    long timeMs() {
        return timeMs;
    }

    boolean isInSecondTurn() {
        return produced > 0 && moment != null && produced == moment.size();
    }

    /// The index of a further timer to forecast in a sorted moment that is not due, or -1.
    int nextIn(Moment wanted) {
        if (moment == null) {
            moment = wanted;
            timeMs = wanted.timeMs;
            next = 0;
            bytes = 0;
        }
        while (wanted.equals(moment) && next < wanted.size() && bytes < limitBytes) {
            if (wanted.outcome(next) instanceof Outcome.Forecast forecast && !forecast.isVoid) {
                next++;
                continue;
            }
            int index = next;
            next = wanted.afterRepeats(index);
            if (!sharesKey(wanted, index) && !sharesKey(wanted, next)) {
                return index;
            }
        }
        return -1;
    }

    /// Has [#nextIn] go through the moment again, for the timers whose forecasts have become void.
    void rewind() {
        next = 0;
    }

    /// Whether there is an entry at this index, with the key of the one before.
    private static boolean sharesKey(Moment in, int index) {
        return index > 0 && index < in.size() && Entries.haveSameKey(in.entry(index - 1), in.entry(index));
    }

    void add(Moment in, int index, Outcome.Forecast forecast) {
        in.setOutcomeIn(in.place(index), forecast);
        bytes += forecast.output.length + OVERHEAD_BYTES;
    }

    /// `prefix` is what the key's timers start with.
    void makeVoid(Slice prefix) {
        Moment current = moment;
        if (current != null) {
            long place = current.firstWaiting(prefix);
            if (place >= 0 && current.outcomeIn(place) instanceof Outcome.Forecast forecast) {
                bytes -= forecast.isVoid ? 0 : forecast.output.length + OVERHEAD_BYTES;
                forecast.isVoid = true;
            }
        }
    }

    void onRemoved(Moment from, int count) {
        if (from.equals(moment)) {
            produced -= count;
            if (from.size() == 0) {
                moment = null;
                timeMs = -1;
            }
        }
    }
}
