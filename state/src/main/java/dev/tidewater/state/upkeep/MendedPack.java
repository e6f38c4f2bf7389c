package dev.tidewater.state.upkeep;

import dev.tidewater.state.format.Piece;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/// What the store has of a pack, with this disk's copies in place of its bad pieces, and zeros where neither has
/// anything. A pack may be larger than the heap, so only a chunk of it is held at a time.
final class MendedPack implements CheckpointStore.Content {
    private static final int COPY_BYTES = 256 << 10;

    private final int length;
    private final Piece.Source stored;
    private final int storedLength;
    private final Function<Piece, Piece.Source> copies;
    /// In ascending order.
    private final List<Piece> replaced = new ArrayList<>();

    /// The part of the store's pack that was read last. Tiny pieces would otherwise take a request each.
    private final byte[] chunk;

    private int chunkStart;
    private int chunkEnd;

    private MendedPack(int length, Piece.Source stored, Function<Piece, Piece.Source> copies) throws IOException {
        this.length = length;
        this.stored = stored;
        this.copies = copies;
        storedLength = lengthOf(stored, length);
        chunk = new byte[Math.min(Piece.CHUNK_BYTES, storedLength)];
    }

    /// Null unless one of the pieces is bad in the store, and has a sound copy.
    static @Nullable MendedPack of(
            int length, Piece.Source stored, Collection<Piece> pieces, Function<Piece, Piece.Source> copies)
            throws IOException {
        MendedPack pack = new MendedPack(length, stored, copies);
        for (Piece piece : pieces.stream()
                .sorted(Comparator.comparingInt(each -> each.place().offset()))
                .toList()) {
            if (!pack.isSoundInStore(piece) && pack.writeCopy(piece, OutputStream.nullOutputStream())) {
                pack.replaced.add(piece);
            }
        }
        return pack.replaced.isEmpty() ? null : pack;
    }

    /// How many of its bytes a file has that may be short or gone.
    private static int lengthOf(Piece.Source file, int fullLength) throws IOException {
        byte[] one = new byte[1];
        if (!file.read(0, one, 1)) {
            return 0;
        }
        int least = file.read(fullLength - 1, one, 1) ? fullLength : 1;
        for (int most = fullLength - 1; least < most; ) {
            int middle = (least + most) >>> 1;
            if (file.read(middle, one, 1)) {
                least = middle + 1;
            } else {
                most = middle;
            }
        }
        return least;
    }

    @Override
    public void writeTo(OutputStream out) throws IOException {
        int at = 0;
        for (Piece piece : replaced) {
            writeStored(at, piece.place().offset(), out);
            if (!writeCopy(piece, out)) {
                throw new IOException("the local copy has gone bad");
            }
            at = piece.end();
        }
        writeStored(at, length, out);
    }

    private boolean isSoundInStore(Piece piece) throws IOException {
        if (piece.end() > storedLength) {
            return false;
        }
        CheckedOutputStream checked = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C());
        writeStored(piece.place().offset(), piece.end(), checked);
        return (int) checked.getChecksum().getValue() == piece.checksum();
    }

    /// Returns whether the copy was sound.
    private boolean writeCopy(Piece piece, OutputStream out) throws IOException {
        Piece.Source copy = copies.apply(piece);
        CheckedOutputStream checked = new CheckedOutputStream(out, new CRC32C());
        byte[] buffer = new byte[Math.min(COPY_BYTES, piece.length())];
        for (int at = piece.place().offset(); at < piece.end(); at += buffer.length) {
            int count = Math.min(buffer.length, piece.end() - at);
            if (!copy.read(at, buffer, count)) {
                return false;
            }
            checked.write(buffer, 0, count);
        }
        return (int) checked.getChecksum().getValue() == piece.checksum();
    }

    private void writeStored(int from, int to, OutputStream out) throws IOException {
        int at = from;
        while (at < Math.min(to, storedLength)) {
            if (at < chunkStart || at >= chunkEnd) {
                readChunk(at);
            }
            int count = Math.min(to, chunkEnd) - at;
            out.write(chunk, at - chunkStart, count);
            at += count;
        }
        for (byte[] zeros = new byte[Math.min(COPY_BYTES, to - at)]; at < to; at += zeros.length) {
            out.write(zeros, 0, Math.min(zeros.length, to - at));
        }
    }

    private void readChunk(int from) throws IOException {
        int count = Math.min(chunk.length, storedLength - from);
        if (!stored.read(from, chunk, count)) {
            throw new IOException("it has changed in the store meanwhile");
        }
        chunkStart = from;
        chunkEnd = from + count;
    }
}
