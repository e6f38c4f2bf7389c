package dev.tidewater.api;

import dev.tidewater.internal.graph.ChangePlace;
import java.nio.ByteBuffer;
import java.util.List;

/// A list with the row, or an empty one. All else comes before it, behind numbers that no element's length can be.
record TableChangeCodec<T>(Codec<List<T>> rows) implements Codec<TableChange<T>> {
    private static final int PLACED = -1;
    private static final int REJECTED = -2;

    @Override
    public String type() {
        return rows.type();
    }

    @Override
    public Form storedForm() {
        return rows.storedForm();
    }

    @Override
    public Codec<TableChange<T>> forUse(Use use) {
        return new TableChangeCodec<>(rows.forUse(use));
    }

    @Override
    public void encode(TableChange<T> change, ByteWriter out) {
        if (change.place() != null) {
            out.putInt(PLACED);
            out.putBytes(change.place().toBytes());
        }
        if (change.wasRejected()) {
            out.putInt(REJECTED);
        }
        rows.encode(change.row() == null ? List.of() : List.of(change.row()), out);
    }

    @Override
    public TableChange<T> decode(byte[] bytes, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        ChangePlace place = takes(in, PLACED) ? ChangePlace.read(in) : null;
        boolean wasRejected = takes(in, REJECTED);
        List<T> row = rows.decode(bytes, in.position(), in.remaining());
        return new TableChange<>(row.isEmpty() ? null : row.getFirst(), wasRejected, place);
    }

    private static boolean takes(ByteBuffer in, int mark) {
        boolean isNext = in.remaining() >= Integer.BYTES && in.getInt(in.position()) == mark;
        in.position(in.position() + (isNext ? Integer.BYTES : 0));
        return isNext;
    }
}
