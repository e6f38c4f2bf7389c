package dev.tidewater.tools.bench;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.ledger.History;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.plan.Step;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.tools.Machine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/// Pauses a worker that has only first-stage bins, just before two others hand over a bin of a later stage.
final class PausedSender {
    /// Handoffs are planned for this time in a window, far from the closing of the vehicles' windows.
    private static final long HANDOFF_MS = 7_000;
    /// For the bin's copy to be ready.
    private static final long NOTICE_MS = 3_000;

    private static final long PAUSE_AHEAD_MS = 20;

    private final Operator operator;
    private final String victim;
    private final List<String> others;

    PausedSender(Operator operator, String victim, List<String> others) {
        this.operator = operator;
        this.victim = victim;
        this.others = others;
    }

    /// Moves the victim's bins of later stages to another worker.
    void prepare() {
        operator.owners(false).stream()
                .filter(span -> span.stage() > 0 && span.worker().equals(victim))
                .collect(Collectors.groupingBy(History.Span::stage))
                .forEach((stage, spans) -> {
                    BinSet bins = BinSet.of(spans.stream().mapToInt(History.Span::bin));
                    String to = others.get(stage % others.size());
                    operator.await(operator.move(stage, bins, to, Tenure.AT_ONCE, Start.NOW), _ -> {});
                });
    }

    /// Times one handoff with no pause, and one with it. A handoff that is rolled back leaves no figure.
    Map<String, Double> run(Machine worker, Duration pause) {
        long controlMs = nextHandoffMs();
        OptionalLong control = latenessMs(planHandoff(controlMs), controlMs);
        long atMs = nextHandoffMs();
        long plan = planHandoff(atMs);
        Waits.sleep(Duration.ofMillis(atMs - PAUSE_AHEAD_MS - System.currentTimeMillis()));
        worker.stop();
        try {
            Waits.sleep(pause);
        } finally {
            worker.resume();
        }
        OptionalLong paused = latenessMs(plan, atMs);
        return control.isPresent() && paused.isPresent()
                ? Map.of("handoff_extra_ms", (double) (paused.getAsLong() - control.getAsLong()))
                : Map.of();
    }

    private static long nextHandoffMs() {
        long soonestMs = System.currentTimeMillis() + NOTICE_MS;
        return soonestMs + Math.floorMod(HANDOFF_MS - soonestMs, Case.WINDOW_SECONDS * 1000);
    }

    private long planHandoff(long atMs) {
        History.Span bin = operator.owners(false).stream()
                .filter(span -> span.stage() > 0 && others.contains(span.worker()))
                .max(Comparator.comparingInt(History.Span::bin))
                .orElseThrow();
        String to = others.get((others.indexOf(bin.worker()) + 1) % others.size());
        return operator.move(bin.stage(), BinSet.of(bin.bin()), to, atMs, Start.NOW)
                .id();
    }

    /// Waits until the plan has ended.
    private OptionalLong latenessMs(long plan, long atMs) {
        operator.await(operator.plan(plan), _ -> {});
        return operator.moves().stream()
                .filter(step -> step.plan() == plan && step.state() == Step.State.COMPLETED)
                .mapToLong(step -> requireNonNullElse(step.endedMs(), atMs) - atMs)
                .max();
    }
}
