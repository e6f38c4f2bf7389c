package dev.tidewater.api;

/// Declares a piece of per-key state. The declaration holds no data: a [Context] reads and writes that.
public sealed interface State permits ValueState, MapState {
    /// Unique within its keyed function.
    String name();

    /// Names the stored form, from the codecs' types.
    String type();
}
