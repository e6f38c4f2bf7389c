import module java.base;

import com.fasterxml.jackson.databind.JsonNode;

/// `Verdict FOLDER` holds a record of all-faults.py against the promises, as `Check` does for a run with
/// right clocks and whole logs. What was lost is known from the script's own `damage`, and not from Tidewater.
final class Verdict {
    /// The logs that were put back at `toMs` to what they held at `fromMs`.
    record Damage(long fromMs, long toMs, List<String> logs) {
        static Damage of(JsonNode line) {
            return new Damage(Check.number(line, "fromMs"), Check.number(line, "toMs"),
                    line.get("partitions").valueStream().map(JsonNode::asText).toList());
        }

        boolean hit(String log) {
            return logs.stream().anyMatch(name -> name.equals("all") || name.startsWith(log));
        }

        /// A client may take a moment to see what a broker had sent before its death.
        boolean took(Row seen) {
            return hit(seen.log()) && fromMs <= seen.seenUs() / 1000 && seen.seenUs() / 1000 <= toMs + 1000;
        }
    }

    /// `layouts` are those after the first, without the resizes that a loss has `undone`.
    record Record(List<Row> sent, List<Row> live, List<Row> log, List<JsonNode> owners, List<JsonNode> moves,
            List<JsonNode> losses, List<JsonNode> counts, List<Damage> damage, List<JsonNode> clocks,
            List<JsonNode> handovers, List<JsonNode> layouts, List<JsonNode> undone, List<JsonNode> savepoints, JsonNode job) {
        static Record read(Path folder) throws IOException {
            var sent = Row.read(folder.resolve("sent"));
            sent.addAll(Row.read(folder.resolve("sent-rdkafka")));
            sent.sort(Comparator.comparingLong(Row::seenUs));
            var layouts = Check.json(folder.resolve("layouts"));
            List<JsonNode> undone = Files.exists(folder.resolve("undone")) ? Check.json(folder.resolve("undone")) : List.of();
            layouts.removeAll(undone);
            return new Record(sent, Row.read(folder.resolve("live")),
                    Row.read(folder.resolve("log")), Check.json(folder.resolve("owners")),
                    Check.json(folder.resolve("moves")), Check.json(folder.resolve("losses")), Check.json(folder.resolve("counts")),
                    new ArrayList<>(Check.json(folder.resolve("damage")).stream().map(Damage::of).toList()),
                    Check.json(folder.resolve("clocks")), Check.handovers(folder),
                    layouts, undone, Check.json(folder.resolve("savepoints")),
                    Check.json(folder.resolve("job")).getFirst());
        }

        /// A partition of the last layout's ledger. The first is the cluster's, and the lanes' follow.
        String ledger(long partition) {
            return "fleet.ledger" + (layouts.isEmpty() ? "" : layouts.getLast().get("suffix").asText()) + "-" + partition;
        }

        long lastIncarnation() {
            return layouts.isEmpty() ? 0 : incarnation(layouts.getLast());
        }
    }

    record Spot(String topic, Row.Place place) {
        static Spot of(Row row) {
            return new Spot(row.topic(), row.place());
        }
    }

    static final long FOLLOWED_MS = 5000;

    final Check check = new Check();
    final List<Row> standing = new ArrayList<>();
    /// The first copies of the records that followed once more.
    final List<Row> repeated = new ArrayList<>();
    private final Record run;
    private final Map<Damage, Map<Check.Bin, Check.Position>> heard = new HashMap<>();

    static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        new Verdict(Record.read(folder)).check
                .report(folder, EnumSet.range(Check.Claim.SAVED_ONCE, Check.Claim.SAVEPOINT_EXACT));
    }

    Verdict(Record run) {
        this.run = run;
        run.log.addAll(0, trimmedInput());
        var input = run.log.stream().filter(row -> row.topic().equals(Row.INPUT)).toList();
        var events = input.stream().filter(row -> !row.control() && row.header() == null).toList();
        run.log.stream().filter(row -> row.partition() >= LastingClients.LANES).map(Row::log).distinct()
                .forEach(log -> check.fail(Check.Claim.SAVED_ONCE, "a partition was added under the clients: " + log));
        acknowledgements(events);
        live();
        losses();
        var output = run.log.stream().filter(row -> !row.topic().equals(Row.INPUT)).toList();
        var layouts = byLayout(withoutUndone(output));
        for (int layout = 0; layout < layouts.size(); layout++) {
            check.generations(layouts.get(layout), Check.number(layout == 0 ? run.job : run.layouts.get(layout - 1), "bins"));
        }
        for (var former : layouts.subList(0, run.layouts.size())) {
            check.sequences(former);
            check.homes.clear();
            standing.addAll(former);
        }
        standing.addAll(standing(layouts.getLast(), run.lastIncarnation()));
        // A consumer gets each key's standing records in the order of their offsets.
        standing.sort(Comparator.comparingLong(Row::offset));

        var layoutsMs = Stream.concat(run.layouts.stream(), run.undone.stream()).map(each -> Check.number(each, "fromMs")).toList();
        var timed = new Times(input, run.sent, run.live, standing, layoutsMs, check).date(events);
        Predicate<Row> refused = refused(timed);
        var model = new Model(timed, LastingClients.LANES, refused, new Versions(List.of(), timed, LastingClients.LANES));
        events.stream().filter(refused).forEach(row -> model.rejects.add(row.content()));
        events.stream().filter(row -> Check.misplaced(row, LastingClients.LANES)).forEach(_ -> check.count("inputs misplaced"));
        check.results(model, standing);
        run.savepoints.forEach(savepoint -> saved(savepoint, model));
        check.tenures(run.owners);
        layouts.getLast().forEach(this::sender);
        check.moves(run.moves, this::forgotten);
        check.releases(run.moves, run.handovers, this::doubtMs, this::planless);
    }

    /// Java's partitioner rejects misplaced records, except while the source has more lanes than partitions. Just at the
    /// takeover that adds those lanes, either is right, so one with no score has to be rejected. Such a record states
    /// no time, and goes by that of its lane's next score.
    private Predicate<Row> refused(List<Row> timed) {
        if (!run.job.get("partitioning").asText().equals("java")) return _ -> false;
        var nextMs = new HashMap<Integer, Long>();
        var places = new HashSet<Row.Place>();
        for (Row row : timed.reversed()) {
            boolean scored = row.timestampMs() != 0;
            if (scored) nextMs.put(row.partition(), row.timestampMs());
            long timeMs = nextMs.getOrDefault(row.partition(), Long.MAX_VALUE / 2);
            boolean atTakeover = !isWidened(layoutAt(timeMs - FOLLOWED_MS)) && isWidened(layoutAt(timeMs + FOLLOWED_MS));
            boolean isRejected = atTakeover ? !scored : !isWidened(layoutAt(timeMs));
            if (isRejected && Check.misplaced(row, LastingClients.LANES)) places.add(row.place());
        }
        return row -> places.contains(row.place());
    }

    private boolean isWidened(int layout) {
        return layout > 0 && Check.number(run.layouts.get(layout - 1), "lanes") > LastingClients.LANES;
    }

    /// Only a loss of input or output undoes a resize. The counts then have to abandon all that its layout has sent,
    /// and it sends nothing once the former layout has passed the takeover.
    private List<Row> withoutUndone(List<Row> output) {
        var left = new ArrayList<>(output);
        for (JsonNode layout : run.undone) {
            check.count("resizes undone");
            if (Row.TOPICS.stream().noneMatch(this::damaged)) check.fail(Check.Claim.LOSSES_TOLD, "undone for no reason: " + layout);
            var passed = new HashSet<String>();
            for (Row row : output) {
                if (incarnation(row) == incarnation(layout)) {
                    if (passed.contains(row.log())) check.fail(Check.Claim.ONE_OWNER, "an undone layout sent " + row);
                } else if (incarnation(row) < incarnation(layout) && Check.Position.of(row).timeMs() >= Check.number(layout, "fromMs")) {
                    passed.add(row.log());
                }
            }
            Predicate<Row> isOwn = row -> incarnation(row) == incarnation(layout);
            standing(output.stream().filter(isOwn).toList(), incarnation(layout))
                    .forEach(row -> check.fail(Check.Claim.LOSSES_TOLD, "an undone layout's output stands: " + row));
            left.removeIf(isOwn);
        }
        return left;
    }

    /// Each restore and resize begins a layout, which has the output from its time on. No earlier one sends after it.
    private List<List<Row>> byLayout(List<Row> output) {
        var layouts = Stream.<List<Row>>generate(ArrayList::new).limit(run.layouts.size() + 1).toList();
        var latest = new HashMap<String, Integer>();
        for (Row row : output) {
            var at = Check.Position.of(row);
            // A record with no key is rejected at once, at its lane's time. A new layout's lanes begin a millisecond early.
            int next = layoutAt(at.timeMs() + 1);
            int layout = !row.hasGoodKey() && incarnation(row) == incarnationOf(next) ? next : layoutAt(at.timeMs());
            if (incarnation(row) != incarnationOf(layout)) check.fail(Check.Claim.ONE_OWNER, "not of layout " + layout + ": " + row);
            if (latest.merge(row.log(), layout, Math::max) > layout) check.fail(Check.Claim.ONE_OWNER, "a former layout sent " + row);
            layouts.get(layout).add(row);
            check.count("outputs of layout " + layout);
        }
        return layouts;
    }

    private long incarnationOf(int layout) {
        return layout == 0 ? 0 : incarnation(run.layouts.get(layout - 1));
    }

    static long incarnation(JsonNode layout) {
        return Long.parseLong(layout.get("suffix").asText().substring(1));
    }

    /// It follows the header's five numbers and its digest of four bytes, unless it is 0.
    static long incarnation(Row output) {
        byte[] header = output.header();
        int at = 1;
        for (int numbers = 0; numbers < 5; at++) numbers += header[at] >= 0 ? 1 : 0;
        return header.length == at + 4 ? 0 : Check.numbers(Arrays.copyOfRange(header, at + 3, header.length), header[at + 3], 1)[0];
    }

    private int layoutAt(long timeMs) {
        return (int) run.layouts.stream().filter(each -> Check.number(each, "fromMs") <= timeMs).count();
    }

    /// `dump` prints a fleet's number as a signed one.
    private void saved(JsonNode savepoint, Model model) {
        long timeMs = Check.number(savepoint, "timeMs");
        var negative = Pattern.compile("(?<= )-\\d+");
        var items = savepoint.get("items").valueStream().map(item -> negative.matcher(item.asText())
                .replaceFirst(fleet -> Integer.toUnsignedString(Integer.parseInt(fleet.group())))).sorted().toList();
        check.counts.merge("items in savepoints", (long) items.size(), Long::sum);
        check.compare(Check.Claim.SAVEPOINT_EXACT, "the savepoint of " + timeMs, model.stateAt(timeMs).sorted().toList(), items);
    }

    /// The input that only the consumer still has. Its retention must have passed by the end of the run.
    private List<Row> trimmedInput() {
        var starts = run.log.stream().collect(Collectors.toMap(Row::log, Row::offset, Math::min));
        var trimmed = new TreeMap<Row.Place, Row>(
                Comparator.comparingInt(Row.Place::partition).thenComparingLong(Row.Place::offset));
        run.live.stream().filter(row -> row.topic().equals(Row.INPUT) && row.offset() < starts.getOrDefault(row.log(), 0L))
                .forEach(row -> trimmed.put(row.place(), row));
        long keptFromUs = run.log.getFirst().seenUs() - Check.number(run.job, "retentionSeconds") * 1_000_000;
        for (Row row : trimmed.values()) {
            check.count("records trimmed from the source");
            if (Model.Telemetry.of(row) instanceof Model.Telemetry event && event.sentUs > keptFromUs) {
                check.fail(Check.Claim.KEPT_FOR_RETENTION, "trimmed early: " + row);
            }
        }
        return List.copyOf(trimmed.values());
    }

    /// The log holds each acknowledged input once, unless the script took it, and otherwise only sends in doubt.
    private void acknowledgements(List<Row> events) {
        var unexplained = events.stream().collect(Collectors.toMap(Row::place, row -> row));
        var inDoubt = new HashMap<String, Row>();
        long lastUs = run.sent.getFirst().seenUs();
        for (Row ack : run.sent) {
            if (ack.offset() >= 0) {
                check.counts.merge("ms, the longest time without an acknowledgement", (ack.seenUs() - lastUs) / 1000, Math::max);
                lastUs = ack.seenUs();
            }
            check.count(ack.partition() < 0 ? "inputs in doubt" : "inputs acknowledged" + (ack.offset() < 0 ? " with no offset" : ""));
            if (ack.offset() < 0) inDoubt.put(ack.content(), ack);
            else if (same(ack, unexplained.get(ack.place()))) unexplained.remove(ack.place());
            else if (taken(ack)) check.count("inputs acknowledged, and lost with their log");
            else check.fail(Check.Claim.SAVED_ONCE, "acknowledged " + ack + ", but the log has " + unexplained.get(ack.place()));
        }
        for (Row row : unexplained.values()) {
            if (inDoubt.remove(row.content()) == null) check.fail(Check.Claim.SAVED_ONCE, "nobody sent " + row);
        }
        // librdkafka can report success without an offset.
        inDoubt.values().stream().filter(ack -> ack.partition() >= 0 && !taken(ack))
                .forEach(ack -> check.fail(Check.Claim.SAVED_ONCE, "acknowledged, but in no partition: " + ack));
    }

    /// The consumer saw what the logs hold now, and nothing else but what the script took. No sink may be trimmed.
    private void live() {
        var kept = new HashMap<Spot, Row>();
        var logs = new HashSet<String>();
        for (Row row : run.log) {
            kept.put(Spot.of(row), row);
            if (row.offset() == 0) logs.add(row.log());
        }
        var unseen = new HashMap<>(kept);
        for (Row row : run.live) {
            if (same(row, kept.get(Spot.of(row)))) {
                unseen.remove(Spot.of(row));
                logs.add(row.log());
            } else if (!taken(row)) {
                var claim = logs.contains(row.log()) ? Check.Claim.LIVE_EQUALS_LOG : Check.Claim.KEPT_FOR_RETENTION;
                check.fail(claim, "the log no longer has " + row);
            } else if (!row.topic().equals(Row.INPUT)) check.count("outputs read, and lost with their log");
        }
        // Workers go on appending control records to the source after the consumer has ended.
        var ends = run.live.stream().collect(Collectors.toMap(Row::log, Row::offset, (_, later) -> later));
        unseen.values().removeIf(row -> row.topic().equals(Row.INPUT) && row.control() && row.offset() > ends.getOrDefault(row.log(), Long.MAX_VALUE));
        unseen.values().forEach(row -> check.fail(Check.Claim.LIVE_EQUALS_LOG, "the consumer never got " + row));
    }

    /// A loss is listed for each log that the script put back, and for no other. Of whole disks, only the source and
    /// the scores are sure to have lost records.
    private void losses() {
        var listed = new HashSet<String>();
        for (JsonNode loss : run.losses) {
            String log = loss.get("topic").asText() + "-" + loss.get("partition");
            listed.add(log);
            if (loss.get("acceptedMs").isNull() || !damaged(log)) check.fail(Check.Claim.LOSSES_TOLD, "false or open: " + loss.get("text"));
        }
        for (Damage damage : run.damage) {
            var logs = !damage.logs.equals(List.of("all")) ? damage.logs.stream() : Stream.of(Row.INPUT, Row.SCORES)
                    .flatMap(topic -> IntStream.range(0, LastingClients.LANES).mapToObj(lane -> topic + "-" + lane));
            logs.filter(log -> !listed.contains(log)).forEach(log -> check.fail(Check.Claim.LOSSES_TOLD, log + " is not listed: " + damage));
        }
    }

    /// What stands by the manual's rule: of one incarnation, the last record with each ordinal of a bin, if that is
    /// below the bin's count and not named as abandoned. Only a later owner may replace a record, and only by another,
    /// unless an earlier output of its key has come behind it. Only a sink that has lost records may have a gap.
    private List<Row> standing(List<Row> output, long incarnation) {
        var channels = new HashMap<Check.Channel, TreeMap<Long, Row>>();
        var latest = new HashMap<Check.Channel, Check.Position>();
        var byKey = new HashMap<List<?>, List<Row>>();
        var ranges = run.losses.stream().filter(loss -> !run.undone.isEmpty() || loss.get("topic").asText().equals(Row.INPUT))
                .flatMap(loss -> loss.at("/outcome/abandoned").valueStream()).distinct().toList();
        var repeatable = run.losses.stream().flatMap(loss -> loss.at("/outcome/repeated").valueStream()).distinct().toList();
        for (Row row : output) {
            var at = Check.Position.of(row);
            var channel = new Check.Channel(row.log(), at.bin());
            var rows = channels.computeIfAbsent(channel, _ -> new TreeMap<>());
            if (latest.put(channel, at) instanceof Check.Position before) {
                if (at.generation() < before.generation()) check.fail(Check.Claim.ONE_OWNER, "a former owner sent " + at + ": " + row);
                else if (at.generation() == before.generation() && at.ordinal() <= before.ordinal()) {
                    check.fail(Check.Claim.EQUALS_REFERENCE, at + " follows " + before + ": " + row);
                }
            }
            var ofKey = byKey.computeIfAbsent(List.of(channel, Arrays.toString(row.key())), _ -> new ArrayList<>());
            if (rows.get(at.ordinal()) instanceof Row earlier) {
                if (!earlier.sameContent(row) || Check.Position.of(earlier).timeMs() != at.timeMs()) abandon(earlier, ranges);
                else if (ofKey.reversed().stream().takeWhile(since -> since.offset() > earlier.offset())
                        .noneMatch(since -> Check.Position.of(since).ordinal() < at.ordinal())) {
                    check.fail(Check.Claim.EQUALS_REFERENCE, row + " repeats " + earlier);
                } else if (isIn(repeatable, earlier) || isIn(ranges, earlier)) {
                    check.count("outputs repeated to keep their key's order");
                    repeated.add(earlier);
                } else check.fail(Check.Claim.LOSSES_TOLD, "repeated, but not listed: " + earlier);
            } else if (at.ordinal() != rows.size() && !damaged(row.log())) {
                check.fail(Check.Claim.EQUALS_REFERENCE, at + " is out of order: " + row);
            } else if (rows.higherKey(at.ordinal()) != null) check.count("outputs sent again behind later ones");
            rows.put(at.ordinal(), row);
            ofKey.add(row);
        }
        if (run.damage.isEmpty()) return channels.values().stream().flatMap(rows -> rows.values().stream()).toList();
        var standing = new ArrayList<Row>();
        for (JsonNode told : run.counts) {
            if (Check.number(told, "incarnation") != incarnation) continue;
            var rows = Objects.requireNonNullElse(channels.remove(channel(told)), new TreeMap<Long, Row>());
            long count = Check.number(told, "count");
            if (rows.headMap(count).size() != count) check.fail(Check.Claim.EQUALS_REFERENCE, "ordinals are missing below " + told);
            rows.headMap(count).values().stream().filter(row -> !isNamed(told, Check.Position.of(row))).forEach(standing::add);
            for (Row row : rows.tailMap(count).values()) {
                check.count("outputs beyond their bin's count");
                if (Check.Position.of(row).timeMs() < Check.number(told, "reachedMs")) abandon(row, ranges);
                else check.fail(Check.Claim.LOSSES_TOLD, told + " leaves undecided " + row);
            }
        }
        channels.keySet().forEach(channel -> check.fail(Check.Claim.LOSSES_TOLD, "no count is given for " + channel));
        return standing;
    }

    private static boolean isNamed(JsonNode count, Check.Position at) {
        return count.path("abandoned").valueStream().anyMatch(entry -> at.generation() <= Check.number(entry, "generation")
                && Check.number(entry, "fromOrdinal") <= at.ordinal() && at.ordinal() < Check.number(entry, "toOrdinal"));
    }

    static Check.Channel channel(JsonNode count) {
        return new Check.Channel(count.get("topic").asText() + "-" + count.get("partition"), Check.Bin.of(count));
    }

    private void abandon(Row row, List<JsonNode> ranges) {
        check.count("outputs abandoned");
        if (!isIn(ranges, row)) check.fail(Check.Claim.LOSSES_TOLD, "abandoned, but not listed for a loss of input: " + row);
    }

    static boolean isIn(List<JsonNode> ranges, Row row) {
        return ranges.stream().anyMatch(range ->
                row.log().equals(range.at("/sink/topic").asText() + "-" + range.at("/sink/index"))
                        && range.at("/offsets/from").asLong() <= row.offset() && row.offset() < range.at("/offsets/to").asLong());
    }

    /// The history agrees with each output's header. Going back leaves only two things open: when the tenure that it
    /// cut short really ended, and those ordinals that the history does not call exact.
    private void sender(Row row) {
        var at = Check.Position.of(row);
        check.headerFits(row, at);
        var history = check.tenures.get(check.binOf(at));
        boolean replayed = history.tailMap(at.generation() + Check.GENERATIONS_SKIPPED).values().stream()
                .anyMatch(tenure -> Check.number(tenure, "fromMs") <= at.timeMs());
        JsonNode tenure = history.get(at.generation());
        if (!replayed && !cutShort(at)) check.sentInItsTenure(row, at);
        else if (tenure == null && cutShort(at) && grantLost(at)) check.count("outputs whose tenure was lost with its ledger");
        else if (tenure == null || !admits(tenure, row, at) || !cutShort(at) && Check.isPast(tenure, at)) {
            check.fail(Check.Claim.HISTORY_ACROSS_A_LOSS, row.topic() + ": " + at + " is outside " + tenure);
        } else check.notBefore(tenure, row, at, Check.Claim.HISTORY_ACROSS_A_LOSS);
    }

    /// Whether the next tenure that the history has began with going back.
    boolean cutShort(Check.Position at) {
        return check.tenures.get(check.binOf(at)).higherKey(at.generation()) instanceof Long next
                && next > at.generation() + Check.GENERATIONS_SKIPPED;
    }

    /// Whether the script put the bin's own ledger back to before the consumer had heard of this generation.
    boolean grantLost(Check.Position at) {
        long lane = Check.number(check.tenures.get(check.binOf(at)).firstEntry().getValue(), "lane");
        String ledger = at.bin().stage() == 0 ? run.ledger(lane + 1) : "a later stage's ledger";
        return run.damage.stream().anyMatch(damage -> damage.hit(ledger) && heard(damage, check.binOf(at)).generation() < at.generation());
    }

    /// Whether the tenure ended within the part of the cluster's ledger that the script took. Logical time may lag, so
    /// that part begins at the bin's last output before it.
    private boolean planless(JsonNode tenure) {
        long generation = Check.number(tenure, "generation"), toMs = Check.number(tenure, "toMs");
        return run.damage.stream().filter(damage -> damage.logs.contains(run.ledger(0))).anyMatch(damage -> {
            var last = heard(damage, Check.Bin.of(tenure));
            return last.generation() <= generation && generation < last.generation() + Check.GENERATIONS_SKIPPED
                    && last.timeMs() <= toMs && toMs <= damage.toMs + Times.AHEAD_MS;
        });
    }

    /// The bin's latest output in the last layout that the consumer had when the script copied the logs.
    private Check.Position heard(Damage damage, Check.Bin bin) {
        var order = Comparator.comparingLong(Check.Position::generation).thenComparingLong(Check.Position::timeMs);
        return heard.computeIfAbsent(damage, _ -> run.live.stream()
                        .filter(row -> !row.topic().equals(Row.INPUT) && row.seenUs() / 1000 < damage.fromMs)
                        .filter(row -> incarnation(row) == run.lastIncarnation()).map(Check.Position::of)
                        .collect(Collectors.toMap(check::binOf, at -> at, BinaryOperator.maxBy(order))))
                .getOrDefault(bin, new Check.Position(bin, 0, 0, 0));
    }

    /// How far the agreed time can have stepped back around this time. It follows only a clock that is nearly right.
    private long doubtMs(long agreedMs) {
        return run.clocks.stream()
                .filter(clock -> Check.number(clock, "fromMs") - Math.abs(Check.number(clock, "offMs")) <= agreedMs
                        && agreedMs <= Check.number(clock, "toMs") + Times.AHEAD_MS)
                .mapToLong(clock -> Math.abs(Check.number(clock, "offMs"))).filter(offMs -> offMs <= FOLLOWED_MS).sum();
    }

    private boolean admits(JsonNode tenure, Row row, Check.Position at) {
        int channel = check.series(tenure, row.topic(), at);
        return at.ordinal() >= tenure.get("fromOrdinals").get(channel).asLong()
                && (at.ordinal() < tenure.get("toOrdinals").get(channel).asLong() || !tenure.get("toExact").asBoolean());
    }

    /// Whether the script took the step's time from its lane's ledger. It does that only to the first stage's.
    private boolean forgotten(JsonNode step) {
        return Check.number(step, "stage") == 0 && run.damage.stream().anyMatch(damage ->
                damage.logs.contains(run.ledger(Check.number(step, "lane") + 1))
                        && Check.number(step, "endedMs") >= damage.fromMs - Times.AHEAD_MS
                        && Check.number(step, "startedMs") <= damage.toMs + Times.AHEAD_MS);
    }

    private boolean damaged(String log) {
        return run.damage.stream().anyMatch(damage -> damage.hit(log));
    }

    private boolean taken(Row seen) {
        return run.damage.stream().anyMatch(damage -> damage.took(seen));
    }

    private static boolean same(Row seen, Row kept) {
        return kept != null && kept.sameContent(seen) && kept.timestampMs() == seen.timestampMs()
                && Arrays.equals(kept.header(), seen.header());
    }
}
