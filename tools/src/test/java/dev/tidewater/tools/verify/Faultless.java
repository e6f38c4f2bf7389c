package dev.tidewater.tools.verify;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Layout;

/// A [FinishedRun], for the tests of other packages.
public record Faultless(Layout layout, Logs logs) {
    public static Faultless run() {
        FinishedRun run = new FinishedRun(Formats.NEWEST, 0);
        return new Faultless(run.layout, run.logs);
    }
}
