package dev.tidewater.core.coordinator.view;

/// A rebalance that recurs every day.
///
/// @param at the time of day, such as `02:00`
/// @param nextMs when its handoffs are next due
public record ScheduleView(String at, String zone, long nextMs) {}
