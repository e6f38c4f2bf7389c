package dev.tidewater.api;

/// One value for each key.
public record ValueState<T>(String name, Codec<T> codec) implements State {
    @Override
    public String type() {
        return codec.type();
    }
}
