package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Has the store know which output each acceptance has abandoned, since a sink may lose the records that show it.
final class Replacements {
    private static final long LEAST_REST_MS = 2_000;

    private record Task(int acceptance, Outcome.Sent listed) {}

    private final CoordinatorContext context;
    private final List<Lane> lanes;
    private final Logbook logbook;
    private final Deque<Task> tasks = new ArrayDeque<>();
    private @Nullable ReplacementAudit audit;
    private CompletableFuture<?> written = CompletableFuture.allOf();
    private long roundBeganMs;
    private long restUntilMs = Long.MIN_VALUE;

    Replacements(CoordinatorContext context, List<Lane> lanes, Logbook logbook) {
        this.context = context;
        this.lanes = lanes;
        this.logbook = logbook;
    }

    /// No lane may be held. After a round of audits, it rests for at least as long as that took.
    void advance(long nowMs) {
        if (audit != null) {
            if (audit.advance()) {
                record(audit.finish());
                audit = null;
                restUntilMs = nowMs + Math.max(LEAST_REST_MS, nowMs - roundBeganMs);
            }
        } else if (!tasks.isEmpty()) {
            audit = written.isDone() ? begin(tasks.remove()) : null;
        } else if (nowMs >= restUntilMs) {
            roundBeganMs = nowMs;
            restUntilMs = nowMs + LEAST_REST_MS;
            logbook.accepted().stream().flatMap(this::tasksOf).forEach(tasks::add);
        }
    }

    private Stream<Task> tasksOf(Logbook.Accepted accepted) {
        Outcome outcome = accepted.outcome();
        List<Outcome.Sent> listed = outcome == null ? List.of() : outcome.abandoned();
        return listed.stream()
                .filter(sent ->
                        !context.layout().graph().wiring().compacts(sent.sink().topic()))
                .filter(sent -> logbook.replacedIn(sent.sink()).stream()
                        .noneMatch(each -> each.acceptance() == accepted.number()))
                .map(sent -> new Task(accepted.number(), sent));
    }

    private ReplacementAudit begin(Task task) {
        Map<OutputCount, Integer> generations = new LinkedHashMap<>();
        for (Lane lane : lanes) {
            int generation = lane.ledger().rewinds().rollbacks().stream()
                    .filter(rollback -> rollback.number() == task.acceptance())
                    .mapToInt(Rollback::generation)
                    .reduce(0, Math::max);
            int sink = context.layout()
                    .stage(lane.id().stage())
                    .sinks(lane.id().index())
                    .indexOf(task.listed().sink());
            if (sink >= 0 && OutputCounts.isCounted(context.layout(), lane)) {
                OutputCounts.of(context.layout(), lane, sink).forEach(count -> generations.put(count, generation));
            }
        }
        return new ReplacementAudit(context.log(), task.acceptance(), task.listed(), generations);
    }

    private void record(Logbook.@Nullable Replaced result) {
        if (result != null) {
            logbook.add(result);
            written = context.logbook().write(result);
        }
    }

    /// Drops the audit under way, whose counts a loss has outdated.
    void abandon() {
        if (audit != null) {
            audit.close();
            audit = null;
        }
        tasks.clear();
    }

    void close() {
        abandon();
        written.cancel(false);
    }
}
