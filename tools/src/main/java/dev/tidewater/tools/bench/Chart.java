package dev.tidewater.tools.bench;

import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Output;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// An SVG of the scores' p99 in each second, on a logarithmic scale, with a line for each run. Time 0 is where the
/// disturbance starts or, without one, the steady phase. A line breaks where no score arrived.
final class Chart {
    private static final int WIDTH = 860;
    private static final int HEIGHT = 380;
    private static final int LEFT = 70;
    private static final int RIGHT = WIDTH - 130;
    private static final int TOP = 60;
    private static final int BOTTOM = HEIGHT - 46;
    private static final Map<String, String> COLOURS =
            Map.of(Result.TIDEWATER, "#0072b2", "flink", "#d55e00", "streams", "#009e73");

    private final StringBuilder svg = new StringBuilder();
    private final long firstSecond;
    private final long lastSecond;
    private final int decades;

    private Chart(List<Result> runs) {
        firstSecond = runs.stream()
                .mapToLong(run -> run.phases().getFirst().from() - zero(run))
                .min()
                .orElseThrow();
        lastSecond = runs.stream()
                .mapToLong(run -> run.phases().getLast().to() - zero(run))
                .max()
                .orElseThrow();
        double worstMs = runs.stream()
                .flatMap(run -> points(run).stream())
                .mapToDouble(Latencies.Point::p99Ms)
                .max()
                .orElse(1);
        decades = Math.max(2, (int) Math.ceil(Math.log10(worstMs)));
    }

    static String of(String title, List<Result> runs) {
        Chart chart = new Chart(runs);
        chart.add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='13'>",
                WIDTH, HEIGHT);
        chart.add("<rect width='100%%' height='100%%' fill='white'/>");
        chart.add("<text x='%d' y='24' font-size='15'>%s: p99 of scores in each second</text>", LEFT, title);
        chart.add(
                "<text x='%d' y='42' font-size='11' fill='#555'>As run: %s</text>",
                LEFT, runs.getFirst().setUp());
        chart.drawAxes(runs.getFirst().phases().size() > 1 ? "seconds from its start" : "seconds");
        runs.forEach(chart::drawLine);
        chart.drawLegend(runs.stream().map(Result::engine).distinct().toList());
        return chart.svg + "</svg>\n";
    }

    private static long zero(Result run) {
        return run.phases().getLast().from();
    }

    private static List<Latencies.Point> points(Result run) {
        return run.series().getOrDefault(Output.SCORES.name(), List.of()).stream()
                .filter(point -> point.second() >= run.phases().getFirst().from()
                        && point.second() < run.phases().getLast().to())
                .toList();
    }

    private void drawAxes(String caption) {
        for (int decade = 0; decade <= decades; decade++) {
            double ms = Math.pow(10, decade);
            add("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y(ms), RIGHT);
            add(
                    "<text x='%d' y='%.1f' text-anchor='end'>%s</text>",
                    LEFT - 8, y(ms) + 4, ms < 1000 ? (long) ms + " ms" : (long) ms / 1000 + " s");
        }
        long step = Math.ceilDiv(lastSecond - firstSecond, 60) * 5;
        for (long second = Math.ceilDiv(firstSecond, step) * step; second <= lastSecond; second += step) {
            add("<text x='%.1f' y='%d' text-anchor='middle'>%d</text>", x((double) second), BOTTOM + 18, second);
        }
        add("<path d='M%.1f %dV%d' stroke='#888' stroke-dasharray='4'/>", x(0), TOP, BOTTOM);
        add("<text x='%d' y='%d' text-anchor='middle'>%s</text>", (LEFT + RIGHT) / 2, HEIGHT - 8, caption);
    }

    private void drawLine(Result run) {
        StringBuilder path = new StringBuilder();
        long previous = -1;
        for (Latencies.Point point : points(run)) {
            path.append(String.format(
                    Locale.ROOT,
                    point.second() == previous + 1 ? "L%.1f %.1f" : "M%.1f %.1fh0",
                    x(point.second() - zero(run) + 0.5),
                    y(point.p99Ms())));
            previous = point.second();
        }
        add(
                "<path d='%s' fill='none' stroke='%s' stroke-width='2' stroke-linecap='round' stroke-linejoin='round'/>",
                path, COLOURS.get(run.engine()));
    }

    private void drawLegend(List<String> engines) {
        for (int i = 0; i < engines.size(); i++) {
            add(
                    "<path d='M%d %dh20' stroke='%s' stroke-width='3'/>",
                    RIGHT + 14, TOP + 20 * i, COLOURS.get(engines.get(i)));
            add("<text x='%d' y='%d'>%s</text>", RIGHT + 40, TOP + 20 * i + 4, engines.get(i));
        }
    }

    private double x(double second) {
        return LEFT + (second - firstSecond) * (RIGHT - LEFT) / (lastSecond - firstSecond);
    }

    private double y(double ms) {
        return BOTTOM - Math.log10(Math.max(1, ms)) * (BOTTOM - TOP) / decades;
    }

    @SuppressWarnings("AnnotateFormatMethod") // Its annotation would be a dependency at run time.
    private void add(String format, @Nullable Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
