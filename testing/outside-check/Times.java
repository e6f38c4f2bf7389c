import module java.base;

/// With wrong clocks, the promises leave an event's time some room. So this takes the time that its score states, and
/// holds it against the clients' true clock. It does not repeat the engine's rules for settling a timestamp.
final class Times {
    /// A timestamp may be five seconds later than the agreed time, and that may follow a broker as far.
    static final long AHEAD_MS = 10_000;
    static final byte RULING = 11, CORRECTION = 21;
    /// A former layout may go on asking for rulings for so long, and its successor need not heed them.
    static final long OVERLAP_MS = 60_000;

    /// What a control record says: the timestamps between two offsets are `errorMs` ahead, and had come by `timeMs`.
    private record Measure(long from, long before, long errorMs, long timeMs) {}

    private final Check check;
    private final Map<Long, Long> scoredMs = new HashMap<>();
    private final Map<Long, Long> acknowledgedMs = new HashMap<>();
    /// For each lane, the offsets of each timestamp, in order.
    private final Map<Integer, Map<Long, List<Long>>> stamps = new HashMap<>();
    private final Map<Integer, List<Measure>> measures = new HashMap<>();
    private final Map<Integer, Set<Long>> rulingsMs = new HashMap<>();

    Times(List<Row> input, List<Row> sent, List<Row> live, List<Row> output, List<Long> layoutsMs, Check check) {
        this.check = check;
        for (Row row : output) {
            if (row.topic().equals(Row.SCORES)) scoredMs.put((long) Model.fields(row)[0], (long) Model.fields(row)[1]);
        }
        for (Row ack : sent) {
            if (ack.offset() >= 0 && Model.Telemetry.of(ack) instanceof Model.Telemetry event) {
                acknowledgedMs.put(event.seq, ack.seenUs() / 1000);
            }
        }
        var ruledTo = new HashMap<Integer, Long>();
        for (Row row : input) {
            stamps.computeIfAbsent(row.partition(), _ -> new HashMap<>())
                    .computeIfAbsent(row.timestampMs(), _ -> new ArrayList<>(1)).add(row.offset());
            var rulings = rulingsMs.computeIfAbsent(row.partition(), _ -> new HashSet<>());
            var measured = measures.computeIfAbsent(row.partition(), _ -> new ArrayList<>());
            int kind = row.control() && row.value() != null ? row.value()[0] : 0;
            if (kind == RULING) {
                long[] said = Check.numbers(row.value(), RULING, 2);
                long timeMs = said[0], before = said[1];
                rulings.add(timeMs);
                measured.add(new Measure(ruledTo.getOrDefault(row.partition(), 0L), before, row.timestampMs() - timeMs, timeMs));
                if (layoutsMs.stream().noneMatch(fromMs -> fromMs - AHEAD_MS <= timeMs && timeMs <= fromMs + OVERLAP_MS)) {
                    ruledTo.merge(row.partition(), before, Math::max);
                }
            } else if (kind == CORRECTION) {
                long[] said = Check.numbers(row.value(), CORRECTION, 4);
                measured.add(new Measure(said[1], said[2], said[3] - said[0], said[0]));
            }
        }
        for (Row row : live) {
            if (row.topic().equals(Row.INPUT)) continue;
            long aheadMs = Check.Position.of(row).timeMs() - row.seenUs() / 1000;
            check.counts.merge("ms, the furthest that an output's time was ahead", aheadMs, Math::max);
            if (aheadMs > AHEAD_MS) check.fail(Check.Claim.TRUE_TIMES, aheadMs + " ms in the future: " + row);
            if (row.topic().equals(Row.SCORES)) {
                long waitedMs = (row.seenUs() - (long) Model.fields(row)[5]) / 1000;
                check.counts.merge("ms, the longest wait for a score", waitedMs, Math::max);
            }
        }
    }

    /// The events, each with the time at which it counted. One that has no score moves no time.
    List<Row> date(List<Row> events) {
        var reachedMs = new HashMap<Integer, Long>();
        return events.stream().map(row -> {
            var event = Model.Telemetry.of(row);
            if (event == null || !(scoredMs.get(event.seq) instanceof Long timeMs)) return row.at(0);
            long beforeMs = Objects.requireNonNullElse(reachedMs.put(row.partition(), timeMs), 0L);
            if (objection(row, event, timeMs, beforeMs) instanceof String why) {
                check.fail(Check.Claim.TRUE_TIMES, "counted at " + timeMs + ", " + why + ": " + row);
            }
            if (timeMs != row.timestampMs()) {
                check.count("inputs that counted " + (timeMs < row.timestampMs() ? "before" : "after") + " their timestamp");
            }
            return row.at(timeMs);
        }).toList();
    }

    private String objection(Row row, Model.Telemetry event, long timeMs, long beforeMs) {
        long stampMs = row.timestampMs();
        if (timeMs < beforeMs) return "before the previous event's " + beforeMs;
        if (timeMs == Math.max(stampMs, beforeMs)) return null;
        if (timeMs < stampMs && stampMs <= acknowledgedMs.getOrDefault(event.seq, 0L)) return "before its sound timestamp";
        if (timeMs < Math.min(stampMs, event.sentUs / 1000 - AHEAD_MS)) return "long before it was sent";
        if (rulingsMs.get(row.partition()).contains(timeMs)) return null;
        var offsets = stamps.get(row.partition()).get(timeMs);
        if (offsets != null && (timeMs <= stampMs || offsets.getFirst() <= row.offset())) return null;
        if (!isCorrected(row, timeMs)) return offsets == null ? "which nothing in its lane gives" : "which its lane had not reached";
        check.count("inputs that counted at a corrected timestamp");
        boolean arrived = event.sentUs / 1000 - AHEAD_MS <= timeMs && timeMs - AHEAD_MS <= acknowledgedMs.getOrDefault(event.seq, timeMs);
        return arrived ? null : "which is not about when it arrived";
    }

    /// Whether this record or an earlier one of its lane has that time, once the error that was measured for it is off.
    private boolean isCorrected(Row row, long timeMs) {
        return measures.get(row.partition()).stream().filter(measure -> Math.abs(measure.errorMs) > Verdict.FOLLOWED_MS)
                .anyMatch(measure -> timeMs == measure.timeMs && measure.from <= row.offset()
                        || timeMs < measure.timeMs && stamps.get(row.partition()).getOrDefault(timeMs + measure.errorMs, List.of()).stream()
                                .anyMatch(offset -> measure.from <= offset && offset < measure.before && offset <= row.offset()));
    }
}
