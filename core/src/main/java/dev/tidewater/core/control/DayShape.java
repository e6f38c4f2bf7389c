package dev.tidewater.core.control;

import dev.tidewater.core.model.LaneId;
import java.util.HashMap;
import java.util.Map;

/// What each bin has asked for in each quarter of an hour of the last days, as a share of a thread. It takes 192 bytes
/// for each bin.
final class DayShape {
    static final int QUARTERS = 96;
    static final int HOUR = 4;

    private final long quarterMs;
    /// By the quarter of the day, in floats of 16 bits. Each day counts as much as all before it together.
    private final Map<Integer, Map<LaneId, short[]>> past = new HashMap<>();

    private final Map<LaneId, float[]> sums = new HashMap<>();
    private int samples;
    private long quarter;

    DayShape(long dayMs) {
        quarterMs = dayMs / QUARTERS;
    }

    /// @param scale what a unit of `work` takes of a thread
    void add(Map<LaneId, float[]> work, double scale, long nowMs) {
        if (Math.floorDiv(nowMs, quarterMs) != quarter) {
            endQuarter();
            quarter = Math.floorDiv(nowMs, quarterMs);
        }
        work.forEach((lane, bins) -> {
            float[] sum = sums.computeIfAbsent(lane, _ -> new float[bins.length]);
            for (int bin = 0; bin < bins.length; bin++) {
                sum[bin] += (float) (bins[bin] * scale);
            }
        });
        samples++;
    }

    private void endQuarter() {
        sums.forEach((lane, sum) -> past.computeIfAbsent(Math.floorMod(quarter, QUARTERS), _ -> new HashMap<>())
                .compute(lane, (_, before) -> {
                    short[] means = new short[sum.length];
                    for (int bin = 0; bin < sum.length; bin++) {
                        float mean = sum[bin] / samples;
                        means[bin] = Float.floatToFloat16(
                                before == null ? mean : (mean + Float.float16ToFloat(before[bin])) / 2);
                    }
                    return means;
                }));
        sums.clear();
        samples = 0;
    }

    /// The most that each bin is expected to ask for in the four quarters after the one last added to. It is empty
    /// until that time of day has been seen.
    Map<LaneId, float[]> nextHour() {
        Map<LaneId, float[]> peaks = new HashMap<>();
        for (int ahead = 1; ahead <= HOUR; ahead++) {
            past.getOrDefault(Math.floorMod(quarter + ahead, QUARTERS), Map.of())
                    .forEach((lane, means) -> {
                        float[] peak = peaks.computeIfAbsent(lane, _ -> new float[means.length]);
                        for (int bin = 0; bin < means.length; bin++) {
                            peak[bin] = Math.max(peak[bin], Float.float16ToFloat(means[bin]));
                        }
                    });
        }
        return peaks;
    }
}
