package dev.tidewater.core.bin;

import org.jspecify.annotations.Nullable;

/// Keeps the forecasts for one of a bin's moments true, and within a limit of memory.
///
/// A timer reads only its key's cells. So a forecast stands if it is for the key's first timer in the moment, and no
/// input of that key has been committed since. There is one moment at a time, so no forecast undoes another.
final class Forecasts {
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

    /// The index of a further timer to forecast in a sorted moment that is not due, or -1.
    int nextIn(Moment wanted) {
        if (moment == null) {
            moment = wanted;
            timeMs = wanted.timeMs;
            next = 0;
            bytes = 0;
        }
        while (wanted.equals(moment) && next < wanted.size() && bytes < limitBytes) {
            int index = next++;
            if (wanted.outcome(index) == null
                    && (index == 0 || !Entries.haveSameKey(wanted.entry(index - 1), wanted.entry(index)))) {
                return index;
            }
        }
        return -1;
    }

    void add(Moment in, int index, Outcome.Forecast forecast) {
        in.setOutcome(index, forecast);
        bytes += forecast.bytes();
    }

    /// `prefix` is what the key's timers start with.
    void makeVoid(byte[] prefix) {
        Moment current = moment;
        if (current != null) {
            int index = current.firstWaiting(prefix);
            if (index >= 0 && current.outcome(index) instanceof Outcome.Forecast forecast) {
                forecast.makeVoid();
            }
        }
    }

    void onFinished(Moment finished) {
        if (finished.equals(moment)) {
            moment = null;
            timeMs = -1;
        }
    }
}
