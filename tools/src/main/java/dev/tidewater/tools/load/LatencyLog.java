package dev.tidewater.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramLogWriter;

/// An HdrHistogram log of latencies in microseconds. Each entry has a tag and covers one second of the wall clock,
/// in which its records arrived, so that entries from any threads and machines can be added up.
final class LatencyLog implements AutoCloseable {
    private final Path path;
    private final PrintStream file;
    private final HistogramLogWriter writer;
    /// Compressing a histogram on a listener's thread would delay the records that it is timing.
    private final ExecutorService background = Executors.newSingleThreadExecutor();

    LatencyLog(Path path) throws IOException {
        this.path = path;
        file = new PrintStream(Files.newOutputStream(path), true, UTF_8);
        writer = new HistogramLogWriter(file);
        writer.outputLogFormatVersion();
        writer.outputBaseTime(0);
        writer.outputLegend();
    }

    /// Grows as needed, and is exact to 1%.
    static Histogram newHistogram() {
        return new Histogram(2);
    }

    /// Takes over the histogram.
    void write(String tag, long second, Histogram histogram) {
        histogram.setTag(tag);
        background.execute(() -> writer.outputIntervalHistogram((double) second, second + 1.0, histogram, 1000));
    }

    @Override
    public void close() throws IOException {
        background.close();
        file.close();
        if (file.checkError()) {
            throw new IOException("could not write all of " + path);
        }
    }
}
