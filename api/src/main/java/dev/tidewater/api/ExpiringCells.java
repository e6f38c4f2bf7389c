package dev.tidewater.api;

/// How one expiring state is stored: as a map from an entry's bytes, which are none for a value state, to a [Cell].
record ExpiringCells(MapState<byte[], Cell> stored, long lifeMs) {
    /// A value in its own codec. `ticket` names the one timer that watches it; a timer with another is left from a
    /// value that was removed.
    @SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
    record Cell(long expiresMs, long ticket, byte[] value) {}

    private static final Codec<Cell> CELL = Codecs.mapped(
            Stamped.codec(Stamped.codec(Codecs.bytes())),
            stored -> new Cell(
                    stored.stamp(), stored.value().stamp(), stored.value().value()),
            cell -> new Stamped<>(cell.expiresMs(), new Stamped<>(cell.ticket(), cell.value())));

    static ExpiringCells of(TimeToLive life) {
        Codec<Cell> codec = new Named("expiring<" + life.state().type() + ">");
        return new ExpiringCells(
                new MapState<>(life.state().name(), Codecs.bytes(), codec),
                life.duration().toMillis());
    }

    /// Shows the declared state's type, so that a change to it is noticed.
    private record Named(String type) implements Codec<Cell> {
        @Override
        public void encode(Cell cell, ByteWriter out) {
            CELL.encode(cell, out);
        }

        @Override
        public Cell decode(byte[] bytes, int offset, int length) {
            return CELL.decode(bytes, offset, length);
        }
    }
}
