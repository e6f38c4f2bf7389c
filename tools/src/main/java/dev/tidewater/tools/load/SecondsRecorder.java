package dev.tidewater.tools.load;

import java.util.HashMap;
import java.util.Map;
import org.HdrHistogram.Histogram;

/// One thread's histograms of the present second, which go to a [LatencyLog] when it is over.
final class SecondsRecorder {
    private final LatencyLog log;
    private final Map<String, Histogram> histograms = new HashMap<>();
    private long second;

    SecondsRecorder(LatencyLog log) {
        this.log = log;
    }

    void record(String tag, long startUs, long nowUs) {
        advance(nowUs);
        histograms.computeIfAbsent(tag, _ -> LatencyLog.newHistogram()).recordValue(Math.max(0, nowUs - startUs));
    }

    void advance(long nowUs) {
        if (nowUs / 1_000_000 != second) {
            flush();
            second = nowUs / 1_000_000;
        }
    }

    void flush() {
        histograms.forEach((tag, histogram) -> log.write(tag, second, histogram));
        histograms.clear();
    }
}
