import module java.base;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;

/// `Timeline FOLDER` breaks down the latency of a record's calm phase, by span and by half second. It judges nothing.
class Timeline {
    static final long TICK_US = 500_000;
    static final long SLOW_US = 20_000;

    /// `ackUs` is how long the producer itself waited for the log.
    record Score(long dueUs, long waitUs, long ackUs, int lane, boolean forwarded) {}

    void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        var inputs = new HashMap<Long, Row>();
        int lanes = 0;
        for (Row row : Row.read(folder.resolve("sent"))) {
            lanes = Math.max(lanes, row.partition() + 1);
            var in = com.google.protobuf.CodedInputStream.newInstance(row.value());
            in.readTag();
            inputs.put(in.readUInt64(), row);
        }
        var scores = new ArrayList<Score>();
        for (Row row : Row.read(folder.resolve("live"))) {
            if (!row.topic().equals(Row.SCORES)) continue;
            Object[] fields = Model.fields(row);
            long dueUs = (long) fields[5];
            Row input = inputs.get((long) fields[0]);
            scores.add(new Score(dueUs, row.seenUs() - dueUs, input.seenUs() - dueUs, input.partition(),
                    Check.misplaced(input, lanes)));
        }
        List<JsonNode> spans = new ObjectMapper().readerFor(JsonNode.class)
                .<JsonNode>readValues(folder.resolve("calm").toFile()).readAll();
        var ticks = new TreeMap<Long, List<Score>>();
        var phases = new TreeMap<Boolean, List<Score>>();
        for (JsonNode span : spans) {
            long fromUs = span.get("fromMs").asLong() * 1000, toUs = span.get("toMs").asLong() * 1000;
            var within = scores.stream().filter(score -> fromUs <= score.dueUs && score.dueUs < toUs).toList();
            boolean moving = span.get("moving").asBoolean();
            phases.computeIfAbsent(moving, _ -> new ArrayList<>()).addAll(within);
            within.forEach(score -> ticks.computeIfAbsent(score.dueUs / TICK_US, _ -> new ArrayList<>()).add(score));
            show("span %s %.1f +%.1f s".formatted(moving ? "moving" : "steady", fromUs / 1e6, (toUs - fromUs) / 1e6), within);
        }
        ticks.forEach((tick, within) -> show("tick %.1f".formatted(tick * TICK_US / 1e6), within));
        phases.forEach((moving, within) -> show(moving ? "all moving" : "all steady", within));
    }

    void show(String label, List<Score> scores) {
        var slow = scores.stream().filter(score -> score.waitUs > SLOW_US)
                .collect(Collectors.groupingBy(Score::lane, TreeMap::new, Collectors.counting()));
        IO.println("%s | all %s | at home %s | forwarded %s | acks %s | over 20 ms by lane %s".formatted(label,
                spread(scores.stream().mapToLong(Score::waitUs)),
                spread(scores.stream().filter(score -> !score.forwarded).mapToLong(Score::waitUs)),
                spread(scores.stream().filter(Score::forwarded).mapToLong(Score::waitUs)),
                spread(scores.stream().mapToLong(Score::ackUs)), slow));
    }

    /// The median, p99 and maximum, in ms.
    static String spread(LongStream waits) {
        long[] us = waits.sorted().toArray();
        return us.length == 0 ? "-" : "%4.1f %5.1f %3.0f"
                .formatted(us[us.length / 2] / 1e3, us[(int) (us.length * 0.99)] / 1e3, us[us.length - 1] / 1e3);
    }
}
