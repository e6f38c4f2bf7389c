import module java.base;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.CodedInputStream;
import org.apache.kafka.common.utils.Utils;

/// `Check FOLDER` holds a recorded run against the promises. It lists each fault in `FOLDER/faults`, and exits with 1
/// if there is one.
final class Check {
    enum Claim {
        UPGRADES, MOVE_LATENCY, SAVED_ONCE, EQUALS_REFERENCE, LIVE_EQUALS_LOG, ONE_OWNER, MOVES_END, HELD_AT_CUT,
        TRUE_TIMES, LOSSES_TOLD, HISTORY_ACROSS_A_LOSS, KEPT_FOR_RETENTION, SAVEPOINT_EXACT
    }

    /// `calm` has the spans without faults: `fromMs`, `toMs`, and whether bins were `moving`.
    record Run(List<Row> sent, List<Row> live, List<Row> log, List<JsonNode> owners, List<JsonNode> moves,
            List<JsonNode> handovers, List<JsonNode> calm, List<JsonNode> versions) {
        static Run read(Path folder) throws IOException {
            var log = new ArrayList<Row>();
            if (Files.exists(folder.resolve("deleted"))) log.addAll(Row.read(folder.resolve("deleted")));
            log.addAll(Row.read(folder.resolve("log")));
            return new Run(Row.read(folder.resolve("sent")), Row.read(folder.resolve("live")),
                    log, json(folder.resolve("owners")), json(folder.resolve("moves")),
                    Check.handovers(folder), json(folder.resolve("calm")), json(folder.resolve("versions")));
        }
    }

    record Bin(long stage, long bin) {
        static Bin of(JsonNode json) {
            return new Bin(number(json, "stage"), number(json, "bin"));
        }
    }

    record Channel(String sink, Bin bin) {}

    record Position(Bin bin, long generation, long ordinal, long timeMs) {
        static Position of(Row output) {
            long[] n = numbers(output.header(), 1, 5);
            return new Position(new Bin(n[0], n[1]), n[2], n[3], n[4]);
        }
    }

    /// Going back raises every bin's generation by about twice this, and a run's moves raise it by far less.
    static final long GENERATIONS_SKIPPED = 5_000;

    /// Of the first stage in all, in a new job with under 1,024 bins.
    static final int STRANDS = 4096;

    /// A demoted worker that takes longer than this to release its bins is evicted.
    static final long HANDOVER_MS = 500;

    final Map<Claim, List<String>> broken = new TreeMap<>();
    final Map<String, Long> counts = new TreeMap<>();
    final List<String> notes = new ArrayList<>();
    final Map<Bin, TreeMap<Long, JsonNode>> tenures = new HashMap<>();
    final Map<Model.Output, Bin> homes = new HashMap<>();
    private int firstBins;

    static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        new Check(Run.read(folder)).report(folder, EnumSet.range(Claim.UPGRADES, Claim.HELD_AT_CUT));
    }

    void report(Path folder, Set<Claim> checked) throws IOException {
        counts.forEach((what, count) -> System.out.printf("%,12d %s%n", count, what));
        notes.forEach(IO::println);
        for (Claim claim : checked) {
            var faults = broken.getOrDefault(claim, List.of());
            IO.println(claim + (faults.isEmpty() ? ": no fault" : ": BROKEN " + faults.size() + " times"));
            faults.stream().limit(5).forEach(fault -> IO.println("    " + fault));
        }
        Files.write(folder.resolve("faults"), broken.values().stream().flatMap(List::stream).toList());
        System.exit(broken.isEmpty() ? 0 : 1);
    }

    /// For a caller that picks its own checks.
    Check() {}

    Check(Run run) {
        var input = run.log.stream().filter(row -> row.topic().equals(Row.INPUT)).toList();
        var output = run.log.stream().filter(row -> !row.topic().equals(Row.INPUT)).toList();
        int lanes = input.stream().mapToInt(Row::partition).max().orElseThrow() + 1;
        var repeats = inputs(run.sent, input, lanes);
        var versions = new Versions(run.versions, input, lanes);
        versions.faults.forEach(why -> fail(Claim.UPGRADES, why));
        counts.put("versions", (long) run.versions.size());
        counts.put("times that a lane switched versions late", versions.lateSwitches);
        Predicate<Row> skipped = row -> misplaced(row, lanes) || repeats.contains(row.place());
        results(new Model(input, lanes, skipped, versions), output);
        live(run.live, output);
        tenures(run.owners);
        sequences(output);
        generations(output, firstBins);
        output.forEach(row -> sentInItsTenure(row, Position.of(row)));
        moves(run.moves, _ -> false);
        if (run.moves.stream().anyMatch(step -> number(step, "plan") == 1)) releases(run.moves, run.handovers, _ -> 0, _ -> false);
        else notes.add("Some plans are no longer listed, so releases are not matched with steps.");
        latency(run.live, run.calm);
    }

    /// The log holds what was acknowledged, once, and otherwise only sends in doubt, copies and control records.
    /// Returns the places of repeated copies.
    private Set<Row.Place> inputs(List<Row> sent, List<Row> input, int lanes) {
        var originals = new HashMap<Row.Place, Row>();
        input.stream().filter(row -> !row.control() && row.header() == null).forEach(r -> originals.put(r.place(), r));
        var unexplained = new HashMap<>(originals);
        var inDoubt = new HashSet<String>();
        for (Row ack : sent) {
            count(ack.offset() < 0 ? "inputs in doubt" : "inputs acknowledged");
            Row kept = unexplained.remove(ack.place());
            if (ack.offset() < 0) inDoubt.add(ack.content());
            else if (kept == null || !kept.sameContent(ack) || kept.timestampMs() != ack.timestampMs()) {
                fail(Claim.SAVED_ONCE, "acknowledged " + ack + ", but the log has " + kept);
            }
        }
        for (Row row : unexplained.values()) {
            if (!inDoubt.remove(row.content())) fail(Claim.SAVED_ONCE, "nobody sent " + row);
        }
        var forwarded = new HashSet<Row.Place>();
        var repeats = new HashSet<Row.Place>();
        for (Row copy : input) {
            if (copy.header() == null) continue;
            long[] origin = numbers(copy.header(), Math.clamp(copy.header()[0], 1, 3), 3);
            Row original = originals.get(new Row.Place((int) origin[1], origin[2]));
            if (original == null || !original.sameContent(copy) || !misplaced(original, lanes)
                    || misplaced(copy, lanes)) fail(Claim.SAVED_ONCE, copy + " is no copy of " + original);
            else if (!forwarded.add(original.place())) repeats.add(copy.place());
        }
        for (Row row : originals.values()) {
            if (misplaced(row, lanes) && !forwarded.contains(row.place())) {
                fail(Claim.SAVED_ONCE, "never forwarded: " + row);
            }
        }
        counts.put("inputs forwarded", (long) forwarded.size());
        counts.put("inputs forwarded again", (long) repeats.size());
        return repeats;
    }

    void results(Model model, List<Row> output) {
        var actual = new HashMap<Model.Output, List<String>>();
        var partitions = new HashMap<Model.Output, Integer>();
        var rejects = new ArrayList<String>();
        for (Row row : output) {
            count("outputs");
            count("outputs in " + row.topic());
            if (row.topic().equals(Row.REJECTS)) {
                rejects.add(row.content());
                continue;
            }
            var key = new Model.Output(row.topic(), row.name());
            actual.computeIfAbsent(key, _ -> new ArrayList<>()).add(Model.text(Model.fields(row)));
            if (partitions.computeIfAbsent(key, _ -> row.partition()) != row.partition()) {
                fail(Claim.EQUALS_REFERENCE, key + " is in two partitions");
            }
        }
        Stream.concat(actual.keySet().stream(), model.outputs.keySet().stream()).distinct().forEach(key ->
                compare(Claim.EQUALS_REFERENCE, key, model.outputs.getOrDefault(key, List.of()), actual.getOrDefault(key, List.of())));
        compare(Claim.EQUALS_REFERENCE, "the sorted rejects", model.rejects.stream().sorted().toList(), rejects.stream().sorted().toList());
    }

    void compare(Claim claim, Object what, List<String> expected, List<String> actual) {
        int at = Arrays.mismatch(expected.toArray(), actual.toArray());
        if (at < 0) return;
        fail(claim, "%s, record %d: expected %s, got %s".formatted(what, at,
                at < expected.size() ? expected.get(at) : "none", at < actual.size() ? actual.get(at) : "none"));
    }

    private void live(List<Row> live, List<Row> output) {
        var byPartition = Comparator.comparing(Row::topic).thenComparingInt(Row::partition);
        int at = Arrays.mismatch(
                live.stream().sorted(byPartition).toArray(Row[]::new),
                output.stream().sorted(byPartition).toArray(Row[]::new),
                (a, b) -> a.place().equals(b.place()) && a.sameContent(b) ? Arrays.compare(a.header(), b.header()) : 1);
        if (at >= 0) fail(Claim.LIVE_EQUALS_LOG, "of " + live.size() + " records, number " + at + " differs");
    }

    void tenures(List<JsonNode> owners) {
        for (JsonNode tenure : owners) {
            count("tenures");
            count("tenures " + tenure.get("ending").asText("lasting").toLowerCase(Locale.ROOT));
            var bin = Bin.of(tenure);
            if (tenures.computeIfAbsent(bin, _ -> new TreeMap<>()).put(number(tenure, "generation"), tenure) != null) {
                fail(Claim.ONE_OWNER, "a generation has two tenures: " + tenure);
            }
        }
        firstBins = (int) tenures.keySet().stream().filter(bin -> bin.stage == 0).count();
        tenures.forEach((bin, history) -> {
            long endMs = 0;
            JsonNode before = null;
            for (JsonNode tenure : history.values()) {
                if (before != null && number(tenure, "generation") > number(before, "generation") + GENERATIONS_SKIPPED) {
                    endMs = Math.min(endMs, number(tenure, "fromMs"));
                } else if (before != null && !before.get("toOrdinals").equals(tenure.get("fromOrdinals"))) {
                    fail(Claim.ONE_OWNER, tenure + " does not begin with the output that follows " + before);
                }
                before = tenure;
                if (number(tenure, "fromMs") != endMs || toMs(tenure) < endMs) {
                    fail(Claim.ONE_OWNER, "after a tenure that ends at " + endMs + " comes " + tenure);
                }
                endMs = toMs(tenure);
            }
            if (endMs != Long.MAX_VALUE) fail(Claim.ONE_OWNER, bin + " has no owner");
        });
    }

    /// No owner of a bin sends after a later one, whichever strands their records have.
    void generations(List<Row> output, long bins) {
        var latest = new HashMap<Channel, Long>();
        for (Row row : output) {
            var at = Position.of(row);
            if (latest.merge(new Channel(row.log(), binOf(at, bins)), at.generation, Math::max) > at.generation) {
                fail(Claim.ONE_OWNER, "a former owner of its bin sent " + at + ": " + row);
            }
        }
    }

    /// Each strand numbers its output without a gap or a repeat, and no owner sends after a later one.
    void sequences(List<Row> output) {
        var latest = new HashMap<Channel, Position>();
        for (Row row : output) {
            var at = Position.of(row);
            var before = latest.put(new Channel(row.topic(), at.bin), at);
            long ordinal = before == null ? 0 : before.ordinal + 1;
            if (at.ordinal != ordinal || before != null && at.generation < before.generation) {
                fail(Claim.ONE_OWNER, row.topic() + ": " + at + " follows " + before);
            }
            headerFits(row, at);
            if (before != null && before.timeMs == at.timeMs && before.generation != at.generation) {
                count("times that a bin's outputs changed generation within a millisecond");
            }
        }
    }

    void headerFits(Row row, Position at) {
        if (!row.topic().equals(Row.REJECTS) && (!Model.fields(row)[1].equals(at.timeMs)
                || !homes.computeIfAbsent(new Model.Output(row.topic(), row.name()), _ -> at.bin).equals(at.bin))) {
            fail(Claim.ONE_OWNER, at + " does not fit " + row);
        }
    }

    void sentInItsTenure(Row row, Position at) {
        JsonNode tenure = tenures.getOrDefault(binOf(at), new TreeMap<>()).get(at.generation);
        if (tenure == null || isPast(tenure, at)) {
            fail(Claim.ONE_OWNER, row.topic() + ": " + at + " is past " + tenure);
        } else if (!holds(tenure, row.topic(), at)) {
            fail(Claim.ONE_OWNER, row.topic() + ": " + at + " is outside the ordinals of " + tenure);
        } else notBefore(tenure, row, at, Claim.ONE_OWNER);
    }

    static boolean isPast(JsonNode tenure, Position at) {
        return at.timeMs > toMs(tenure) || at.timeMs == toMs(tenure) && endedAsAgreed(tenure);
    }

    /// The manual has one exception: filling in after a fence.
    void notBefore(JsonNode tenure, Row row, Position at, Claim claim) {
        if (at.timeMs >= number(tenure, "fromMs")) return;
        if (tenures.get(binOf(at)).headMap(at.generation).values().stream().anyMatch(t -> toMs(t) >= at.timeMs && fenced(t))) {
            count("outputs filled in after a fence");
        } else fail(claim, row.topic() + ": " + at + " is before " + tenure);
    }

    /// Where two tenures share a millisecond, their ordinals still give each output to one of them. A bin numbers its
    /// rejects first, then its stage's sinks. A fenced tenure's `toOrdinals` may leave out only what it sent by its
    /// `checkpointedMs`.
    private boolean holds(JsonNode tenure, String topic, Position at) {
        int channel = series(tenure, topic, at);
        if (at.ordinal < tenure.get("fromOrdinals").get(channel).asLong()) return false;
        if (tenure.get("toMs").isNull() || at.ordinal < tenure.get("toOrdinals").get(channel).asLong()) return true;
        count("outputs that their tenure's ordinals leave out");
        return fenced(tenure) && at.timeMs <= number(tenure, "checkpointedMs");
    }

    /// A header of the first stage names a strand: its bin's number plus the strand's times the stage's bins.
    Bin binOf(Position at) {
        return binOf(at, firstBins);
    }

    private static Bin binOf(Position at, long bins) {
        return at.bin.stage == 0 ? new Bin(0, at.bin.bin % bins) : at.bin;
    }

    /// Where a tenure lists the ordinals of an output's strand. Those of each sink's further strands come last.
    int series(JsonNode tenure, String topic, Position at) {
        int strand = at.bin.stage == 0 ? (int) (at.bin.bin / firstBins) : 0, channel = channel(topic);
        if (strand == 0) return channel;
        int further = STRANDS / firstBins - 1;
        if (channel == 0 || strand > further) {
            fail(Claim.ONE_OWNER, topic + ": " + at + " names no strand");
            return channel;
        }
        count("checks of outputs of further strands");
        return tenure.get("fromOrdinals").size() - (tenure.get("sinks").asInt() - channel) * further + strand - 1;
    }

    static int channel(String topic) {
        return topic.equals(Row.REJECTS) ? 0 : topic.equals(Row.VEHICLE_WINDOWS) ? 2 : 1;
    }

    /// A lane's ledger may have lost the tenures of the `forgotten` steps.
    void moves(List<JsonNode> steps, Predicate<JsonNode> forgotten) {
        for (JsonNode step : steps) {
            String state = step.get("state").asText();
            count("steps " + state.toLowerCase(Locale.ROOT) + (fellBack(step) ? ", fallen back" : ""));
            if (state.equals("COMPLETED") && forgotten.test(step)) count("steps completed while their ledger was lost");
            else if (state.equals("COMPLETED")) arrivals(step);
            else if (!state.equals("ROLLED_BACK")) fail(Claim.MOVES_END, "never ended: " + step);
        }
    }

    /// Every bin of a completed step reached its destination by the cut, and one did exactly then. Unless the step fell
    /// back, the destination still had them all at the cut.
    private void arrivals(JsonNode step) {
        long cutMs = number(step, "cutMs");
        boolean exact = false;
        for (Bin bin : bins(step).toList()) {
            var stays = tenures.get(bin).values().stream()
                    .filter(t -> t.get("worker").equals(step.get("to")) && number(t, "fromMs") <= cutMs).toList();
            exact |= stays.stream().anyMatch(tenure -> number(tenure, "fromMs") == cutMs);
            if (stays.isEmpty()) fail(Claim.MOVES_END, bin + " did not arrive in " + step);
            else if (!fellBack(step) && stays.stream().allMatch(stay -> toMs(stay) < cutMs)) {
                fail(Claim.HELD_AT_CUT, stays.getLast() + " ends before the cut of " + step);
            }
        }
        if (!exact) fail(Claim.MOVES_END, "no bin arrived at the cut of " + step);
    }

    /// Each release has a step of its own. It completed, unless its destination was evicted and a takeover sent the
    /// bins elsewhere. So no other step that rolled back has moved anything. Its cut is the release's, and may be later
    /// only if it fell back.
    ///
    /// A bin's steps end in the order of its releases. A cut may lie before its step's start, if logical time lags.
    /// `doubtMs` says how far a wrong clock can have moved a step's end. A `planless` tenure need have no step.
    /// Nor need one that a demotion ended, but each of the `handovers` accounts for only one release of a bin.
    void releases(List<JsonNode> steps, List<JsonNode> handovers, LongUnaryOperator doubtMs, Predicate<JsonNode> planless) {
        var handed = new HashMap<Bin, List<JsonNode>>();
        handovers.forEach(each -> bins(each).forEach(bin -> handed.computeIfAbsent(bin, _ -> new ArrayList<>()).add(each)));
        var ended = new HashMap<Bin, List<JsonNode>>();
        steps.stream().sorted(Comparator.comparingLong(step -> number(step, "endedMs")))
                .forEach(step -> bins(step).forEach(bin -> ended.computeIfAbsent(bin, _ -> new ArrayList<>()).add(step)));
        tenures.forEach((bin, history) -> history.forEach((generation, tenure) -> {
            var next = history.higherEntry(generation);
            if (next == null || fenced(tenure)) return;
            var unused = ended.computeIfAbsent(bin, _ -> new ArrayList<>());
            Predicate<JsonNode> completed = step -> step.get("state").asText().equals("COMPLETED")
                    && step.get("to").equals(next.getValue().get("worker"))
                    && (number(step, "cutMs") == toMs(tenure) || fellBack(step) && number(step, "cutMs") > toMs(tenure));
            Predicate<JsonNode> diverted = step -> step.get("detail").asText().endsWith(" was evicted")
                    && step.get("from").equals(tenure.get("worker")) && number(tenure, "fromMs") <= number(step, "endedMs");
            Predicate<JsonNode> demoted = each -> each.get("from").equals(tenure.get("worker"))
                    && each.get("to").equals(next.getValue().get("worker"))
                    && toMs(tenure) <= number(each, "atMs") + HANDOVER_MS + doubtMs.applyAsLong(toMs(tenure));
            // A release whose own step may be lost must not use up that of a later one.
            var fits = planless.test(tenure) ? completed.and(step -> number(step, "cutMs") == toMs(tenure)) : completed.or(diverted);
            if (unused.stream().filter(fits).findFirst().orElse(null) instanceof JsonNode step) {
                long endedMs = number(step, "endedMs");
                unused.removeIf(other -> other == step || number(other, "endedMs") < endedMs - doubtMs.applyAsLong(endedMs));
                count(diverted.test(step) ? "bins of rolled-back steps that a takeover diverted" : "releases of completed steps");
            } else if (handed.getOrDefault(bin, List.of()).stream().filter(demoted).findFirst().orElse(null) instanceof JsonNode handover) {
                handed.get(bin).remove(handover);
                count("releases in a demotion");
            } else if (planless.test(tenure)) count("releases whose plan was lost with its ledger");
            else fail(Claim.MOVES_END, "no step released " + tenure);
        }));
    }

    /// There are none if the coordinators' logs were not at hand.
    static List<JsonNode> handovers(Path folder) throws IOException {
        return Files.exists(folder.resolve("handovers")) ? json(folder.resolve("handovers")) : new ArrayList<>();
    }

    private static Stream<Bin> bins(JsonNode step) {
        return Arrays.stream(step.get("bins").asText().split(","))
                .map(range -> Arrays.stream(range.split("-")).map(Long::valueOf).toList())
                .flatMapToLong(ends -> LongStream.rangeClosed(ends.getFirst(), ends.getLast()))
                .mapToObj(bin -> new Bin(number(step, "stage"), bin));
    }

    private void latency(List<Row> live, List<JsonNode> calm) {
        var steady = LongStream.builder();
        var moving = LongStream.builder();
        for (Row row : live) {
            if (!row.topic().equals(Row.SCORES)) continue;
            long dueUs = (long) Model.fields(row)[5];
            counts.merge("ms, the longest wait for a score", (row.seenUs() - dueUs) / 1000, Math::max);
            for (JsonNode span : calm) {
                if (dueUs / 1000 < number(span, "fromMs") || dueUs / 1000 >= number(span, "toMs")) continue;
                (span.get("moving").asBoolean() ? moving : steady).add(row.seenUs() - dueUs);
            }
        }
        calm.forEach(_ -> count("calm spans"));
        if (calm.isEmpty()) notes.add("No calm span was recorded, so latency is not judged.");
        else if (p99("moving", moving) > 2 * p99("steady", steady)) fail(Claim.MOVE_LATENCY, "p99 more than doubled");
    }

    private long p99(String phase, LongStream.Builder waits) {
        long[] us = waits.build().sorted().toArray();
        long p99 = us[(int) (us.length * 0.99)];
        notes.add("%s: %,d scores, p50 %.1f ms, p99 %.1f ms, max %.1f ms"
                .formatted(phase, us.length, us[us.length / 2] / 1e3, p99 / 1e3, us[us.length - 1] / 1e3));
        return p99;
    }

    void fail(Claim claim, String why) {
        broken.computeIfAbsent(claim, _ -> new ArrayList<>()).add(why);
    }

    void count(String what) {
        counts.merge(what, 1L, Long::sum);
    }

    /// A record with a bad key has no home, and is rejected where it lies.
    static boolean misplaced(Row row, int lanes) {
        return row.hasGoodKey() && Utils.toPositive(Utils.murmur2(row.key())) % lanes != row.partition();
    }

    private static boolean fenced(JsonNode tenure) {
        return tenure.get("ending").asText().equals("FENCED");
    }

    private static boolean endedAsAgreed(JsonNode tenure) {
        return !fenced(tenure) && !fellBack(tenure);
    }

    private static boolean fellBack(JsonNode tenureOrStep) {
        return tenureOrStep.get("fellBack").asBoolean();
    }

    private static long toMs(JsonNode tenure) {
        return tenure.get("toMs").asLong(Long.MAX_VALUE);
    }

    static long number(JsonNode json, String field) {
        return json.get(field).asLong();
    }

    /// The varints after the first byte, which is a header's version or a control record's kind.
    static long[] numbers(byte[] bytes, int first, int count) {
        try {
            var in = CodedInputStream.newInstance(bytes);
            if (in.readRawByte() != first) throw new IOException("the first byte is not " + first);
            long[] numbers = new long[count];
            for (int i = 0; i < count; i++) numbers[i] = in.readUInt64();
            return numbers;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<JsonNode> json(Path lines) throws IOException {
        return new ObjectMapper().readerFor(JsonNode.class).<JsonNode>readValues(lines.toFile()).readAll();
    }
}
