package dev.tidewater.state.restore;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.state.format.CellReader;
import dev.tidewater.state.memory.Cell;
import java.io.BufferedOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/// Sorts the cells of a stage by bin and hash, in a bounded heap. Each thread fills an [Intake], which moves sorted
/// *segments* to a scratch file. Neighbouring bins form a *group*, and each group's segments are merged by themselves.
final class CellSorter implements AutoCloseable {
    /// A cell is kept as its bin, its length, its hash, and the bytes that it has in a run.
    private static final int HEAD_BYTES = 3 * Integer.BYTES;

    private static final int LEAST_READ_BYTES = 4 << 10;
    private static final int MOST_IO_BYTES = 256 << 10;

    /// Is shown cells, each only for the call.
    interface Taker {
        void take(int bin, CellReader cell) throws IOException;
    }

    private record Segment(FileChannel file, long from, long to) {}

    private final Path scratch;
    private final int heapBytes;
    private final long seed;
    private final IntUnaryOperator groupOf;
    private final AtomicLongArray binBytes;
    private final List<FileChannel> files = new ArrayList<>();
    private final Map<Integer, List<Segment>> segments = new HashMap<>();

    /// @param heapBytes what each intake and each merge may hold
    CellSorter(Path scratch, int heapBytes, long seed, int bins, IntUnaryOperator groupOf) {
        this.scratch = scratch;
        this.heapBytes = heapBytes;
        this.seed = seed;
        this.groupOf = groupOf;
        this.binBytes = new AtomicLongArray(bins);
    }

    long bytesOf(int bin) {
        return binBytes.get(bin);
    }

    /// Its file has no name once it is open, so not even a kill leaves it behind.
    synchronized Intake intake() throws IOException {
        files.add(FileChannel.open(
                Files.createTempFile(scratch, "tidewater-restore-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE));
        return new Intake(files.getLast());
    }

    private synchronized void add(int group, Segment segment) {
        segments.computeIfAbsent(group, _ -> new ArrayList<>()).add(segment);
    }

    private synchronized List<Segment> segmentsOf(int group) {
        return segments.getOrDefault(group, List.of());
    }

    /// Takes cells on one thread.
    final class Intake {
        private final FileChannel file;
        private final ByteWriter cells = new ByteWriter();
        private final CellReader cell = new CellReader();

        /// For each bin, its cells' hashes in the upper halves and their places in the lower.
        private final Map<Integer, LongStream.Builder> places = new HashMap<>();

        private Intake(FileChannel file) {
            this.file = file;
        }

        void put(int bin, Slice name, Slice value) throws IOException {
            cell.hash = Cell.hash(seed, name.array(), name.offset(), name.length());
            cell.key.set(name.array(), name.offset(), name.length());
            cell.value.set(value.array(), value.offset(), value.length());
            int at = cells.reserve(HEAD_BYTES);
            cell.copyTo(cells);
            cells.setInt(at, bin);
            cells.setInt(at + Integer.BYTES, cells.length() - at - HEAD_BYTES);
            cells.setInt(at + 2 * Integer.BYTES, cell.hash);
            places.computeIfAbsent(bin, _ -> LongStream.builder()).add((long) cell.hash << Integer.SIZE | at);
            if (cells.length() >= heapBytes) {
                flush();
            }
        }

        void flush() throws IOException {
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(file), MOST_IO_BYTES);
            for (Map.Entry<Integer, List<Integer>> group : places.keySet().stream()
                    .sorted()
                    .collect(Collectors.groupingBy(groupOf::applyAsInt))
                    .entrySet()) {
                long from = file.position();
                for (int bin : group.getValue()) {
                    write(bin, out);
                }
                out.flush();
                add(group.getKey(), new Segment(file, from, file.position()));
            }
            cells.truncate(0);
        }

        private void write(int bin, OutputStream out) throws IOException {
            long[] order = requireNonNull(places.remove(bin)).build().toArray();
            Arrays.sort(order);
            ByteBuffer all = ByteBuffer.wrap(cells.array());
            long bytes = 0;
            for (long place : order) {
                int length = HEAD_BYTES + all.getInt((int) place + Integer.BYTES);
                out.write(cells.array(), (int) place, length);
                bytes += length;
            }
            binBytes.addAndGet(bin, bytes);
        }
    }

    /// Shows a group's cells by bin and hash. Every intake must have been flushed.
    void merge(int group, Taker taker) throws IOException {
        List<Segment> all = segmentsOf(group);
        Queue<SegmentReader> readers = new PriorityQueue<>();
        for (Segment segment : all) {
            SegmentReader reader =
                    new SegmentReader(segment, Math.clamp(heapBytes / all.size(), LEAST_READ_BYTES, MOST_IO_BYTES));
            if (reader.next()) {
                readers.add(reader);
            }
        }
        byte[] large = new byte[0];
        for (SegmentReader first; (first = readers.poll()) != null; ) {
            if (first.isLarge() && large.length < first.length) {
                large = new byte[first.length];
            }
            taker.take(first.bin, first.take(large));
            if (first.next()) {
                readers.add(first);
            }
        }
    }

    /// Knows only the head of its next cell, since the cells of all segments together may not fit the heap.
    private static final class SegmentReader implements Comparable<SegmentReader> {
        int bin;
        int length;

        private final CellReader cell = new CellReader();
        private final Segment segment;
        private final byte[] bytes;
        private final ByteBuffer window;
        private long position;
        private int hash;

        SegmentReader(Segment segment, int readBytes) {
            this.segment = segment;
            this.position = segment.from();
            this.bytes = new byte[(int) Math.min(readBytes, segment.to() - segment.from())];
            this.window = ByteBuffer.wrap(bytes, 0, 0);
        }

        boolean next() throws IOException {
            if (!window.hasRemaining() && position == segment.to()) {
                return false;
            }
            fill(HEAD_BYTES);
            bin = window.getInt();
            length = window.getInt();
            hash = window.getInt();
            return true;
        }

        boolean isLarge() {
            return length > bytes.length;
        }

        /// Reads the cell whose head it has. If that [#isLarge], it goes to the buffer that all readers share.
        CellReader take(byte[] large) throws IOException {
            if (isLarge()) {
                readFully(ByteBuffer.wrap(large, 0, length).put(window));
                cell.reset(large, 0, length);
            } else {
                fill(length);
                cell.reset(bytes, window.position(), length);
                window.position(window.position() + length);
            }
            var _ = cell.next();
            return cell;
        }

        private void fill(int needed) throws IOException {
            if (window.remaining() >= needed) {
                return;
            }
            window.compact();
            window.limit((int) Math.min(bytes.length, window.position() + segment.to() - position));
            readFully(window);
            window.flip();
        }

        private void readFully(ByteBuffer into) throws IOException {
            while (into.hasRemaining()) {
                int count = segment.file().read(into, position);
                if (count < 0) {
                    throw new EOFException("a scratch file has been cut short");
                }
                position += count;
            }
        }

        @Override
        public int compareTo(SegmentReader other) {
            return bin != other.bin ? Integer.compare(bin, other.bin) : Integer.compare(hash, other.hash);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        for (FileChannel file : files) {
            file.close();
        }
    }
}
