package dev.tidewater.state;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;

/// Syncs a file as it grows. One large sync would hold up those of a broker on the same disk.
final class SyncingStream extends FilterOutputStream {
    private static final int STEP_BYTES = 1 << 20;

    private final FileChannel file;
    private long unsyncedBytes;

    SyncingStream(FileChannel file) {
        super(Channels.newOutputStream(file));
        this.file = file;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        out.write(bytes, offset, length);
        unsyncedBytes += length;
        if (unsyncedBytes >= STEP_BYTES) {
            file.force(false);
            unsyncedBytes = 0;
        }
    }
}
