package dev.tidewater.core.log;

import org.jspecify.annotations.Nullable;

/// A record, read in place. It and its slices are valid until its reader advances.
public interface LogRecord {
    long offset();

    /// The broker's stamp, which may be lower than that of an earlier record.
    long timestampMs();

    Slice key();

    Slice value();

    /// The value of the last header with this UTF-8 name, or null if there is none. Valid until the next call.
    @Nullable
    Slice header(byte[] name);
}
