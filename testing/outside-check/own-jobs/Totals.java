import dev.tidewater.api.*;
import java.time.Duration;

/// Counts each key's pings by the second, and adds those counts up in later stages. It refuses a count of 13.
public final class Totals implements Job {
    static final Codec<String> TEXT = Codecs.strings();

    public String name() {
        return "totals";
    }

    public void define(Flow flow, Params params) {
        var second = Duration.ofSeconds(1);
        var counts = flow.source("pings", TEXT, TEXT).window("each", Windows.tumbling(second), Aggregate.count()).map(Windowed::value);
        counts.map(String::valueOf).sink("each", TEXT);
        counts.keyBy("all", _ -> "all", TEXT, Codecs.longs())
                .window("windows", Windows.sliding(second.multipliedBy(3), second), Aggregate.count())
                .map(total -> "" + total.value())
                .sink("windows", TEXT);
        counts.keyBy("kinds", count -> "rest" + count % 4, TEXT, Codecs.longs())
                .map(count -> count * (count - 13) / (count - 13))
                .window("sums", Windows.tumbling(second), Aggregate.<Long>sum(count -> count) /* merge */)
                .map(total -> "" + total.value())
                .sink("sums", TEXT);
    }
}
