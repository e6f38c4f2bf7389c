import module java.base;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/// `DoctorVerdict FOLDER [PATTERN]` tests `Verdict`, on a record in which input was lost. Each corruption
/// must add faults under the claim that it breaks. A pattern picks some of them by their descriptions.
class DoctorVerdict {
    Path folder;
    Verdict clean;
    Pattern wanted;

    void main(String[] args) throws IOException {
        folder = Path.of(args[0]);
        wanted = Pattern.compile(args.length > 1 ? args[1] : "");
        clean = new Verdict(Verdict.Record.read(folder));
        expect(Check.Claim.SAVED_ONCE, "an acknowledged input gone", run -> run.log().remove(lastEvent(run)));
        expect(Check.Claim.SAVED_ONCE, "input lost with no fault to explain it", run -> run.damage().clear());
        for (String sink : Clients.SINKS) {
            expect(Check.Claim.EQUALS_REFERENCE, "a bit flipped in " + sink, run -> last(run, sink).value()[1] ^= 1);
            expect(Check.Claim.EQUALS_REFERENCE, "a record missing from " + sink, run -> run.log().remove(last(run, sink)));
        }
        expect(Check.Claim.EQUALS_REFERENCE, "a score repeated", run -> run.log().add(last(run, Row.SCORES)));
        expect(Check.Claim.EQUALS_REFERENCE, "state that remembers a lost input", run -> {
            Row event = run.log().stream().filter(DoctorVerdict::counts).findFirst().orElseThrow();
            run.log().removeIf(row -> row == event
                    || row.topic().equals(Row.SCORES) && Model.fields(row)[0].equals(Model.Telemetry.of(event).seq));
        });
        expect(Check.Claim.LOSSES_TOLD, "abandoned output that is not listed",
                run -> run.losses().forEach(loss -> ((ObjectNode) loss).remove("outcome")));
        expect(Check.Claim.LOSSES_TOLD, "a loss that did not happen", run -> run.damage().clear());
        expect(Check.Claim.LIVE_EQUALS_LOG, "an alert withdrawn after it was read", run -> run.log().remove(last(run, Row.ALERTS)));
        for (String topic : List.of(Row.INPUT, Row.SCORES)) {
            expect(Check.Claim.KEPT_FOR_RETENTION, "fresh records trimmed from " + topic,
                    run -> run.log().removeIf(row -> row.topic().equals(topic) && row.offset() < 1000));
        }
        expect(Check.Claim.TRUE_TIMES, "a sound timestamp overruled", run -> restamp(run, 1));
        expect(Check.Claim.TRUE_TIMES, "a lane's time that nothing in it gives", run -> restamp(run, -1));
        expect(Check.Claim.TRUE_TIMES, "output from a minute in the future", run -> run.live().replaceAll(r -> new Row(
                r.topic(), r.partition(), r.offset(), r.timestampMs(), r.seenUs() - 60_000_000, r.key(), r.value(), r.header(), r.control())));
        expect(Check.Claim.ONE_OWNER, "an output of another generation", run -> last(run, Row.ALERTS).header()[3] ^= 64);
        expect(Check.Claim.ONE_OWNER, "a former owner that sends after its successor, in another strand", this::sendLate);
        expect(Check.Claim.ONE_OWNER, "overlapping tenures", run -> {
            var tenure = Doctor.find(run.owners(), "ending", "RELEASED");
            tenure.put("toMs", tenure.get("toMs").asLong() + 1);
        });
        expect(Check.Claim.MOVES_END, "a step left pending",
                run -> Doctor.find(run.moves(), "state", "COMPLETED").put("state", "PENDING"));
        aroundLosses();
        whatStands();
        var record = Verdict.Record.read(folder);
        if (!record.layouts().isEmpty() && !record.savepoints().isEmpty()) acrossLayouts();
        whatIsExcused();
    }

    /// The manual allows some repeats, corrected timestamps and undone resizes. A record need not have any of those.
    void whatIsExcused() throws IOException {
        expect(Check.Claim.EQUALS_REFERENCE, "a later owner's repeat that no key's order needs", run -> {
            Row score = last(run, Row.SCORES);
            byte[] header = score.header().clone();
            int at = 0;
            for (int numbers = 0; numbers < 3; ) numbers += header[++at] >= 0 ? 1 : 0;
            header[at]++;
            run.log().add(moved(score, score.offset() + 1, header));
        });
        expect(Check.Claim.EQUALS_REFERENCE, "a key's standing records in reverse order", run -> {
            Row score = last(run, Row.SCORES);
            run.log().replaceAll(row -> row.log().equals(score.log()) && Arrays.equals(row.key(), score.key())
                    ? moved(row, -row.offset(), row.header()) : row);
        });
        if (!clean.repeated.isEmpty()) {
            expect(Check.Claim.LOSSES_TOLD, "one repeat that is not listed", run -> run.losses().forEach(loss -> {
                Row first = clean.repeated.getFirst();
                for (String list : List.of("repeated", "abandoned")) {
                    var ranges = loss.withObject("/outcome").withArrayProperty(list);
                    for (JsonNode range : ranges.valueStream().filter(each -> Verdict.isIn(List.of(each), first)).toList()) {
                        JsonNode rest = range.deepCopy();
                        rest.withObject("/offsets").put("from", first.offset() + 1);
                        range.withObject("/offsets").put("to", first.offset());
                        ranges.add(rest);
                    }
                }
            }));
        }
        if (clean.check.counts.containsKey("inputs that counted at a corrected timestamp")) {
            expect(Check.Claim.TRUE_TIMES, "a correction that is a millisecond off", run -> run.log().replaceAll(row ->
                    row.control() && row.value() != null && row.value()[0] == Times.RULING ? row.at(row.timestampMs() + 1) : row));
            expect(Check.Claim.TRUE_TIMES, "a correction to long after the acknowledgement", run -> run.sent().replaceAll(r -> new Row(
                    r.topic(), r.partition(), r.offset(), r.timestampMs(), r.seenUs() - 11_000_000, r.key(), r.value(), r.header(), r.control())));
        }
        if (Verdict.incarnation(clean.standing.getLast()) > 0) {
            expect(Check.Claim.ONE_OWNER, "an output of another incarnation", run -> {
                byte[] header = last(run, Row.ALERTS).header();
                header[header.length - 1]++;
            });
        }
        if (clean.check.counts.containsKey("resizes undone")) {
            expect(Check.Claim.LOSSES_TOLD, "an undone layout with no counts",
                    run -> run.counts().removeIf(count -> Check.number(count, "incarnation") != run.lastIncarnation()));
            expect(Check.Claim.LOSSES_TOLD, "an undone layout whose output stands", run -> run.counts().stream()
                    .filter(count -> Check.number(count, "incarnation") != run.lastIncarnation())
                    .forEach(count -> ((ObjectNode) count).put("count", 1)));
        }
    }

    /// Puts a tenure's last score behind the next one of its bin, if that is of a later tenure and another strand.
    void sendLate(Verdict.Record run) {
        var next = new HashMap<Check.Bin, Row>();
        for (Row row : run.log().reversed()) {
            if (!row.topic().equals(Row.SCORES)) continue;
            var at = Check.Position.of(row);
            if (next.put(clean.check.binOf(at), row) instanceof Row later && Check.Position.of(later).generation() > at.generation()
                    && !Check.Position.of(later).bin().equals(at.bin())) {
                run.log().remove(row);
                run.log().add(run.log().indexOf(later) + 1, row);
                return;
            }
        }
    }

    static Row moved(Row r, long offset, byte[] header) {
        return new Row(r.topic(), r.partition(), offset, r.timestampMs(), r.seenUs(), r.key(), r.value(), header, r.control());
    }

    void acrossLayouts() throws IOException {
        expect(Check.Claim.SAVED_ONCE, "a success with no offset, for an input in no partition", run -> run.sent().add(
                new Row(Row.INPUT, 0, -1, -1, run.sent().getLast().seenUs(), new byte[] {1}, new byte[] {2}, null, false)));
        expect(Check.Claim.SAVED_ONCE, "a source that has gained a partition", run -> run.log().add(
                new Row(Row.INPUT, LastingClients.LANES, 0, 0, 0, null, null, null, true)));
        expect(Check.Claim.SAVEPOINT_EXACT, "an item missing from a savepoint",
                run -> run.savepoints().getFirst().withArrayProperty("items").remove(0));
        expect(Check.Claim.SAVEPOINT_EXACT, "a savepoint of another time", run -> delay(run.savepoints().getFirst(), "timeMs"));
        expect(Check.Claim.ONE_OWNER, "a layout that sends before its time", run -> delay(run.layouts().getFirst(), "fromMs"));
        expect(Check.Claim.EQUALS_REFERENCE, "a former layout's last score missing", run -> run.log().remove(beforeTakeover(run)));
        expect(Check.Claim.EQUALS_REFERENCE, "a former layout's last score repeated", run -> run.log().add(beforeTakeover(run)));
        expect(Check.Claim.ONE_OWNER, "a former layout that sends after its successor",
                run -> run.log().add(run.log().remove(run.log().indexOf(beforeTakeover(run)))));
    }

    static void delay(JsonNode json, String field) {
        ((ObjectNode) json).put(field, Check.number(json, field) + 1000);
    }

    static Row beforeTakeover(Verdict.Record run) {
        long fromMs = Check.number(run.layouts().getLast(), "fromMs");
        return run.log().reversed().stream()
                .filter(row -> row.topic().equals(Row.SCORES) && Check.Position.of(row).timeMs() < fromMs).findFirst().orElseThrow();
    }

    /// The checker may go only by what a consumer has: the sinks and the counts.
    void whatStands() throws IOException {
        expect(Check.Claim.EQUALS_REFERENCE, "a lost input's reject that is listed, but within the count", run -> {
            Row reject = last(run, Row.REJECTS);
            run.log().removeIf(row -> row.topic().equals(Row.INPUT) && row.sameContent(reject));
            run.losses().forEach(loss -> {
                var range = loss.withObject("/outcome").withArrayProperty("abandoned").addObject();
                range.putObject("sink").put("topic", reject.topic()).put("index", reject.partition());
                range.putObject("offsets").put("from", reject.offset()).put("to", reject.offset() + 1);
            });
        });
        for (int by : new int[] {-1, 1}) {
            expect(Check.Claim.EQUALS_REFERENCE, "a count that is off by " + by, run -> {
                Row score = last(run, Row.SCORES);
                var channel = new Check.Channel(score.log(), Check.Position.of(score).bin());
                run.counts().stream().filter(count -> Verdict.channel(count).equals(channel))
                        .forEach(count -> ((ObjectNode) count).put("count", Check.number(count, "count") + by));
            });
        }
    }

    /// Each of these resembles something that a loss or a wrong clock excuses.
    void aroundLosses() throws IOException {
        expect(Check.Claim.HISTORY_ACROSS_A_LOSS, "output from before a tenure that going back ended", run -> {
            var at = beforeGoingBack(run);
            tenure(run, at).put("fromMs", at.timeMs() + 1);
        });
        expect(Check.Claim.HISTORY_ACROSS_A_LOSS, "a tenure missing although its ledger kept it",
                run -> run.owners().remove(tenure(run, beforeGoingBack(run))));
        for (String when : List.of("before", "after")) {
            expect(Check.Claim.MOVES_END, "releases with no step, just " + when + " plans were lost", run -> {
                var step = removeStep(run);
                long lostMs = when.equals("after") ? Check.number(step, "cutMs") - Times.AHEAD_MS - 1 : Check.number(step, "endedMs") + 30_000;
                run.damage().add(new Verdict.Damage(lostMs, lostMs, List.of(run.ledger(0))));
            });
        }
        var misfits = Map.<String, Consumer<ObjectNode>>of(
                "too early", handover -> handover.put("atMs", Check.number(handover, "atMs") - Check.HANDOVER_MS - 1),
                "from another worker", handover -> handover.put("from", "nobody"),
                "to another worker", handover -> handover.put("to", "nobody"),
                "of other bins", handover -> handover.put("bins", "9999"));
        for (String what : misfits.keySet()) {
            expect(Check.Claim.MOVES_END, "releases with no step, and a handover " + what, run -> {
                var handover = removeStep(run);
                misfits.get(what).accept(handover.put("atMs", Check.number(handover, "cutMs")));
                run.handovers().add(handover);
            });
        }
        expect(Check.Claim.MOVES_END, "steps that end in reverse order", run -> run.moves().stream()
                .filter(step -> step.get("state").asText().equals("COMPLETED"))
                .forEach(step -> ((ObjectNode) step).put("endedMs", -Check.number(step, "endedMs"))));
    }

    static ObjectNode removeStep(Verdict.Record run) {
        var step = run.moves().stream()
                .filter(each -> each.get("state").asText().equals("COMPLETED") && !each.get("fellBack").asBoolean())
                .findFirst().orElseThrow();
        run.moves().remove(step);
        return (ObjectNode) step;
    }

    /// An output of a tenure that going back cut short. No lost ledger explains that tenure away, and no fence the output.
    Check.Position beforeGoingBack(Verdict.Record run) {
        return run.log().reversed().stream().filter(row -> row.topic().equals(Row.SCORES)).map(Check.Position::of)
                .filter(at -> clean.cutShort(at) && !clean.grantLost(at) && clean.check.tenures.get(clean.check.binOf(at))
                        .headMap(at.generation()).values().stream().allMatch(earlier -> Check.number(earlier, "toMs") < at.timeMs()))
                .findFirst().orElseThrow();
    }

    ObjectNode tenure(Verdict.Record run, Check.Position at) {
        return (ObjectNode) run.owners().stream()
                .filter(tenure -> Check.Bin.of(tenure).equals(clean.check.binOf(at)) && Check.number(tenure, "generation") == at.generation())
                .findFirst().orElseThrow();
    }

    void expect(Check.Claim claim, String what, Consumer<Verdict.Record> corruption) throws IOException {
        if (!wanted.matcher(what).find()) return;
        var run = Verdict.Record.read(folder);
        corruption.accept(run);
        int before = clean.check.broken.getOrDefault(claim, List.of()).size();
        if (new Verdict(run).check.broken.getOrDefault(claim, List.of()).size() <= before) throw new AssertionError(what);
        IO.println("Noticed under " + claim + ": " + what);
    }

    static void restamp(Verdict.Record run, long byMs) {
        run.log().replaceAll(row -> row.topic().equals(Row.INPUT) ? row.at(row.timestampMs() + byMs) : row);
    }

    static boolean counts(Row row) {
        return row.topic().equals(Row.INPUT) && row.header() == null && Model.Telemetry.of(row) != null
                && !Check.misplaced(row, LastingClients.LANES);
    }

    static Row lastEvent(Verdict.Record run) {
        return run.log().reversed().stream().filter(DoctorVerdict::counts).findFirst().orElseThrow();
    }

    static Row last(Verdict.Record run, String topic) {
        return run.log().reversed().stream().filter(row -> row.topic().equals(topic)).findFirst().orElseThrow();
    }
}
