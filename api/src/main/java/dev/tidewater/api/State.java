package dev.tidewater.api;

import java.time.Duration;

/// Declares a piece of per-key state. The declaration holds no data: a [Context] reads and writes that.
public sealed interface State permits ValueState, MapState, SortedMapState, ListState {
    /// Unique within its keyed function.
    String name();

    /// Names the stored form, from the codecs' types.
    String type();

    /// What an upgrade compares, from the codecs' forms.
    Form storedForm();

    /// For [KeyedStream#process]: removes the value, or each entry of a map or list, `duration` after it was last put.
    default TimeToLive expiresAfter(Duration duration) {
        return new TimeToLive(this, duration);
    }
}
