package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.log.Brokers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/// Whoever leads, a daily rebalance is planned only while it is scheduled, and once for each of its turns. A ledger
/// that goes back forgets what it has lost, so the rule then holds for the records that are left and all later ones.
public final class SchedulesRunOnce implements Invariant {
    private final Map<String, Set<Long>> turns = new HashMap<>();
    private final NavigableMap<Long, JsonNode> records = new TreeMap<>();
    private long term;

    private SchedulesRunOnce() {}

    public static void watch(Layout layout, Brokers brokers) {
        SchedulesRunOnce invariant = new SchedulesRunOnce();
        brokers.partition(layout.clusterLedger())
                .observe(stored -> invariant.onAppended(
                        stored.offset(),
                        LedgerCodec.decode(
                                requireNonNull(stored.payload().key()),
                                requireNonNull(stored.payload().value()),
                                JsonNode.class)));
    }

    private void onAppended(long offset, JsonNode record) {
        if (records.ceilingKey(offset) != null) {
            records.tailMap(offset).clear();
            turns.clear();
            term = 0;
            records.values().forEach(this::onClusterRecord);
        }
        records.put(offset, record);
        onClusterRecord(record);
    }

    private void onClusterRecord(JsonNode record) {
        long its = record.path("term").asLong();
        term = record.path("type").asText().equals("Claim") ? Math.max(term, its) : term;
        JsonNode decision = record.path("decision");
        switch (its == term ? decision.path("type").asText() : "") {
            case "Scheduled" -> turns.putIfAbsent(decision.get("schedule").asText(), new HashSet<>());
            case "Unscheduled" -> turns.remove(decision.get("schedule").asText());
            case "Planned" ->
                onPlanned(decision.get("plan"), decision.get("startAtMs").asLong());
            default -> {}
        }
    }

    private void onPlanned(JsonNode plan, long atMs) {
        if (plan.get("kind").asText().equals("DAILY")) {
            String schedule = plan.get("subject").asText();
            Set<Long> planned = turns.get(schedule);
            if (planned == null || !planned.add(atMs)) {
                throw broken(schedule + (planned == null ? " is not scheduled" : " was planned twice for " + atMs));
            }
        }
    }
}
