package dev.tidewater.state.disk;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.state.format.Checksums;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/// The end of a local file, which says what runs it holds, so that they can be used again after a restart.
///
/// ```
/// for each run: id (8), offset (4), length (4)   checksum of those (4)   run count (4)   "TWC" and version (4)
/// ```
public final class PackFooter {
    public record Entry(long id, int offset, int length) {}

    private static final int MAGIC = 'T' << 24 | 'W' << 16 | 'C' << 8 | 1;
    private static final int ENTRY_BYTES = 16;
    private static final int TAIL_BYTES = 8;

    private PackFooter() {}

    public static void write(List<Entry> entries, ByteWriter out) {
        ByteWriter footer = new ByteWriter();
        for (Entry entry : entries) {
            footer.putLong(entry.id());
            footer.putInt(entry.offset());
            footer.putInt(entry.length());
        }
        Checksums.seal(footer);
        footer.putInt(entries.size());
        footer.putInt(MAGIC);
        out.putBytes(footer.array(), 0, footer.length());
    }

    /// Returns nothing for a file that is unfinished, corrupt or of another version.
    public static List<Entry> read(Disk disk, String name, long fileLength) throws IOException {
        if (fileLength < TAIL_BYTES) {
            return List.of();
        }
        byte[] tail = new byte[TAIL_BYTES];
        disk.read(name, fileLength - TAIL_BYTES, tail, TAIL_BYTES);
        ByteReader in = new ByteReader().reset(tail, 0, TAIL_BYTES);
        int count = in.getInt();
        long length = (long) count * ENTRY_BYTES + Integer.BYTES;
        long start = fileLength - TAIL_BYTES - length;
        if (in.getInt() != MAGIC || count < 0 || start < 0 || length > Integer.MAX_VALUE) {
            return List.of();
        }
        byte[] bytes = new byte[(int) length];
        disk.read(name, start, bytes, bytes.length);
        if (!Checksums.isSealed(bytes)) {
            return List.of();
        }
        in.reset(bytes, 0, bytes.length);
        return Stream.generate(() -> new Entry(in.getLong(), in.getInt(), in.getInt()))
                .limit(count)
                .toList();
    }
}
