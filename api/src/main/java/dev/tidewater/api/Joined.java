package dev.tidewater.api;

/// A pair that a [Flow#join] found.
public record Joined<L, R>(L left, R right) {}
