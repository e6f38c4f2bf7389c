import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/// Has every kind of state that a savepoint holds. `model.py` says what it must answer.
public class Tally implements Job {
    static final ValueState<Long> CHAIN = new ValueState<>("chain", Codecs.longs());
    static final MapState<Long, String> BALLAST = new MapState<>("ballast", Codecs.longs(), Codecs.strings());
    static final BridgeTime OWN_TIME = BridgeTime.ownTimestamps(Duration.ofSeconds(2), BridgeTime.Late.REJECT);

    /// Runs beside the first job, with a new filter before its state, another formula, and sinks of its own.
    public static class Mended extends Tally {
        public String name() {
            return "mended";
        }

        public void define(Flow flow, Params params) {
            tally(flow, events(flow).filter(value -> !value.endsWith("7")), "mended-", 37, 0);
        }

        KeyedStream<String, String> events(Flow flow) {
            return flow.bridge("in", Codecs.strings(), Codecs.strings());
        }
    }

    /// Takes its events at their own timestamps, so that it can be given a day of them.
    public static class Daily extends Tally {
        public void define(Flow flow, Params params) {
            tally(flow, flow.bridge("in", Codecs.strings(), Codecs.strings(), OWN_TIME), "", 31, 0);
        }
    }

    public static class MendedDaily extends Mended {
        KeyedStream<String, String> events(Flow flow) {
            return flow.bridge("in", Codecs.strings(), Codecs.strings(), OWN_TIME);
        }
    }

    /// The same job with one more source.
    public static class Echoing extends Tally {
        public void define(Flow flow, Params params) {
            super.define(flow, params);
            flow.source("calls", Codecs.strings(), Codecs.strings(), Partitioning.JAVA).sink("echoes", Codecs.strings());
        }
    }

    /// Gives so many keys 256 KiB each.
    public static class Ballast implements StateTable {
        public void writeTo(StateWriter state, List<String> arguments) {
            for (int key = 0; key < Integer.parseInt(arguments.getFirst()); key++) {
                state.write("chain", "k" + key, context -> {
                    for (long entry = 0; entry < 256; entry++) {
                        context.put(BALLAST, entry, Chain.ballast(context.key(), entry));
                    }
                });
            }
        }
    }

    public String name() {
        return "tally";
    }

    public void define(Flow flow, Params params) {
        int entries = Integer.parseInt(params.text("ballast", "0"));
        tally(flow, flow.source("in", Codecs.strings(), Codecs.strings()), "", 31, entries);
    }

    static void tally(Flow flow, KeyedStream<String, String> events, String sinks, long factor, int entries) {
        var answers = events.process("chain", new Chain(factor, entries));
        answers.sink(sinks + "out", Codecs.strings());
        answers.mapWithKey((key, _) -> key.substring(key.length() - 1))
                .keyBy("digits", digit -> digit, Codecs.strings(), Codecs.strings())
                .window("tens", Windows.tumbling(Duration.ofSeconds(10)), Aggregate.count())
                .map(window -> window.startMs() + ":" + window.value())
                .sink(sinks + "tens", Codecs.strings());
        flow.bridge("dated", Codecs.strings(), Codecs.strings(), OWN_TIME)
                .process("dated", new Chain(factor, 0))
                .sink(sinks + "dated-out", Codecs.strings());
    }

    /// Folds a key's events into a number that depends on their order. Every tenth also sets a timer. A key's first
    /// event fills a map with entries of 1 KiB, and each event reads one.
    record Chain(long factor, int entries) implements KeyedFunction<String, String, String> {
        public List<State> states() {
            return List.of(CHAIN, BALLAST);
        }

        public void onEvent(String value, Context<String, String> context) {
            long number = Long.parseLong(value);
            if (number % 10 == 0) {
                context.setTimer(context.timeMs() + 7_000, number);
            }
            if (entries > 0) {
                boolean isNew = context.get(CHAIN) == null;
                for (long entry = 0; isNew && entry < entries; entry++) {
                    context.put(BALLAST, entry, ballast(context.key(), entry));
                }
                if (!ballast(context.key(), number % entries).equals(context.get(BALLAST, number % entries))) {
                    context.emit("wrong ballast");
                }
            }
            onTimer(number, context);
        }

        public void onTimer(long number, Context<String, String> context) {
            long chain = (Objects.requireNonNullElse(context.get(CHAIN), 0L) * factor + number) % 1_000_000_007;
            context.put(CHAIN, chain);
            context.emit(context.timeMs() + ":" + number + ":" + chain);
        }

        static String ballast(String key, long entry) {
            return (key + "/" + entry + " ").repeat(256).substring(0, 1024);
        }
    }
}
