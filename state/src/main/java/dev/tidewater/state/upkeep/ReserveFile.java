package dev.tidewater.state.upkeep;

import dev.tidewater.core.ledger.Reserve;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/// The stored form of a [Reserve]: gzipped JSON, which gives it a checksum.
///
/// @param number rises from one to the next
/// @param files the manifests and packs that it needs
record ReserveFile(long number, Reserve reserve, List<String> files) {
    static final String PREFIX = "reserve-";

    String name() {
        return nameOf(number);
    }

    static String nameOf(long number) {
        return PREFIX + number + "." + Formats.FOURTH;
    }

    byte[] encode() throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(Json.write(this));
        }
        return packed.toByteArray();
    }

    /// Empty if the bytes are damaged.
    static Optional<ReserveFile> decode(byte[] packed) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            return Optional.of(Json.read(in.readAllBytes(), ReserveFile.class));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
