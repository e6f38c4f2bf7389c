package dev.tidewater.api;

import java.util.Map;

/// A map for each key that can be read in the order of its entries' keys, through [Context#map]. That is their natural
/// order, which an upgrade must not change.
///
/// Every entry is stored apart, as in a [MapState]. The pages of an index lie beside them, under the same name.
public final class SortedMapState<M extends Comparable<? super M>, T> implements State {
    private final MapState<M, T> declared;
    private final MapState<M, T> entries;
    final MapState<M, byte[]> undecoded;
    final MapState<Long, KeyIndex.Page> pages;

    public SortedMapState(String name, Codec<M> keyCodec, Codec<T> codec) {
        Codec<Either<M, Long>> entryOrPage = new EitherCodec<>(keyCodec, Codecs.longs());
        Codec<M> keys = Codecs.mapped(entryOrPage, key -> ((Either.Left<M, Long>) key).value(), Either.Left::new);
        Codec<Long> numbers =
                Codecs.mapped(entryOrPage, key -> ((Either.Right<M, Long>) key).value(), Either.Right::new);
        this.declared = new MapState<>(name, keyCodec, codec);
        this.entries = new MapState<>(name, keys, codec);
        this.undecoded = new MapState<>(name, keys, Codecs.bytes());
        this.pages = new MapState<>(name, numbers, KeyIndex.Page.CODEC);
    }

    Codec<M> keyCodec() {
        return declared.keyCodec();
    }

    /// How its entries are stored, for tools that show state. Writing through this would bypass the index.
    public MapState<M, T> stored() {
        return entries;
    }

    /// For those tools too: whether a stored key is an entry's, and not a page's.
    public boolean isEntry(byte[] storedKey) {
        return Codecs.decode(new EitherCodec<>(Codecs.bytes(), Codecs.bytes()), storedKey) instanceof Either.Left;
    }

    /// Takes an entry that has expired out of the index.
    void unlist(byte[] storedKey, Context<?, ?> context) {
        new KeyIndex<>(pages, keyCodec(), context).remove(Codecs.decode(entries.keyCodec(), storedKey));
    }

    @Override
    public String name() {
        return declared.name();
    }

    @Override
    public String type() {
        return "sorted " + declared.type();
    }

    @Override
    public Form storedForm() {
        return Form.of("sorted map", Map.of(Form.ENTRY_KEY, Form.of(keyCodec()), "", Form.of(declared.codec())));
    }
}
