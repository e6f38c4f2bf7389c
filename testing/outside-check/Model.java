import module java.base;

import com.google.protobuf.CodedInputStream;

/// The fleet job as docs/fleet-job.md defines it, with `window=10s`. It shares no code with the product.
/// An output is the text of its fields, in the order of their numbers.
final class Model {
    static final long WINDOW_MS = 10_000;
    static final int NEW_RULES = 4;
    static final Set<Integer> FRONTIERS = Set.of(1, 7);

    record Output(String topic, String key) {}

    final Map<Output, List<String>> outputs = new HashMap<>();
    final List<String> rejects = new ArrayList<>();

    private record Event(long timeMs, Row.Place place, Row row) {}

    private record Cell(String vehicle, int row, int column) {}

    private record Span(String key, long startMs) {}

    private static final class Codebook {
        final short[] prototypes = new short[512];
        long hits, typical;
    }

    private static final class Window {
        Span span;
        long opensMs, closesMs, fleet, reports, events, speedSum, speedMax, anomalies;

        void add(long moreEvents, long moreSpeed, long topSpeed, long moreAnomalies) {
            reports++;
            events += moreEvents;
            speedSum += moreSpeed;
            speedMax = Math.max(speedMax, topSpeed);
            anomalies += moreAnomalies;
        }
    }

    private static final class Windows {
        final Map<Span, Window> open = new HashMap<>();
        final Queue<Window> due = new PriorityQueue<>(
                Comparator.<Window>comparingLong(window -> window.closesMs).thenComparingLong(w -> w.span.startMs));
        final List<Window> all = new ArrayList<>();

        Stream<String> openAt(long timeMs, String operator) {
            return all.stream().filter(w -> w.opensMs < timeMs && timeMs <= w.closesMs)
                    .map(w -> "%s %s %d %d".formatted(operator, w.span.key, w.span.startMs, w.closesMs));
        }

        Window get(Span span, long opensMs, long closesMs, long fleet) {
            return open.computeIfAbsent(span, _ -> {
                var window = new Window();
                window.span = span;
                window.closesMs = closesMs;
                window.fleet = fleet;
                window.opensMs = opensMs;
                due.add(window);
                all.add(window);
                return window;
            });
        }

        void closeThrough(long timeMs, Consumer<Window> closed) {
            while (!due.isEmpty() && due.peek().closesMs <= timeMs) closed.accept(open.remove(due.remove().span));
        }
    }

    private final Versions versions;
    private final Map<Cell, Codebook> codebooks = new HashMap<>();
    private final Windows vehicleWindows = new Windows();
    private final Windows fleetWindows = new Windows();

    /// `input` is the whole topic, each partition in order. Records that are `skipped` only move time on.
    Model(List<Row> input, int lanes, Predicate<Row> skipped, Versions versions) {
        this.versions = versions;
        long[] timesMs = new long[lanes];
        var logged = new HashMap<Row.Place, Long>();
        var waitsAtMs = new HashMap<Integer, Long>();
        var events = new ArrayList<Event>();
        for (Row row : input) {
            timesMs[row.partition()] = Math.max(timesMs[row.partition()], row.timestampMs());
            logged.put(row.place(), timesMs[row.partition()]);
            int kind = row.control() && row.value() != null ? row.value()[0] : 0;
            if (kind == NEW_RULES) {
                waitsAtMs.putIfAbsent(row.partition(), Math.max(Check.numbers(row.value(), kind, 1)[0], timesMs[row.partition()] + 1));
            } else if (FRONTIERS.contains(kind)) {
                waitsAtMs.computeIfPresent(row.partition(), (_, ms) -> Math.max(ms, Check.numbers(row.value(), kind, 1)[0]));
            } else if (row.header() != null && waitsAtMs.containsKey(row.partition())) {
                // A copy from before rules 4 can land in a lane that has begun to wait, and counts at the time there.
                logged.merge(row.place(), waitsAtMs.get(row.partition()) - 1, Math::min);
            }
        }
        for (Row row : input) {
            if (row.control() || skipped.test(row)) continue;
            Row.Place place = datedBy(row);
            events.add(new Event(logged.get(place), place, row));
        }
        events.sort(Comparator.comparingLong(Event::timeMs)
                .thenComparingInt(event -> event.place.partition())
                .thenComparingLong(event -> event.place.offset()));
        events.forEach(event -> apply(event.timeMs, event.row));
        vehicleWindows.closeThrough(Long.MAX_VALUE, this::closeVehicleWindow);
        fleetWindows.closeThrough(Long.MAX_VALUE, this::closeFleetWindow);
    }

    /// What a savepoint of this time holds, apart from the codebooks and the windows' totals.
    Stream<String> stateAt(long timeMs) {
        var counters = Map.of(Row.SCORES, "model", Row.ALERTS, "alert-numbers");
        var counts = outputs.keySet().stream().filter(key -> counters.containsKey(key.topic)).flatMap(key -> {
            long count = outputs.get(key).stream().filter(text -> Long.parseLong(text.split(", ")[1]) < timeMs).count();
            return count == 0 ? Stream.empty() : Stream.of("%s %s %d".formatted(counters.get(key.topic), key.key, count));
        });
        return Stream.of(counts, vehicleWindows.openAt(timeMs, "vehicle-windows"), fleetWindows.openAt(timeMs, "fleet-windows"))
                .flatMap(items -> items);
    }

    /// A misplaced event counts where its producer put it. Under earlier rules it counted where its copy lies.
    private static Row.Place datedBy(Row row) {
        if (row.header() == null || row.header()[0] != 3) return row.place();
        long[] origin = Check.numbers(row.header(), 3, 3);
        return new Row.Place((int) origin[1], origin[2]);
    }

    private void apply(long timeMs, Row row) {
        vehicleWindows.closeThrough(timeMs, this::closeVehicleWindow);
        var in = Telemetry.of(row);
        if (in == null) {
            rejects.add(row.content());
            return;
        }
        String vehicle = row.name();
        var cell = new Cell(vehicle, Math.floorDiv(in.lat, 50_000), Math.floorDiv(in.lon, 50_000));
        var book = codebooks.computeIfAbsent(cell, _ -> draw(row.key(), cell));
        long score = Long.MAX_VALUE;
        int winner = 0;
        for (int at = 0; at < 512; at += 8) {
            long distance = 0;
            for (int i = 0; i < 8; i++) distance += Math.powExact(in.signals[i] - book.prototypes[at + i], 2);
            if (distance < score) {
                score = distance;
                winner = at;
            }
        }
        int anomalies = book.hits >= 16 && score > 8 * book.typical + 10_000 ? 1 : 0;
        for (int i = 0; i < 8; i++) book.prototypes[winner + i] += (in.signals[i] - book.prototypes[winner + i]) >> 1;
        book.typical = book.hits++ == 0 ? score : book.typical + ((score - book.typical) >> 2);

        var scores = list(Row.SCORES, vehicle);
        scores.add(text(in.seq, timeMs, scores.size() + 1, score, anomalies, in.sentUs));
        if (anomalies > 0) {
            var alerts = list(Row.ALERTS, Long.toString(in.fleet));
            alerts.add(text(alerts.size() + 1, timeMs, vehicle, in.seq, score, in.sentUs));
        }
        long startMs = in.deviceMs / WINDOW_MS * WINDOW_MS;
        long closesMs = Math.clamp(startMs + WINDOW_MS, timeMs, timeMs + WINDOW_MS) + versions.graceMs(row.partition(), timeMs);
        vehicleWindows.get(new Span(vehicle, startMs), timeMs, closesMs, in.fleet)
                .add(1, in.signals[0], in.signals[0], anomalies);
    }

    private void closeVehicleWindow(Window w) {
        list(Row.VEHICLE_WINDOWS, w.span.key)
                .add(text(w.span.startMs, w.closesMs, w.fleet, w.events, w.speedSum, w.speedMax, w.anomalies));
        fleetWindows.closeThrough(w.closesMs, this::closeFleetWindow);
        fleetWindows.get(new Span(Long.toString(w.fleet), w.span.startMs), w.closesMs, (w.closesMs / 1000 + 1) * 1000, w.fleet)
                .add(w.events, w.speedSum, w.speedMax, w.anomalies);
    }

    private void closeFleetWindow(Window w) {
        list(Row.FLEET_WINDOWS, w.span.key)
                .add(text(w.span.startMs, w.closesMs, w.reports, w.events, w.speedSum, w.speedMax, w.anomalies));
    }

    private static Codebook draw(byte[] key, Cell cell) {
        long hash = 0xcbf29ce484222325L;
        for (byte b : key) hash = (hash ^ (b & 0xff)) * 0x100000001b3L;
        var random = new SplittableRandom(hash ^ ((long) cell.row << 32 | cell.column & 0xffffffffL));
        var book = new Codebook();
        for (int at = 0; at < 512; at += 4) {
            long draw = random.nextLong();
            for (int i = 0; i < 4; i++) book.prototypes[at + i] = (short) (draw >>> 16 * i & 0xfff);
        }
        return book;
    }

    private List<String> list(String topic, String key) {
        return outputs.computeIfAbsent(new Output(topic, key), _ -> new ArrayList<>());
    }

    static String text(Object... fields) {
        return Arrays.toString(fields);
    }

    /// The fields of a record from any sink but the rejects. The second is always `time_ms`.
    static Object[] fields(Row output) {
        var fields = new Object[output.topic().endsWith("windows") ? 7 : 6];
        Arrays.fill(fields, 0L);
        try {
            var in = CodedInputStream.newInstance(output.value());
            for (int tag; (tag = in.readTag()) != 0; ) {
                fields[(tag >> 3) - 1] = (tag & 7) == 2 ? in.readString() : in.readInt64();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(output.toString(), e);
        }
        return fields;
    }

    static final class Telemetry {
        long seq, deviceMs, fleet, sentUs;
        int lat, lon;
        int[] signals;

        /// Null if the record is to be rejected.
        static Telemetry of(Row row) {
            if (!row.hasGoodKey() || row.value() == null) return null;
            var event = new Telemetry();
            var signals = IntStream.builder();
            try {
                var in = CodedInputStream.newInstance(row.value());
                for (int tag; (tag = in.readTag()) != 0; ) {
                    switch (tag) {
                        case 1 << 3 -> event.seq = in.readUInt64();
                        case 2 << 3 -> event.deviceMs = in.readInt64();
                        case 3 << 3 -> event.fleet = Integer.toUnsignedLong(in.readUInt32());
                        case 4 << 3 -> event.lat = in.readSInt32();
                        case 5 << 3 -> event.lon = in.readSInt32();
                        case 6 << 3 -> signals.add(in.readSInt32());
                        case 6 << 3 | 2 -> {
                            var packed = in.readBytes().newCodedInput();
                            while (!packed.isAtEnd()) signals.add(packed.readSInt32());
                        }
                        case 7 << 3 -> event.sentUs = in.readInt64();
                        default -> in.skipField(tag);
                    }
                }
            } catch (IOException _) {
                return null;
            }
            event.signals = signals.build().toArray();
            boolean inRange = Arrays.stream(event.signals).allMatch(signal -> signal >>> 12 == 0);
            return inRange && event.signals.length == 8 && event.deviceMs >>> 48 == 0 ? event : null;
        }
    }
}
