import module java.base;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;

/// `Doctor FOLDER GOLDEN` tests the checker. The model must give the golden outputs, and each corruption of the
/// recorded run in FOLDER must add faults under the claim that it breaks.
class Doctor {
    Path folder;
    Check clean;

    void main(String[] args) throws IOException {
        golden(Path.of(args[1]));
        folder = Path.of(args[0]);
        clean = new Check(Check.Run.read(folder));
        expect(Check.Claim.SAVED_ONCE, "an input lost", run -> run.log().remove(event(run)));
        expect(Check.Claim.SAVED_ONCE, "an input that nobody sent", run -> run.sent().removeLast());
        for (String sink : Row.TOPICS.subList(1, Row.TOPICS.size())) {
            expect(Check.Claim.EQUALS_REFERENCE, "a bit flipped in " + sink,
                    run -> run.log().get(first(run.log(), sink)).value()[1] ^= 1);
        }
        expect(Check.Claim.EQUALS_REFERENCE, "an alert lost", run -> run.log().remove(first(run.log(), Row.ALERTS)));
        expect(Check.Claim.EQUALS_REFERENCE, "a score repeated",
                run -> run.log().add(run.log().get(first(run.log(), Row.SCORES))));
        expect(Check.Claim.EQUALS_REFERENCE, "an alert out of order",
                run -> run.log().add(run.log().remove(first(run.log(), Row.ALERTS))));
        expect(Check.Claim.EQUALS_REFERENCE, "an aborted input that counted", run -> {
            var place = run.log().remove(event(run)).place();
            run.sent().removeIf(row -> row.place().equals(place));
        });
        if (clean.counts.get("versions") > 1) {
            expect(Check.Claim.UPGRADES, "a version that began at another time", run -> {
                var version = find(run.versions(), "number", "2");
                version.put("fromMs", version.get("fromMs").asLong() + 1);
            });
            expect(Check.Claim.EQUALS_REFERENCE, "a version whose parameter had no effect",
                    run -> find(run.versions(), "number", "2").withObject("params").put("grace", "1ms"));
        }
        expect(Check.Claim.LIVE_EQUALS_LOG, "an output seen twice", run -> run.live().add(run.live().getLast()));
        expect(Check.Claim.ONE_OWNER, "an output of another generation",
                run -> run.log().get(first(run.log(), Row.ALERTS)).header()[3] ^= 64);
        expect(Check.Claim.ONE_OWNER, "overlapping tenures", run -> {
            var tenure = find(run.owners(), "ending", "RELEASED");
            tenure.put("toMs", tenure.get("toMs").asLong() + 1);
        });
        expect(Check.Claim.MOVES_END, "a step left pending",
                run -> find(run.moves(), "state", "COMPLETED").put("state", "PENDING"));
        expect(Check.Claim.MOVES_END, "a step that moved nothing",
                run -> find(run.moves(), "state", "COMPLETED").put("to", "nobody"));
        expect(Check.Claim.MOVES_END, "a step that went the other way", run -> {
            var step = find(run.moves(), "state", "COMPLETED");
            step.set("to", step.get("from"));
        });
        expect(Check.Claim.MOVES_END, "a cut that is a millisecond late", run -> {
            var step = find(run.moves(), "state", "COMPLETED");
            step.put("cutMs", step.get("cutMs").asLong() + 1);
        });
        expect(Check.Claim.MOVES_END, "a step that fell back at no time of its destination's",
                run -> find(run.moves(), "state", "COMPLETED").put("fellBack", true).put("cutMs", 1));
        expect(Check.Claim.MOVES_END, "a rolled-back step that moved its bins",
                run -> find(run.moves(), "state", "COMPLETED").put("state", "ROLLED_BACK"));
        expect(Check.Claim.HELD_AT_CUT, "a step that lists a bin which had left its destination", Doctor::stray);
        expect(Check.Claim.ONE_OWNER, "a tenure that sent more than it released", run -> {
            var ordinals = (ArrayNode) find(run.owners(), "ending", "RELEASED").get("toOrdinals");
            ordinals.set(1, ordinals.get(1).asLong() - 1);
        });
        expect(Check.Claim.ONE_OWNER, "a fenced tenure that counts a score too few", Doctor::undercount);
        expect(Check.Claim.ONE_OWNER, "the successor's first score sent by an owner that fell back", Doctor::overrun);
        if (clean.counts.containsKey("calm spans")) expect(Check.Claim.MOVE_LATENCY, "slow scores in a move", run -> {
            long fromUs = find(run.calm(), "moving", "true").get("fromMs").asLong() * 1000;
            run.live().replaceAll(r -> !r.topic().equals(Row.SCORES)
                    || Math.floorDiv((long) Model.fields(r)[5] - fromUs, 500_000) != 0 ? r
                    : new Row(r.topic(), r.partition(), r.offset(), r.timestampMs(), r.seenUs() + 9_000_000,
                            r.key(), r.value(), r.header(), false));
        });
    }

    void expect(Check.Claim claim, String what, Consumer<Check.Run> corruption) throws IOException {
        var run = Check.Run.read(folder);
        corruption.accept(run);
        int before = clean.broken.getOrDefault(claim, List.of()).size();
        if (new Check(run).broken.getOrDefault(claim, List.of()).size() <= before) throw new AssertionError(what);
        IO.println("Noticed under " + claim + ": " + what);
    }

    static void stray(Check.Run run) {
        var left = find(run.owners(), "ending", "RELEASED");
        var step = (ObjectNode) run.moves().stream()
                .filter(s -> s.get("to").equals(left.get("worker")) && s.get("stage").equals(left.get("stage")))
                .filter(s -> !s.get("fellBack").asBoolean() && s.get("cutMs").asLong() > left.get("toMs").asLong())
                .filter(s -> run.owners().stream().noneMatch(t -> t != left && t.get("bin").equals(left.get("bin"))
                        && t.get("stage").equals(left.get("stage")) && t.get("worker").equals(left.get("worker"))
                        && t.get("fromMs").asLong() <= s.get("cutMs").asLong()
                        && s.get("cutMs").asLong() <= t.get("toMs").asLong(Long.MAX_VALUE)))
                .findFirst().orElseThrow();
        step.put("bins", step.get("bins").asText() + "," + left.get("bin"));
    }

    /// The successor begins a score earlier too, so the ordinals still tile.
    static void undercount(Check.Run run) {
        var tenure = run.owners().stream()
                .filter(t -> t.get("ending").asText().equals("FENCED") && t.get("checkpointedMs").asLong() == 0)
                .filter(t -> t.at("/toOrdinals/1").asLong() > t.at("/fromOrdinals/1").asLong())
                .findFirst().orElseThrow();
        long end = tenure.at("/toOrdinals/1").asLong();
        for (JsonNode other : run.owners()) {
            if (!other.get("stage").equals(tenure.get("stage")) || !other.get("bin").equals(tenure.get("bin"))) continue;
            for (String field : List.of("fromOrdinals", "toOrdinals")) {
                if (other.get(field).path(1).asLong() == end) ((ArrayNode) other.get(field)).set(1, end - 1);
            }
        }
    }

    /// Moves a cut to the time of the successor's first score, and has that score come from the old owner.
    static void overrun(Check.Run run) {
        var generations = new HashMap<Check.Bin, Long>();
        for (Row row : run.log()) {
            if (!row.topic().equals(Row.SCORES)) continue;
            var at = Check.Position.of(row);
            Long old = generations.put(at.bin(), at.generation());
            if (old == null || old == at.generation() || at.generation() > 127 || at.bin().bin() > 127) continue;
            var history = run.owners().stream().map(ObjectNode.class::cast)
                    .filter(t -> t.get("stage").asLong() == 0 && t.get("bin").asLong() == at.bin().bin())
                    .filter(t -> t.get("generation").asLong() >= old && t.get("generation").asLong() <= at.generation())
                    .toList();
            if (history.size() != 2 || !history.getFirst().get("ending").asText().equals("RELEASED")
                    || !history.getLast().get("fromOrdinals").get(2).equals(history.getLast().at("/toOrdinals/2"))) continue;
            history.getFirst().put("toMs", at.timeMs()).put("fellBack", true);
            history.getLast().put("fromMs", at.timeMs());
            row.header()[3] = old.byteValue();
            return;
        }
        throw new AssertionError("The record has no handoff to corrupt.");
    }

    static int event(Check.Run run) {
        return IntStream.range(0, run.log().size())
                .filter(i -> run.log().get(i).topic().equals(Row.INPUT) && !run.log().get(i).control())
                .findFirst().orElseThrow();
    }

    static int first(List<Row> rows, String topic) {
        return IntStream.range(0, rows.size()).filter(i -> rows.get(i).topic().equals(topic)).findFirst().orElseThrow();
    }

    static ObjectNode find(List<JsonNode> lines, String field, String value) {
        return (ObjectNode) lines.stream().filter(l -> l.get(field).asText().equals(value)).findFirst().orElseThrow();
    }

    static void golden(Path golden) throws IOException {
        var input = Check.json(golden.resolve("telemetry.jsonl")).stream().map(Doctor::row).toList();
        var model = new Model(input, 3, row -> Check.misplaced(row, 3), new Versions(List.of(), input, 3));
        var expected = new HashMap<Model.Output, List<String>>();
        for (String sink : List.of("scores", "alerts", "vehicle-windows", "fleet-windows")) {
            for (JsonNode line : Check.json(golden.resolve(sink + ".jsonl"))) {
                var fields = line.get("value").valueStream().map(v -> v.isTextual() ? v.asText() : v.asLong());
                expected.computeIfAbsent(new Model.Output("fleet." + sink, line.get("key").asText()),
                        _ -> new ArrayList<>()).add(Model.text(fields.toArray()));
            }
        }
        var rejects = Check.json(golden.resolve("rejects.jsonl")).stream().map(line -> row(line).content()).sorted();
        if (!expected.equals(model.outputs) || !rejects.toList().equals(model.rejects.stream().sorted().toList())) {
            throw new AssertionError("The model differs from the golden outputs.");
        }
        IO.println("The model gives the golden outputs.");
    }

    static Row row(JsonNode line) {
        Function<String, byte[]> bytes =
                field -> line.get(field).isNull() ? null : HexFormat.of().parseHex(line.get(field).asText());
        return new Row(Row.INPUT, line.path("partition").asInt(), line.path("offset").asLong(),
                line.path("timestamp_ms").asLong(), 0, bytes.apply("key_hex"), bytes.apply("value_hex"), null,
                line.path("control").asBoolean() && line.get("key_hex").isNull());
    }
}
