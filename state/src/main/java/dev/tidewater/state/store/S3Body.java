package dev.tidewater.state.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import software.amazon.awssdk.core.sync.RequestBody;

/// A file on its way to S3, which wants its length and checksum first. A small one is kept in the pieces that it was
/// written in. A large one might not fit the heap, so it is written again whenever it is read. If it then comes out
/// short or different, its last bytes are withheld, so that no server takes it.
final class S3Body implements AutoCloseable {
    static final int MOST_KEPT_BYTES = 8 << 20;
    private static final int PIPE_BYTES = 256 << 10;
    private static final String CHANGED = "the source of a file has changed while it was being sent";

    private final CheckpointStore.Content content;
    private final List<byte[]> pieces = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private long size;

    private volatile boolean hasChanged;
    private InputStream pipe = InputStream.nullInputStream();
    private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);

    S3Body(CheckpointStore.Content content) throws IOException {
        this.content = content;
        content.writeTo(new OutputStream() {
            @Override
            public void write(int oneByte) {
                write(new byte[] {(byte) oneByte}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                checksum.update(bytes, offset, length);
                size += length;
                if (size <= MOST_KEPT_BYTES) {
                    pieces.add(Arrays.copyOfRange(bytes, offset, offset + length));
                } else {
                    pieces.clear();
                }
            }
        });
    }

    String checksum() {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array());
    }

    RequestBody toRequestBody() {
        return RequestBody.fromContentProvider(
                size <= MOST_KEPT_BYTES ? this::readKept : this::writeAgain, size, "application/octet-stream");
    }

    private InputStream readKept() {
        return new SequenceInputStream(Collections.enumeration(
                pieces.stream().map(ByteArrayInputStream::new).toList()));
    }

    /// A failure to write shows as an early end. If it lasts, the caller's next try meets it in the constructor.
    private synchronized InputStream writeAgain() {
        try {
            close();
            PipedInputStream in = new PipedInputStream(PIPE_BYTES);
            PipedOutputStream out = new PipedOutputStream(in);
            pipe = in;
            writing = CompletableFuture.runAsync(
                    () -> {
                        try (out) {
                            content.writeTo(out);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    Thread.ofPlatform().daemon().name("s3-body")::start);
            return checked(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private InputStream checked(InputStream again) {
        return new CheckedInputStream(again, new CRC32C()) {
            private long left = size;

            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                if (left == 0) {
                    return -1;
                }
                int count = super.read(into, offset, (int) Math.min(length, left));
                if (count < 0 || (count == left && getChecksum().getValue() != checksum.getValue())) {
                    hasChanged = true;
                    throw new IOException(CHANGED);
                }
                left -= count;
                return count;
            }

            @Override
            public int read() throws IOException {
                byte[] one = new byte[1];
                return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
            }
        };
    }

    /// The SDK passes a reader's failure on in several kinds of exception, not all of which would be retried.
    void failIfChanged(RuntimeException cause) throws IOException {
        if (hasChanged) {
            throw new IOException(CHANGED, cause);
        }
    }

    /// Returns once the content is no longer in use.
    @Override
    public synchronized void close() throws IOException {
        InputStream abandoned = pipe;
        synchronized (abandoned) {
            abandoned.close();
            // A writer that waits for room would notice only after a second.
            abandoned.notifyAll();
        }
        writing.exceptionally(_ -> null).join();
    }
}
