package dev.tidewater.state.format;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.zip.CRC32C;

/// A run or an extra as a part of a pack: the unit that has a checksum, and so the unit of checking and of repair.
///
/// @param run its id if it is a run
public record Piece(StorePlace place, int length, int checksum, OptionalLong run) implements Spans.Item {
    /// The most that a check reads with one request.
    public static final int CHUNK_BYTES = 4 << 20;

    /// Reads a part of one pack, and returns false if that is gone or too short.
    public interface Source {
        boolean read(int offset, byte[] into, int length) throws IOException;
    }

    /// Reads pieces of one pack, given in ascending order, and returns whether all have their checksums.
    public static boolean areSound(List<Piece> pieces, Source pack) throws IOException {
        int end = pieces.getLast().end();
        byte[] chunk =
                new byte[Math.min(CHUNK_BYTES, end - pieces.getFirst().place.offset())];
        int chunkStart = 0;
        int chunkEnd = 0;
        for (Piece piece : pieces) {
            CRC32C checksum = new CRC32C();
            for (int at = piece.place.offset(); at < piece.end(); at = Math.min(chunkEnd, piece.end())) {
                if (at >= chunkEnd) {
                    chunkStart = at;
                    chunkEnd = at + Math.min(chunk.length, end - at);
                    if (!pack.read(at, chunk, chunkEnd - at)) {
                        return false;
                    }
                }
                checksum.update(chunk, at - chunkStart, Math.min(chunkEnd, piece.end()) - at);
            }
            if ((int) checksum.getValue() != piece.checksum) {
                return false;
            }
        }
        return true;
    }
}
