import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;

/// Reads every kind of input. Each event is answered with its key's count and its row in both kinds of table.
public class Mover implements Job, KeyedFunction<String, String, String> {
    static final Codec<String> TEXT = Codecs.strings();
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());

    public String name() {
        return "mover";
    }

    public void define(Flow flow, Params params) {
        var rates = flow.sharedTable("rates", TEXT, TEXT);
        var rows = flow.keyedTable("rows", TEXT, TEXT, TableTime.loadedFirst());
        var own = BridgeTime.ownTimestamps(Duration.ofSeconds(8), BridgeTime.Late.REJECT);
        for (String topic : List.of("in", "dated", "arriving", "stamped")) {
            var events = switch (topic) {
                case "in" -> flow.source(topic, TEXT, TEXT, Partitioning.ANY);
                case "dated" -> flow.bridge(topic, TEXT, TEXT, own);
                case "arriving" -> flow.bridge(topic, TEXT, TEXT, BridgeTime.arrival());
                default -> flow.bridge(topic, TEXT, TEXT);
            };
            events.window(topic + "-window", Windows.tumbling(Duration.ofSeconds(7)), Aggregate.count())
                    .map(window -> "" + window.value())
                    .sink(topic + "-windows", TEXT);
            var counted = events.process(topic + "-count", this)
                    .leftJoin(topic + "-rate", rates, (key, value) -> key, (value, rate) -> value + " " + rate);
            flow.leftJoin(topic + "-row", counted.byKey(TEXT), rows, (value, row) -> value + " " + row)
                    .sink(topic + "-answers", TEXT);
        }
        flow.startAtEnd("arriving");
    }

    public List<State> states() {
        return List.of(COUNT);
    }

    public void onEvent(String value, Context<String, String> context) {
        long count = context.get(COUNT) == null ? 1 : context.get(COUNT) + 1;
        context.put(COUNT, count);
        context.emit(value + " " + count);
    }
}
