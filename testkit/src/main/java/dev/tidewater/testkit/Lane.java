package dev.tidewater.testkit;

/// One partition of a stage's topic. Stages are numbered from 0, in the order that their sources and exchanges
/// were declared.
public record Lane(int stage, int index) {}
