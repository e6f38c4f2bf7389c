package dev.tidewater.core.model;

/// The logical times from `fromMs` until just before `untilMs`, under the [JobVersion] with this number.
public record VersionSpan(int number, long fromMs, long untilMs) {
    public boolean includes(int version, long timeMs) {
        return version == number && fromMs <= timeMs && timeMs < untilMs;
    }
}
