package dev.tidewater.core.worker;

import com.sun.management.ThreadMXBean;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import java.lang.management.ManagementFactory;
import java.util.function.LongUnaryOperator;

/// Prints what can be counted for each event of EventCost. HarnessesTest puts limits on it.
/// Argument: an empty folder.
public final class EventCounts {
    private static long lookups;

    /// Counts the calls that find a cell by its name.
    private record Counted(BinState cells) implements BinState {
        public Lookup get(Slice cell, ByteWriter into) { lookups++; return cells.get(cell, into); }
        public void put(Slice cell, Slice value) { lookups++; cells.put(cell, value); }
        public void remove(Slice cell) { lookups++; cells.remove(cell); }
        public int lastPlace() { return cells.lastPlace(); }
        public boolean overwrite(int place, Slice value) { return cells.overwrite(place, value); }
        public long sizeBytes() { return cells.sizeBytes(); }
        public long missingBytes() { return cells.missingBytes(); }
        public boolean isWarm() { return cells.isWarm(); }
        public String damage() { return cells.damage(); }
        public void close() { cells.close(); }
    }

    public static void main(String[] args) throws Exception {
        LongUnaryOperator stage = EventCost.setUp(new String[] {args[0], "4", "256"}, Counted::new);
        stage.applyAsLong(600_000);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        lookups = 0;
        long before = threads.getCurrentThreadAllocatedBytes();
        double events = stage.applyAsLong(200_000);
        System.out.println("bytes=" + (threads.getCurrentThreadAllocatedBytes() - before) / events);
        System.out.println("lookups=" + lookups / events);
        System.exit(0);
    }
}
