package dev.tidewater.core.log;

import dev.tidewater.api.Headers;
import dev.tidewater.internal.graph.Envelope;
import org.jspecify.annotations.Nullable;

/// Leaves all but the timestamp to another record.
public interface ForwardingRecord extends LogRecord {
    LogRecord record();

    @Override
    default long offset() {
        return record().offset();
    }

    @Override
    default Slice key() {
        return record().key();
    }

    @Override
    default Slice value() {
        return record().value();
    }

    @Override
    default int keyHash() {
        return record().keyHash();
    }

    @Override
    default @Nullable Slice header(byte[] name) {
        return record().header(name);
    }

    @Override
    default Headers headers() {
        return record().headers();
    }

    @Override
    default Envelope envelope() {
        return record().envelope();
    }
}
