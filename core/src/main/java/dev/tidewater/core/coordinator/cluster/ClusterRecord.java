package dev.tidewater.core.coordinator.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.ledger.Versioned;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.resize.ResizeRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// A record of the cluster's ledger.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface ClusterRecord {
    /// The first claim to a term wins it.
    ///
    /// @param producer tells a coordinator from an earlier one of the same name
    /// @param wiring the revision that it knows
    record Claim(
            long term,
            String name,
            long producer,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) int wiring) implements ClusterRecord {
        public Claim(long term, String name, long producer) {
            this(term, name, producer, 0);
        }
    }

    /// Counts only while `term` is the newest.
    record Decided(long term, Decision decision) implements ClusterRecord, Versioned {
        @Override
        public int format() {
            return switch (decision) {
                case FormatRaised(int raised) -> raised;
                case Scheduled _, Unscheduled _ -> Formats.THIRD;
                case Upgraded(JobVersion version) -> Formats.of(version.rules());
                case LossesAccepted _ -> Formats.FOURTH;
                case Demoted _, StoreHeld _, SavepointsChanged _, ResizeChanged _ -> Formats.FIFTH;
                case Pinned _ -> Formats.SEVENTH;
                case Planned planned when planned.plan().kind() == Plan.Kind.FORECAST -> Formats.SEVENTH;
                default -> Formats.FIRST;
            };
        }
    }

    /// What the records before `foldsTo` add up to. It is true whoever writes it, and changes nothing.
    record Summary(long foldsTo, ClusterState.Snapshot snapshot)
            implements ClusterRecord, LedgerCursor.Summary, Versioned {
        @Override
        public int format() {
            return Formats.of(snapshot.format());
        }
    }

    /// Something that a later leader has to carry on with.
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
    sealed interface Decision {}

    record Drained(String worker, boolean drained) implements Decision {}

    /// A worker is to get no bins because it is slow. With no reason, it may have them again.
    record Demoted(String worker, @Nullable String reason) implements Decision {}

    record AutopilotSwitched(boolean on) implements Decision {}

    record Pinned(List<Pins.Pin> pins) implements Decision {}

    /// Adds a daily rebalance.
    ///
    /// @param schedule as [dev.tidewater.core.plan.Daily#toString] has it
    /// @param fromMs its first turn is the next after this time
    record Scheduled(String schedule, long fromMs) implements Decision {}

    record Unscheduled(String schedule) implements Decision {}

    record FormatRaised(int format) implements Decision {}

    record Upgraded(JobVersion version) implements Decision {}

    /// A copy of the store's record.
    record LossesAccepted(Logbook.Accepted accepted) implements Decision {}

    /// Changes nothing. Its batch is a landmark that no earlier copy of the ledger has.
    record StoreHeld() implements Decision {}

    record SavepointsChanged(SavepointBook book) implements Decision {}

    record ResizeChanged(ResizeRun run) implements Decision {}

    record Planned(long id, Plan plan, Plan.State state, long startAtMs) implements Decision {}

    record PlanChanged(long id, Plan.State state, long startAtMs) implements Decision {}

    record StepEnded(long plan, int step, StoredPlan.Outcome outcome) implements Decision {}
}
