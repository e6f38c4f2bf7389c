package dev.tidewater.core.log;

import dev.tidewater.api.Headers;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.internal.graph.Envelope;
import org.jspecify.annotations.Nullable;

/// A record, read in place. It and its slices are valid until its reader advances.
public interface LogRecord {
    long offset();

    /// The broker's stamp, which may be lower than that of an earlier record.
    long timestampMs();

    /// False if the stamp is the producer's instead, as in a topic that is set to `CreateTime`.
    default boolean isStampedByBroker() {
        return true;
    }

    Slice key();

    Slice value();

    /// The [KeyHash] of the key, which counts as empty if it is null.
    default int keyHash() {
        Slice key = key();
        return KeyHash.of(key.array(), key.offset(), Math.max(key.length(), 0));
    }

    /// The value of the last header with this UTF-8 name, or null if there is none. Valid until the next call.
    @Nullable
    Slice header(byte[] name);

    /// A copy of all its headers.
    Headers headers();

    /// Its headers, and the timestamp that it has in the log.
    default Envelope envelope() {
        return Envelope.of(timestampMs(), headers());
    }

    /// That of its original, if it is a copy.
    default Envelope copiedEnvelope() {
        Slice bytes = header(Header.ENVELOPE);
        return bytes == null ? Envelope.NONE : Envelope.read(bytes.array(), bytes.offset(), bytes.length());
    }
}
