package dev.tidewater.core.bin;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/// The stored form of an [Agenda]: its pages, and what a checkpoint captures of the rest.
public final class AgendaFormat {
    public static final int PAGE_BYTES = 8 << 10;

    public interface Taker {
        void take(long timeMs, Slice entry);
    }

    /// Some entries that are kept in a cell.
    ///
    /// @param floor none of its entries for `firstMs` lies below it. It is not stored.
    public record Page(long firstMs, Floor floor, long number) implements Comparable<Page> {
        public static final Floor UNKNOWN = Floor.OF_TIMERS;

        @Override
        public int compareTo(Page other) {
            int order = firstMs != other.firstMs ? Long.compare(firstMs, other.firstMs) : floor.compareTo(other.floor);
            return order != 0 ? order : Long.compare(number, other.number);
        }

        /// The earliest that it may start with.
        long firstTurn() {
            return floor.isAmongTimers() ? Turn.ofTimers(firstMs) : Turn.ofRecords(firstMs);
        }

        public Slice cell() {
            return cellOf(number);
        }
    }

    /// Pages count up from 0, and the negative numbers are a [BoundedCover]'s.
    static Slice cellOf(long number) {
        return Slice.of(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(CellNames.AGENDA_STATE)
                .putLong(number)
                .array());
    }

    private AgendaFormat() {}

    public static void writeEntry(ByteWriter out, long timeMs, Slice entry) {
        out.putVarint(timeMs);
        out.putVarint(entry.length());
        entry.copyTo(out);
    }

    public static void readEntries(ByteReader in, Taker taker) {
        Slice entry = new Slice();
        while (in.remaining() > 0) {
            long timeMs = in.getVarint();
            taker.take(timeMs, in.getBytes((int) in.getVarint(), entry));
        }
    }

    /// Shows the entries that a capture wrote. Those in pages are not among them.
    public static void readCaptured(ByteReader in, Taker taker) {
        var _ = in.getVarint();
        readPages(in, _ -> {});
        readEntries(in, taker);
    }

    public static void writePages(ByteWriter out, long written, List<Page> index) {
        out.putVarint(written);
        out.putVarint(index.size());
        for (Page page : index) {
            out.putVarint(page.firstMs());
            out.putVarint(page.number());
        }
    }

    static void readPages(ByteReader in, Consumer<Page> taker) {
        for (long left = in.getVarint(); left > 0; left--) {
            taker.accept(new Page(in.getVarint(), Page.UNKNOWN, in.getVarint()));
        }
    }
}
