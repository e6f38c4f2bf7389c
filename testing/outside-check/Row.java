import module java.base;

/// A Kafka record as a client saw it. `header` is the value of `tw` or `tidewater.origin`, if there is one.
/// A send that failed has the offset -1.
record Row(
        String topic, int partition, long offset, long timestampMs, long seenUs,
        byte[] key, byte[] value, byte[] header, boolean control) {
    static final String INPUT = "fleet.telemetry";
    static final String SCORES = "fleet.scores";
    static final String ALERTS = "fleet.alerts";
    static final String VEHICLE_WINDOWS = "fleet.vehicle-windows";
    static final String FLEET_WINDOWS = "fleet.fleet-windows";
    static final String REJECTS = "fleet.rejects";
    static final List<String> TOPICS = List.of(INPUT, SCORES, ALERTS, VEHICLE_WINDOWS, FLEET_WINDOWS, REJECTS);

    record Place(int partition, long offset) {}

    Place place() {
        return new Place(partition, offset);
    }

    /// Its topic and partition, as in `fleet.scores-2`.
    String log() {
        return topic + "-" + partition;
    }

    Row at(long timeMs) {
        return new Row(topic, partition, offset, timeMs, seenUs, key, value, header, control);
    }

    String name() {
        return new String(key, StandardCharsets.UTF_8);
    }

    boolean hasGoodKey() {
        return key != null && key.length > 0 && Arrays.equals(key, name().getBytes(StandardCharsets.UTF_8));
    }

    String content() {
        return hex(key) + " " + hex(value);
    }

    boolean sameContent(Row other) {
        return Arrays.equals(key, other.key) && Arrays.equals(value, other.value);
    }

    @Override
    public String toString() {
        return "%s/%d@%d at %d: %s, header %s".formatted(topic, partition, offset, timestampMs, content(), hex(header));
    }

    void write(DataOutputStream out) {
        try {
            out.writeByte(TOPICS.indexOf(topic));
            out.writeInt(partition);
            for (long number : new long[] {offset, timestampMs, seenUs}) out.writeLong(number);
            for (byte[] bytes : new byte[][] {key, value, header}) {
                out.writeInt(bytes == null ? -1 : bytes.length);
                if (bytes != null) out.write(bytes);
            }
            out.writeBoolean(control);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<Row> read(Path file) throws IOException {
        var rows = new ArrayList<Row>();
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            for (int topic; (topic = in.read()) >= 0; ) {
                rows.add(new Row(TOPICS.get(topic), in.readInt(), in.readLong(), in.readLong(), in.readLong(),
                        bytes(in), bytes(in), bytes(in), in.readBoolean()));
            }
        }
        return rows;
    }

    private static byte[] bytes(DataInputStream in) throws IOException {
        int length = in.readInt();
        return length < 0 ? null : in.readNBytes(length);
    }

    private static String hex(byte[] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }
}
