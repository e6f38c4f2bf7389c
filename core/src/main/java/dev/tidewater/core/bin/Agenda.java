package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/// A bin's future: its timers and, in a later stage, the records that wait for the frontier.
///
/// The heap holds a bounded part. The rest is kept in pages among the bin's cells, and comes back when it is due.
final class Agenda {
    static final long NEVER = Long.MAX_VALUE;
    private static final int PAGE_BYTES = 8 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 24;
    private static final int MOMENT_OVERHEAD_BYTES = 128;

    /// The entries for one time. They are sorted when the time comes, after which none is added.
    private static final class Moment {
        final List<byte[]> entries = new ArrayList<>();
        boolean sorted;
        int next;

        List<byte[]> rest() {
            return entries.subList(next, entries.size());
        }
    }

    private record Page(long firstMs, long number) implements Comparable<Page> {
        @Override
        public int compareTo(Page other) {
            return firstMs != other.firstMs ? Long.compare(firstMs, other.firstMs) : Long.compare(number, other.number);
        }

        Slice cell() {
            return Slice.of(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                    .putInt(Effects.AGENDA_STATE)
                    .putLong(number)
                    .array());
        }
    }

    private final BinState cells;
    private final int limitBytes;
    private final TreeMap<Long, Moment> moments = new TreeMap<>();
    private final TreeSet<Page> pages = new TreeSet<>();
    private long pagesWritten;
    private long heapBytes;
    private long spillAtBytes;
    private long nextMs = NEVER;

    Agenda(BinState cells, int limitBytes) {
        this.cells = cells;
        this.limitBytes = limitBytes;
        this.spillAtBytes = limitBytes;
    }

    /// The time of the first entry, or [#NEVER].
    long nextMs() {
        return nextMs;
    }

    void add(long timeMs, byte[] entry) {
        keep(timeMs, entry);
        if (heapBytes > spillAtBytes) {
            spill();
        }
    }

    private void keep(long timeMs, byte[] entry) {
        Moment moment = moments.get(timeMs);
        if (moment == null) {
            moment = new Moment();
            moments.put(timeMs, moment);
            heapBytes += MOMENT_OVERHEAD_BYTES;
        } else if (moment.sorted) {
            throw new AssertionError("an entry for " + timeMs + " came after that time had begun");
        }
        moment.entries.add(entry);
        heapBytes += entry.length + ENTRY_OVERHEAD_BYTES;
        nextMs = Math.min(nextMs, timeMs);
    }

    /// The entries left at [#nextMs], in order, or null while a page with some of them is being read.
    @Nullable
    List<byte[]> due() {
        if (!loadPages()) {
            return null;
        }
        Moment moment = moments.firstEntry().getValue();
        if (!moment.sorted) {
            moment.entries.sort(Arrays::compareUnsigned);
            moment.sorted = true;
        }
        return moment.rest();
    }

    /// Removes the first `count` of the [#due] entries.
    void remove(int count) {
        Moment moment = moments.firstEntry().getValue();
        for (int i = 0; i < count; i++) {
            heapBytes -= moment.entries.get(moment.next++).length + ENTRY_OVERHEAD_BYTES;
        }
        if (moment.next == moment.entries.size()) {
            moments.pollFirstEntry();
            heapBytes -= MOMENT_OVERHEAD_BYTES;
            spillAtBytes = Math.min(spillAtBytes, heapBytes + limitBytes);
            nextMs = Math.min(
                    moments.isEmpty() ? NEVER : moments.firstKey(),
                    pages.isEmpty() ? NEVER : pages.first().firstMs());
        }
    }

    private boolean loadPages() {
        if (pages.isEmpty() || pages.first().firstMs() > nextMs) {
            return true;
        }
        boolean complete = true;
        ByteWriter bytes = new ByteWriter();
        for (Page page : List.copyOf(pages.headSet(new Page(nextMs, Long.MAX_VALUE)))) {
            bytes.truncate(0);
            switch (cells.get(page.cell(), bytes)) {
                case COLD -> complete = false;
                case ABSENT -> throw new AssertionError(page + " is missing");
                case FOUND -> {
                    readEntries(new ByteReader().reset(bytes.array(), 0, bytes.length()));
                    cells.remove(page.cell());
                    pages.remove(page);
                }
            }
        }
        return complete;
    }

    /// Moves the latest entries to pages, until half of the limit is left or only a time that has begun.
    private void spill() {
        ArrayDeque<Map.Entry<Long, Moment>> leaving = new ArrayDeque<>();
        while (heapBytes > limitBytes / 2
                && !moments.isEmpty()
                && !moments.lastEntry().getValue().sorted) {
            Map.Entry<Long, Moment> last = moments.pollLastEntry();
            leaving.addFirst(last);
            heapBytes -= MOMENT_OVERHEAD_BYTES;
            last.getValue().entries.forEach(entry -> heapBytes -= entry.length + ENTRY_OVERHEAD_BYTES);
        }
        ByteWriter bytes = new ByteWriter();
        long firstMs = 0;
        for (Map.Entry<Long, Moment> moment : leaving) {
            for (byte[] entry : moment.getValue().entries) {
                firstMs = bytes.length() == 0 ? moment.getKey() : firstMs;
                writeEntry(bytes, moment.getKey(), entry);
                if (bytes.length() >= PAGE_BYTES) {
                    writePage(firstMs, bytes);
                }
            }
        }
        if (bytes.length() > 0) {
            writePage(firstMs, bytes);
        }
        spillAtBytes = Math.max(limitBytes, heapBytes + limitBytes / 2);
    }

    private void writePage(long firstMs, ByteWriter bytes) {
        Page page = new Page(firstMs, pagesWritten++);
        cells.put(page.cell(), new Slice().set(bytes));
        pages.add(page);
        bytes.truncate(0);
    }

    private static void writeEntry(ByteWriter out, long timeMs, byte[] entry) {
        out.putVarint(timeMs);
        out.putVarint(entry.length);
        out.putBytes(entry);
    }

    private void readEntries(ByteReader in) {
        Slice entry = new Slice();
        while (in.remaining() > 0) {
            long timeMs = in.getVarint();
            keep(timeMs, in.getBytes((int) in.getVarint(), entry).toArray());
        }
    }

    /// Takes the agenda as it is now, cheaply. The result writes it out, on any thread.
    Consumer<ByteWriter> capture() {
        long written = pagesWritten;
        List<Page> index = List.copyOf(pages);
        List<Map.Entry<Long, List<byte[]>>> near = new ArrayList<>(moments.size());
        moments.forEach((timeMs, moment) -> near.add(Map.entry(timeMs, new ArrayList<>(moment.rest()))));
        return out -> {
            out.putVarint(written);
            out.putVarint(index.size());
            for (Page page : index) {
                out.putVarint(page.firstMs());
                out.putVarint(page.number());
            }
            near.forEach(moment -> moment.getValue().forEach(entry -> writeEntry(out, moment.getKey(), entry)));
        };
    }

    /// Reads what a capture wrote, which takes up the rest of `in`.
    void restore(ByteReader in) {
        pagesWritten = in.getVarint();
        for (long left = in.getVarint(); left > 0; left--) {
            Page page = new Page(in.getVarint(), in.getVarint());
            pages.add(page);
            nextMs = Math.min(nextMs, page.firstMs());
        }
        readEntries(in);
    }
}
