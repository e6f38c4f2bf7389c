package dev.tidewater.state.savepoint;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.internal.graph.Envelope;
import java.util.List;
import java.util.function.ToLongFunction;

/// The bytes of an [Item].
final class ItemCodec {
    private static final int VALUE = 1;
    private static final int TIMER = 2;
    private static final int WINDOW = 3;
    private static final int WAITING = 4;
    private static final int WAITING_IN_ENVELOPE = 5;

    private ItemCodec() {}

    static void write(Item item, ByteWriter out, ToLongFunction<String> names) {
        ByteReader.putSized(out, item.key());
        switch (item) {
            case Item.Value value -> {
                out.putByte(VALUE);
                out.putVarint(names.applyAsLong(value.operator()));
                out.putVarint(names.applyAsLong(value.state()));
                ByteReader.putSized(out, value.entry());
                ByteReader.putSized(out, value.value());
            }
            case Item.Timer timer -> {
                out.putByte(TIMER);
                out.putVarint(names.applyAsLong(timer.operator()));
                out.putLong(timer.timeMs());
                out.putLong(timer.tag());
            }
            case Item.Window window -> {
                out.putByte(WINDOW);
                out.putVarint(names.applyAsLong(window.operator()));
                out.putLong(window.startMs());
                out.putLong(window.closingMs());
                ByteReader.putSized(out, window.total());
            }
            case Item.Waiting waiting -> {
                boolean hasEnvelope = !waiting.envelope().equals(Envelope.NONE);
                out.putByte(hasEnvelope ? WAITING_IN_ENVELOPE : WAITING);
                out.putLong(waiting.timeMs());
                out.putVarint(waiting.partition());
                out.putVarint(waiting.offset());
                ByteReader.putSized(out, waiting.value());
                if (hasEnvelope) {
                    ByteReader.putSized(out, Slice.of(waiting.envelope().toBytes()));
                }
            }
        }
    }

    static Item read(ByteReader in, List<String> names) {
        Slice key = sized(in);
        int kind = in.getByte();
        return switch (kind) {
            case VALUE -> new Item.Value(name(in, names), name(in, names), key, sized(in), sized(in));
            case TIMER -> new Item.Timer(name(in, names), key, in.getLong(), in.getLong());
            case WINDOW -> new Item.Window(name(in, names), key, in.getLong(), in.getLong(), sized(in));
            case WAITING, WAITING_IN_ENVELOPE ->
                new Item.Waiting(
                        key,
                        in.getLong(),
                        (int) in.getVarint(),
                        in.getVarint(),
                        sized(in),
                        kind == WAITING ? Envelope.NONE : envelope(sized(in)));
            default -> throw new SavepointException("An item of kind " + kind + " needs a newer Tidewater.");
        };
    }

    private static Envelope envelope(Slice bytes) {
        return Envelope.read(bytes.array(), bytes.offset(), bytes.length());
    }

    private static String name(ByteReader in, List<String> names) {
        return names.get((int) in.getVarint());
    }

    private static Slice sized(ByteReader in) {
        return in.getSized(new Slice());
    }
}
