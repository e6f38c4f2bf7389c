package dev.tidewater.tools.bench;

import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.verify.Verdict;
import java.util.List;
import java.util.Map;

/// One run of one case on one engine.
///
/// @param figures in the order that they are printed; each name ends with its unit
/// @param series each output's latency, second by second
record Result(
        String name,
        String engine,
        String setUp,
        Map<String, Double> figures,
        Verdict verdict,
        List<Latencies.Phase> phases,
        Map<String, List<Latencies.Point>> series) {
    static final String TIDEWATER = "tidewater";

    /// Such as `L1`, or `L1-flink` for a peer.
    String label() {
        return engine.equals(TIDEWATER) ? name : name + "-" + engine;
    }
}
