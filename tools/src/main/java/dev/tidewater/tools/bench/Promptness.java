package dev.tidewater.tools.bench;

import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Latencies.Phase;

/// How long an output stays late after a fault.
final class Promptness {
    static final double PROMPT_MS = 50;

    private Promptness() {}

    /// Whole seconds from the start of a phase until every later second of it has a p99 within the limit.
    static long secondsUntilWithin(double limitMs, Latencies latencies, String output, Phase phase) {
        return latencies.points(output).stream()
                .filter(point ->
                        point.second() >= phase.from() && point.second() < phase.to() && point.p99Ms() > limitMs)
                .mapToLong(point -> point.second() + 1 - phase.from())
                .max()
                .orElse(0);
    }

    /// The same for the output's own limit, which is twice its worst steady second, or [#PROMPT_MS] if that is more.
    static long secondsUntilPrompt(Latencies latencies, String output, Phase steady, Phase phase) {
        double limitMs =
                Math.max(PROMPT_MS, 2 * latencies.summary(output, steady).worstSecondP99Ms());
        return secondsUntilWithin(limitMs, latencies, output, phase);
    }
}
