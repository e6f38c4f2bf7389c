package dev.tidewater.core.worker.output;

import dev.tidewater.core.log.Appender;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/// The records that had been appended at some moment. It has passed once the log has acknowledged them all.
public final class AckBarrier {
    private final Appender[] appenders;
    private final IntToLongFunction counts;
    private final long[] marks;
    private int awaited;

    public AckBarrier(Appender[] appenders) {
        this(appenders, i -> appenders[i].appended());
    }

    /// @param counts says for an appender's index how many of its records to wait for
    AckBarrier(Appender[] appenders, IntToLongFunction counts) {
        this.appenders = appenders;
        this.counts = counts;
        this.marks = new long[appenders.length];
        mark();
    }

    private void mark() {
        Arrays.setAll(marks, counts);
    }

    /// Has it stand behind records that have yet to be appended. [#onAppended] follows once they are.
    public void awaitMore() {
        awaited++;
    }

    public void onAppended() {
        awaited--;
        mark();
    }

    public boolean hasPassed() {
        for (int i = 0; i < marks.length; i++) {
            if (appenders[i].acknowledged() < marks[i]) {
                return false;
            }
        }
        return awaited == 0;
    }
}
