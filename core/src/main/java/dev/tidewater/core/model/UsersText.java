package dev.tidewater.core.model;

/// Text from keys, events and jobs, on its way to a log or a terminal.
public final class UsersText {
    private UsersText() {}

    /// With nothing that would begin another line, or reach a terminal as a command.
    public static String line(String text) {
        return text.replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", "?");
    }
}
