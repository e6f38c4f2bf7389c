import dev.tidewater.api.*;
import java.time.Duration;
import java.util.*;

/// Uses every kind of input, state and sink at once. Each input's value is a number of its own.
public class Probe implements Job {
    static final ValueState<Long> CHAIN = new ValueState<>("chain", Codecs.longs());

    public String name() {
        return "probe";
    }

    public void define(Flow flow, Params params) {
        var text = Codecs.strings();
        var rates = flow.sharedTable("rates", text, text);
        var registry = flow.keyedTable("registry", text, text, TableTime.loadedFirst());
        var in = flow.source("in", text, text, Partitioning.valueOf(params.text("partitioning", "ANY"))).records();
        var numbers = in.map(Received::value);

        var answers = numbers.process("chain", new Chain(true, rates));
        answers.sink("out", text);
        in.sink("latest", Received::value, text).headers(Received::headers).tombstoneIf(Probe::deletes).compacted();
        numbers.window("sums", Windows.sliding(Duration.ofSeconds(30), Duration.ofSeconds(10)), Aggregate.<String>sum(Long::parseLong))
                .map(window -> window.startMs() + ":" + window.value())
                .sink("sums", text);
        numbers.keyBy("digits", Probe::digit, text, text)
                .window("counts", Windows.tumbling(Duration.ofSeconds(3)), Aggregate.count())
                .map(window -> window.startMs() + ":" + window.value())
                .sink("counts", text);
        flow.leftJoin("joined", numbers.by(Probe::digit, text), registry, (number, row) -> number + "/" + row)
                .process("mixed", new Chain(false, rates))
                .sink("mixed", text);

        flow.bridge("dated", text, text, BridgeTime.ownTimestamps(Duration.ofSeconds(3), BridgeTime.Late.REJECT))
                .records()
                .sink("owners", Received::value, text)
                .key(record -> record.headers().text("owner"), text)
                .headers(Received::headers)
                .tombstoneIf(Probe::deletes)
                .compacted();
        var news = flow.bridge("news", text, text, BridgeTime.arrival());
        if (params.text("more", "no").equals("yes")) {
            answers.sink("added", text);
            numbers.filter(number -> number.endsWith("00")).keyBy("hundreds", _ -> "all", text, text)
                    .map(_ -> "1").process("hundreds", new Chain(false, rates)).sink("hundreds", text);
            flow.source("second", text, text).process("second", new Chain(false, rates)).sink("second-out", text);
            news = news.records().map(Received::value);
        }
        news.sink("fresh", text);
    }

    static String digit(String number) {
        return number.substring(number.length() - 1);
    }

    static boolean deletes(Received<String> record) {
        return record.value().endsWith("5");
    }

    /// Folds a key's inputs into a number that depends on their order.
    record Chain(boolean setsTimers, SharedTable<String, String> rates) implements KeyedFunction<String, String, String> {
        public List<State> states() {
            return List.of(CHAIN);
        }

        public void onEvent(String value, Context<String, String> context) {
            if (setsTimers && value.endsWith("0")) {
                context.setTimer(context.timeMs() + 9_000, Long.parseLong(value));
            }
            answer(value, context);
        }

        public void onTimer(long number, Context<String, String> context) {
            answer(Long.toString(number), context);
        }

        void answer(String value, Context<String, String> context) {
            long chain = (Objects.requireNonNullElse(context.get(CHAIN), 0L) * 31 + Long.parseLong(value.split("/")[0])) % 1_000_000_007;
            context.put(CHAIN, chain);
            context.emit(context.timeMs() + ":" + value + ":" + context.get(rates).get("rate") + ":" + chain);
        }
    }
}
