package dev.tidewater.core.bin;

/// What a rehearsal of an agenda came to.
///
/// @param seen how many entries it looked at
/// @param run how many of those it ran
/// @param cold how many of those met a cold cell
public record Rehearsed(int seen, int run, int cold) {}
