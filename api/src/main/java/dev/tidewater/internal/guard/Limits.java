package dev.tidewater.internal.guard;

import dev.tidewater.internal.graph.Graph;
import java.time.Duration;

/// What job code may use for one input.
///
/// @param time of the processor, so that a paused or starved machine uses none of it
/// @param heapShare how full the heap may get while the input holds much of it
/// @param effectBytes for its outputs, and as much for its timers and for its changes of state
public record Limits(Duration time, long stackBytes, double heapShare, long effectBytes) {
    static final long LEAST_EFFECT_BYTES = 3L * Graph.MAX_RECORD_BYTES;

    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
    /// A buffer of this size takes three times as much while it grows, and is then copied for sending.
    private static final long EFFECT_BYTES = Math.clamp(HEAP_BYTES / 8, LEAST_EFFECT_BYTES, 256 << 20);

    public static final Limits USUAL = new Limits(Duration.ofSeconds(10), 16 << 20, 0.7, EFFECT_BYTES);

    /// For an input that may have succeeded elsewhere, and so must succeed here. The stack leaves room for code that
    /// was compiled there and is interpreted here.
    public static final Limits GENEROUS = new Limits(Duration.ofSeconds(20), 256 << 20, 0.9, 2 * EFFECT_BYTES);

    /// What an output, a timer or a change of state counts as beside its bytes.
    static final long BYTES_PER_EFFECT = 32;

    public Limits withTime(Duration other) {
        return new Limits(other, stackBytes, heapShare, effectBytes);
    }
}
