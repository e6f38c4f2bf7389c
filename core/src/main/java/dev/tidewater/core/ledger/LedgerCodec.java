package dev.tidewater.core.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Json;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/// The stored form of ledger records: the key is the format's version, and the value is JSON, gzipped if large.
public final class LedgerCodec {
    private static final String GZIPPED = "z";
    private static final int GZIP_FROM_BYTES = 64 << 10;
    private static final String SUMMARY_START = "{\"type\":\"Summary\"";

    private LedgerCodec() {}

    public static void append(Appender ledger, Object record) {
        byte[] json = Json.write(record);
        boolean large = json.length >= GZIP_FROM_BYTES;
        String key =
                (record instanceof Versioned versioned ? versioned.format() : Formats.FIRST) + (large ? GZIPPED : "");
        ledger.append(Slice.of(key.getBytes(UTF_8)), Slice.of(large ? gzip(json) : json));
    }

    public static <T> T decode(byte[] key, byte[] value, Class<T> type) {
        String format = new String(key, UTF_8);
        return switch (format) {
            case "1", "2", "3", "4", "5", "6", "7" -> Json.read(value, type);
            case "1z", "2z", "3z", "4z", "5z", "6z", "7z" -> Json.read(gunzip(value), type);
            default -> throw new IllegalStateException("ledger format '" + format + "' needs a newer Tidewater");
        };
    }

    public static <T> T decode(LogRecord record, Class<T> type) {
        return decode(record.key().toArray(), record.value().toArray(), type);
    }

    /// Goes by the first bytes. That spares a writer the decoding of a thousand records when it joins a lane, and of
    /// megabytes of summary afterwards, which its events would wait for.
    static boolean isSummary(LogRecord record) {
        Slice value = record.value();
        InputStream stored = new ByteArrayInputStream(value.array(), value.offset(), value.length());
        boolean isGzipped = new String(record.key().toArray(), UTF_8).endsWith(GZIPPED);
        try (InputStream json = isGzipped ? new GZIPInputStream(stored) : stored) {
            return new String(json.readNBytes(SUMMARY_START.length()), UTF_8).equals(SUMMARY_START);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] gzip(byte[] plain) {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    private static byte[] gunzip(byte[] packed) {
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(packed))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
