package dev.tidewater.api;

/// A list for each key, which [Context#list] reaches. It grows at its end, and shrinks at either.
///
/// Every element is stored apart under a number, as the entries of a [MapState] are. The range of those numbers lies
/// beside them, under the same name.
public final class ListState<T> implements State {
    /// The numbers from `first` until just before `end`.
    record Span(long first, long end) {
        static final Span NONE = new Span(0, 0);
        static final Codec<Span> CODEC = Codecs.mapped(
                Stamped.codec(Codecs.longs()),
                stored -> new Span(stored.stamp(), stored.value()),
                span -> new Stamped<>(span.first, span.end));
    }

    final ValueState<Span> span;
    final MapState<Long, byte[]> undecoded;
    private final MapState<Long, T> elements;

    public ListState(String name, Codec<T> codec) {
        this.span = new ValueState<>(name, Span.CODEC);
        this.undecoded = new MapState<>(name, Codecs.longs(), Codecs.bytes());
        this.elements = new MapState<>(name, Codecs.longs(), codec);
    }

    /// How its elements are stored, for tools that show state. Writing through this would break the list.
    public MapState<Long, T> stored() {
        return elements;
    }

    @Override
    public String name() {
        return elements.name();
    }

    @Override
    public String type() {
        return "elements<" + elements.codec().type() + ">";
    }

    @Override
    public Form storedForm() {
        return Form.around("list state", Form.of(elements.codec()));
    }
}
