package dev.tidewater.api;

/// A session's result, or the withdrawal of one, which repeats just what was sent.
public record Revision<A>(Windowed<A> session, boolean isWithdrawal) {}
