package dev.tidewater.api;

/// A map for each key. Every entry is stored apart, so an event pays only for the entries that it touches.
public record MapState<M, T>(String name, Codec<M> keyCodec, Codec<T> codec) implements State {
    @Override
    public String type() {
        return "map<" + keyCodec.type() + ", " + codec.type() + ">";
    }
}
