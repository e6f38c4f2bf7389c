package dev.tidewater.core.adoption;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.model.Json;
import org.jspecify.annotations.Nullable;

/// A record of a [StateLog]. Each says all that there is to know, so only the last that counts has to be read.
public interface Placed<S extends Placed<S>> {
    /// It counts only at this offset, so its author knew all that came before. It is -1 for the state of an empty
    /// log.
    long at();

    S placedAt(long offset);

    /// Null unless the record counts.
    static <S extends Placed<S>> @Nullable S of(LogRecord record, Class<S> type) {
        S state = Json.read(record.value().toArray(), type);
        return state.at() == record.offset() ? state : null;
    }
}
