package dev.tidewater.state.store;

import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import software.amazon.awssdk.core.sync.RequestBody;

/// A file on its way to S3, kept in the pieces that it was written in. One growing array would take up to three
/// times its size.
final class S3Body extends OutputStream {
    private final List<byte[]> pieces = new ArrayList<>();
    private final CRC32C checksum = new CRC32C();
    private long size;

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        pieces.add(Arrays.copyOfRange(bytes, offset, offset + length));
        checksum.update(bytes, offset, length);
        size += length;
    }

    String checksum() {
        return Base64.getEncoder()
                .encodeToString(ByteBuffer.allocate(Integer.BYTES)
                        .putInt((int) checksum.getValue())
                        .array());
    }

    RequestBody toRequestBody() {
        return RequestBody.fromContentProvider(
                () -> new SequenceInputStream(Collections.enumeration(
                        pieces.stream().map(ByteArrayInputStream::new).toList())),
                size,
                "application/octet-stream");
    }
}
