import module java.base;

import com.fasterxml.jackson.databind.JsonNode;

/// The fleet job's `grace` in each lane at each time, from what `versions` lists and the upgrade records in the input.
final class Versions {
    static final long DEFAULT_GRACE_MS = 2_000;
    static final byte UPGRADE = 3;

    final List<String> faults = new ArrayList<>();
    long lateSwitches;

    private final Map<Long, JsonNode> listed = new HashMap<>();
    /// For each lane, when each version begins.
    private final List<TreeMap<Long, Long>> beginsMs;

    /// A version begins at its time, or just after the lane's time where its first record lands if that is later.
    Versions(List<JsonNode> versions, List<Row> input, int lanes) {
        versions.stream().skip(1).forEach(version -> listed.put(version.get("number").asLong(), version));
        beginsMs = Stream.generate(TreeMap<Long, Long>::new).limit(lanes).toList();
        long[] timesMs = new long[lanes];
        for (Row row : input) {
            long nowMs = timesMs[row.partition()] = Math.max(timesMs[row.partition()], row.timestampMs());
            if (!row.control() || row.value() == null || row.value()[0] != UPGRADE) continue;
            long[] fields = Check.numbers(row.value(), UPGRADE, 2);
            long atMs = fields[0], number = fields[1];
            if (!listed.containsKey(number) || listed.get(number).get("fromMs").asLong() != atMs) {
                faults.add(row + " does not fit " + listed.get(number));
            } else if (beginsMs.get(row.partition()).putIfAbsent(number, Math.max(atMs, nowMs + 1)) == null) {
                lateSwitches += nowMs >= atMs ? 1 : 0;
            }
        }
        for (int lane = 0; lane < lanes; lane++) {
            var heard = beginsMs.get(lane).keySet();
            if (!heard.equals(listed.keySet())) faults.add("lane " + lane + " has only the versions " + heard);
        }
    }

    /// That of the newest version that has begun.
    long graceMs(int lane, long timeMs) {
        for (var version : beginsMs.get(lane).descendingMap().entrySet()) {
            if (version.getValue() > timeMs) continue;
            return Long.parseLong(listed.get(version.getKey()).at("/params/grace").asText().replace("ms", ""));
        }
        return DEFAULT_GRACE_MS;
    }
}
