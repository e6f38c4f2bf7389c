package dev.tidewater.api;

import java.util.Map;

/// A map for each key. Every entry is stored apart, so an event pays only for the entries that it touches. Its
/// entries cannot be listed or cleared, as those of a [SortedMapState] can.
public record MapState<M, T>(String name, Codec<M> keyCodec, Codec<T> codec) implements State {
    public MapState {
        keyCodec = keyCodec.forUse(Use.KEY);
        codec = codec.forUse(Use.STORED);
    }

    @Override
    public Form storedForm() {
        return Form.of("map", Map.of(Form.ENTRY_KEY, Form.of(keyCodec), "", Form.of(codec)));
    }

    @Override
    public String type() {
        return "map<" + keyCodec.type() + ", " + codec.type() + ">";
    }
}
