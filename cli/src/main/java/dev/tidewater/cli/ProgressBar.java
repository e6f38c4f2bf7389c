package dev.tidewater.cli;

import dev.tidewater.core.coordinator.view.PlanView;
import java.io.Console;
import java.io.PrintWriter;
import java.time.Duration;

/// A plan's progress: one line that is redrawn on a terminal, and a line now and then elsewhere.
final class ProgressBar {
    private static final Duration BETWEEN_LINES = Duration.ofSeconds(2);
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter out;
    private final boolean redraws = isTerminal();
    private long printedNs = System.nanoTime();

    ProgressBar(PrintWriter out) {
        this.out = out;
    }

    @SuppressWarnings("SystemConsoleNull") // It is null again since Java 25.
    private static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    void show(PlanView plan) {
        if (redraws) {
            out.append(CLEAR_LINE).append(PlanText.bar(plan)).flush();
        } else if (System.nanoTime() - printedNs > BETWEEN_LINES.toNanos()) {
            printedNs = System.nanoTime();
            out.println(PlanText.bar(plan));
        }
    }

    void finish(PlanView plan) {
        out.println((redraws ? CLEAR_LINE : "") + PlanText.bar(plan));
    }
}
