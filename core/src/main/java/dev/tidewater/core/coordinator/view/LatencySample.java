package dev.tidewater.core.coordinator.view;

/// One second of the whole cluster, from the writers' own reports.
///
/// @param p50Us the mean of the writers' medians, weighted by their events
/// @param p99Us the mean of their 99th percentiles, weighted likewise
/// @param worstP99Us the highest of their 99th percentiles
/// @param lagMs the highest of their lags
/// @param movingSteps how many steps were under way at some point in the second
/// @param evictions how many writers were evicted in it
public record LatencySample(
        long timeMs,
        double eventsPerSecond,
        long p50Us,
        long p99Us,
        long worstP99Us,
        long lagMs,
        int movingSteps,
        int evictions) {}
