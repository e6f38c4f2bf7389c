package dev.tidewater.core.coordinator.planning;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.membership.Roster;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.core.plan.Step;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/// The latest dry runs of this term, so that an operator can start the very plan that was shown.
final class Previews {
    private static final int MOST = 32;
    /// After this long the load is no longer the one that it was made for.
    private static final long VALID_MS = 600_000;

    /// @param takers the ids of the writers that could be given bins
    record Kept(Plan plan, long startAtMs, long madeMs, List<Long> takers) {}

    private final String prefix;
    private final Roster roster;
    private final Clock clock;
    private final SequencedMap<String, Kept> kept = new LinkedHashMap<>();
    private long count;

    /// Terms begin again in each layout and restored job, and a ledger that loses records gives one twice.
    Previews(int incarnation, long term, Roster roster, Clock clock) {
        this.prefix = "p%d.%d-%s-".formatted(incarnation, term, Long.toString(clock.wallMs(), Character.MAX_RADIX));
        this.roster = roster;
        this.clock = clock;
    }

    /// Returns its id, which no other leader uses.
    String keep(Plan plan, long startAtMs) {
        String id = prefix + ++count;
        kept.put(id, new Kept(plan, startAtMs, clock.nowMs(), takers()));
        if (kept.size() > MOST) {
            kept.pollFirstEntry();
        }
        return id;
    }

    /// No preview counted on the plan that has just been applied, so all are forgotten.
    void onPlanApplied() {
        kept.clear();
    }

    /// Refuses one that is unknown or stale.
    Kept current(String id) {
        Kept preview = kept.get(id);
        if (preview == null) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_FOUND,
                    ("there is no preview '%s'; previews end when a plan is applied, the leader changes or the job is resized, so see the"
                                    + " plans, and preview again")
                            .formatted(id));
        }
        String change = change(preview);
        if (change != null) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "preview %s is stale, because %s; nothing was moved, so preview again".formatted(id, change));
        }
        return preview;
    }

    private @Nullable String change(Kept preview) {
        if (clock.nowMs() - preview.madeMs() > VALID_MS) {
            return "it is over " + VALID_MS / 60_000 + " minutes old";
        }
        if (!takers().equals(preview.takers())) {
            return "a worker has come, gone, or been drained or undrained";
        }
        return preview.plan().steps().stream()
                .filter(step -> !isAtSource(step))
                .map(step -> "some of its bins have left " + step.from().worker())
                .findFirst()
                .orElse(null);
    }

    private boolean isAtSource(Step step) {
        Member source = roster.find(step.from());
        return source != null && source.holding(step.lane()).newest().containsAll(step.bins());
    }

    private List<Long> takers() {
        return roster.takers().stream().map(Member::id).toList();
    }
}
