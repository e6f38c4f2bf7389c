package dev.tidewater.sim.invariant;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Slot;
import dev.tidewater.core.plan.Step;
import dev.tidewater.sim.log.Brokers;
import dev.tidewater.sim.world.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;

/// Without faults, bins move only as an applied plan says: no step starts while it is paused or
/// once it is cancelled, none is committed before its plan's time or after a cancellation, none with a named time
/// is committed during a pause, and the autopilot plans only while it is on.
///
/// It reads the cluster's ledger as plain JSON, and so shares none of the coordinator's rules.
public final class PlansAreObeyed implements Invariant {
    /// For how long what the leader had begun before a command may still reach a lane's ledger.
    private static final long IN_FLIGHT_MS = 1_000;
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Known {
        final Plan plan;
        long startAtMs;
        Plan.State state = Plan.State.SAVED;
        long startsUntilMs = NEVER;
        long commitsUntilMs = NEVER;

        Known(Plan plan) {
            this.plan = plan;
        }

        void change(Plan.State next, long nextStartAtMs, long nowMs) {
            if (state == Plan.State.CANCELLED) {
                return;
            }
            if (state == Plan.State.RUNNING) {
                startsUntilMs = nowMs + IN_FLIGHT_MS;
            }
            if (isDue(nowMs)) {
                commitsUntilMs = plan.plannedMs() == Tenure.AT_ONCE ? Long.MAX_VALUE : nowMs + IN_FLIGHT_MS;
            }
            if (next == Plan.State.CANCELLED) {
                commitsUntilMs = Math.min(commitsUntilMs, nowMs + IN_FLIGHT_MS);
            }
            state = next;
            startAtMs = nextStartAtMs;
        }

        boolean mayCopy(long nowMs) {
            return state == Plan.State.RUNNING || nowMs <= startsUntilMs;
        }

        boolean mayCommit(long nowMs) {
            return isDue(nowMs) || nowMs <= commitsUntilMs;
        }

        boolean isDue(long nowMs) {
            return state == Plan.State.RUNNING && nowMs >= startAtMs;
        }
    }

    private final Ledgers ledgers;
    private final Scheduler scheduler;
    /// Standbys follow bins with no plan.
    private final boolean hasStandbys;

    private final Map<Long, Known> plans = new HashMap<>();
    private boolean isAutopilotOn;
    private boolean isChecking;
    private long steered;

    public PlansAreObeyed(Layout layout, Brokers brokers, Ledgers ledgers, Scheduler scheduler, boolean hasStandbys) {
        this.hasStandbys = hasStandbys;
        this.ledgers = ledgers;
        this.scheduler = scheduler;
        brokers.partition(layout.clusterLedger())
                .observe(stored -> onCommand(LedgerCodec.decode(
                                requireNonNull(stored.payload().key()),
                                requireNonNull(stored.payload().value()),
                                JsonNode.class)
                        .path("decision")));
    }

    /// In runs with faults it only counts, since deposed leaders' records are in the ledger too.
    public void setChecking(boolean checking) {
        isChecking = checking;
    }

    private void onCommand(JsonNode decision) {
        long id = decision.path("id").asLong();
        switch (decision.path("type").asText()) {
            case "AutopilotSwitched" -> isAutopilotOn = decision.get("on").asBoolean();
            case "Planned" -> {
                Plan plan = Json.read(Json.write(decision.get("plan")), Plan.class);
                if (isChecking && plan.kind() == Plan.Kind.AUTOPILOT && !isAutopilotOn) {
                    throw broken("the autopilot made plan " + id + " while it was off");
                }
                plans.put(id, new Known(plan));
                change(id, decision);
            }
            case "PlanChanged" -> {
                steered++;
                change(id, decision);
            }
            default -> {}
        }
    }

    private void change(long id, JsonNode decision) {
        requireNonNull(plans.get(id))
                .change(
                        Plan.State.valueOf(decision.get("state").asText()),
                        decision.get("startAtMs").asLong(),
                        scheduler.wallMs());
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        if (isChecking && !hasStandbys && record instanceof LedgerRecord.Follow follow) {
            check("followed", lane, bins, follow.writer(), Known::mayCopy);
        } else if (isChecking && record instanceof LedgerRecord.Assign assign) {
            BinSet owned = BinSet.of(bins.stream()
                    .filter(bin -> ledgers.of(lane).status(bin).tenures().size() > 1));
            check("assigned", lane, owned, assign.tenure().writer(), Known::mayCommit);
        }
    }

    private void check(String verb, LaneId lane, BinSet bins, Writer to, BiPredicate<Known, Long> allows) {
        long nowMs = scheduler.wallMs();
        BinSet unplanned = plans.values().stream()
                .filter(known -> allows.test(known, nowMs))
                .flatMap(known -> known.plan.steps().stream())
                .filter(step -> step.lane().equals(lane) && step.to().equals(Slot.of(to)))
                .map(Step::bins)
                .reduce(bins, BinSet::minus);
        if (!unplanned.isEmpty()) {
            throw broken("no running plan has bins %s of lane %s %s by %s".formatted(unplanned, lane, verb, to));
        }
    }

    /// How often a plan was applied, paused, resumed or cancelled.
    public long steered() {
        return steered;
    }

    public long autopilotPlans() {
        return plans.values().stream()
                .filter(known -> known.plan.kind() == Plan.Kind.AUTOPILOT)
                .count();
    }

    /// The plans that filled workers which had come back.
    public long refills() {
        return plans.values().stream()
                .filter(known -> known.plan.kind() == Plan.Kind.REBALANCE
                        && !known.plan.subject().isEmpty())
                .count();
    }
}
