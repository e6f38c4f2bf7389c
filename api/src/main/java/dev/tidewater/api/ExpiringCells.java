package dev.tidewater.api;

/// How one expiring state is stored: as a map from an entry's bytes, which are none for a value state, to a [Cell].
record ExpiringCells(State declared, MapState<byte[], Cell> stored, long lifeMs) {
    /// The ticket of a page of a sorted map's index, which lasts until it is empty.
    static final long UNWATCHED = -1;

    /// A value in its own codec. `ticket` names the one timer that watches it; a timer with another is left from a
    /// value that was removed.
    @SuppressWarnings("ArrayRecordComponent") // Carries bytes, and is never compared.
    record Cell(long expiresMs, long ticket, byte[] value) {}

    private static final Codec<Stamped<Stamped<byte[]>>> STAMPS = Stamped.codec(Stamped.codec(Codecs.bytes()));

    /// A cell stores when it was put, so an upgrade's new time to live holds for it too. In the first format it stores
    /// when it expires, and the time to live is part of its form.
    static ExpiringCells of(TimeToLive life, boolean isOfFirstFormat) {
        long lifeMs = life.duration().toMillis();
        Codec<Cell> codec = isOfFirstFormat
                ? new Stored(life.state(), "expiring after " + lifeMs + " ms", 0)
                : new Stored(life.state(), "expiring", lifeMs);
        return new ExpiringCells(life.state(), new MapState<>(life.state().name(), Codecs.bytes(), codec), lifeMs);
    }

    boolean isPage(byte[] entry) {
        return declared instanceof SortedMapState<?, ?> sorted && !sorted.isEntry(entry);
    }

    /// Shows the declared state's form, so that a change to it is noticed.
    ///
    /// @param leadMs how long before a cell expires its stored time is
    private record Stored(State declared, String kind, long leadMs) implements Codec<Cell> {
        @Override
        public String type() {
            return "expiring<" + declared.type() + ">";
        }

        @Override
        public Form storedForm() {
            return Form.around(kind, declared.storedForm());
        }

        @Override
        public void encode(Cell cell, ByteWriter out) {
            STAMPS.encode(new Stamped<>(cell.expiresMs() - leadMs, new Stamped<>(cell.ticket(), cell.value())), out);
        }

        @Override
        public Cell decode(byte[] bytes, int offset, int length) {
            Stamped<Stamped<byte[]>> stored = STAMPS.decode(bytes, offset, length);
            return new Cell(
                    stored.stamp() + leadMs,
                    stored.value().stamp(),
                    stored.value().value());
        }
    }
}
