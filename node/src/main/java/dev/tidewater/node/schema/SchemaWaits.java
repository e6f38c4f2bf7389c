package dev.tidewater.node.schema;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import dev.tidewater.core.schema.SchemaWant;
import dev.tidewater.core.schema.SchemasView.Awaited;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/// What workers have lately asked the leader for, and why they do not have it. Thread-safe.
final class SchemaWaits {
    static final String DENIED = "the registry has no such id";

    /// A worker asks again as soon as it has been told to wait.
    private static final long FORGOTTEN_MS = 5 * SchemaResolver.QUESTION_TIME.toMillis();

    /// How often the registry is asked for one id.
    private static final long RETRY_MS = 1_000;

    /// A registry's follower may lag for a moment, which is no problem yet.
    private static final long TOLD_AFTER_MS = 2_000;

    private static final int MOST_NAMED = 8;

    private static final class Wait {
        final long sinceMs;
        long askedMs;
        long dueMs;
        String reason = "the registry is being asked";

        Wait(long nowMs) {
            sinceMs = nowMs;
            dueMs = nowMs;
        }
    }

    private final LongSupplier clockMs;
    private final Map<SchemaWant, Wait> waits = new LinkedHashMap<>();

    SchemaWaits(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    synchronized void note(SchemaWant want) {
        long nowMs = clockMs.getAsLong();
        waits.computeIfAbsent(want, _ -> new Wait(nowMs)).askedMs = nowMs;
    }

    synchronized void endIf(Predicate<SchemaWant> isAnswered) {
        waits.keySet().removeIf(isAnswered);
    }

    /// Those to look for now. The first few tries follow each other closely.
    synchronized List<SchemaWant> takeDue() {
        long nowMs = clockMs.getAsLong();
        List<Map.Entry<SchemaWant, Wait>> due =
                current().filter(each -> each.getValue().dueMs <= nowMs).toList();
        due.forEach(each -> each.getValue().dueMs = nowMs + Math.clamp(nowMs - each.getValue().sinceMs, 100, RETRY_MS));
        return due.stream().map(Map.Entry::getKey).toList();
    }

    synchronized void explain(SchemaWant want, String reason) {
        Wait wait = waits.get(want);
        if (wait != null) {
            wait.reason = reason;
        }
    }

    synchronized List<SchemaWant> all() {
        return current().map(Map.Entry::getKey).toList();
    }

    /// Each id once, in order.
    synchronized List<Awaited> views() {
        long nowMs = clockMs.getAsLong();
        Map<Integer, Awaited> byId = new TreeMap<>();
        current().forEach(each -> {
            if (each.getKey() instanceof SchemaWant.Id(int id, String _)) {
                Wait wait = each.getValue();
                long waitedMs = nowMs - wait.sinceMs;
                boolean isDenied = wait.reason.equals(DENIED) && waitedMs >= TOLD_AFTER_MS;
                byId.putIfAbsent(id, new Awaited(id, waitedMs, isDenied, wait.reason));
            }
        });
        return List.copyOf(byId.values());
    }

    synchronized List<String> problems() {
        Stream<String> ofIds = views().stream()
                .filter(each -> each.waitedMs() >= TOLD_AFTER_MS)
                .collect(groupingBy(Awaited::reason, TreeMap::new, toList()))
                .values()
                .stream()
                .limit(MOST_NAMED)
                .map(SchemaWaits::inWords);
        Stream<String> ofSinks = current()
                .filter(each -> each.getKey() instanceof SchemaWant.Sink)
                .filter(each -> clockMs.getAsLong() - each.getValue().sinceMs >= TOLD_AFTER_MS)
                .map(each -> "output waits for the id of a sink's schema: " + each.getValue().reason)
                .distinct();
        return Stream.concat(ofIds, ofSinks).toList();
    }

    private static String inWords(List<Awaited> alike) {
        Awaited longest =
                alike.stream().max(Comparator.comparingLong(Awaited::waitedMs)).orElseThrow();
        String ids = alike.stream()
                .limit(MOST_NAMED)
                .map(each -> Integer.toString(each.id()))
                .collect(joining(", "));
        return "inputs have waited %d s for schema %s%s: %s%s"
                .formatted(
                        longest.waitedMs() / 1_000,
                        ids,
                        alike.size() > MOST_NAMED ? " and " + (alike.size() - MOST_NAMED) + " more" : "",
                        longest.reason(),
                        longest.isDenied() ? ". If it never will, `tidewater schemas give-up` rejects them" : "");
    }

    private Stream<Map.Entry<SchemaWant, Wait>> current() {
        long nowMs = clockMs.getAsLong();
        waits.values().removeIf(wait -> nowMs - wait.askedMs > FORGOTTEN_MS);
        return waits.entrySet().stream();
    }
}
