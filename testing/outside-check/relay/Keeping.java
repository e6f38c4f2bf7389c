import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/// [Relay], and beside it a bridge whose numbers change a list, a sorted map and timers. Those answer in adopted topics.
public final class Keeping implements Job {
    private static final class Keep implements KeyedFunction<String, String, String> {
        private static final ListState<String> LIST = new ListState<>("list", Relay.TEXT);
        private static final SortedMapState<Long, Long> MAP = new SortedMapState<>("map", Codecs.longs(), Codecs.longs());

        @Override
        public List<State> states() {
            return List.of(LIST, MAP, Timers.DELETABLE);
        }

        @Override
        public void onEvent(String value, Context<String, String> context) {
            long number = Relay.number(value);
            var list = context.list(LIST);
            if (number % 97 == 0) {
                list.clear();
            } else if (number % 7 > 1 || list.isEmpty()) {
                list.add(value + " " + new java.math.BigInteger(8000, new Random(number)).toString(32));
            } else if (number % 7 == 0) {
                list.removeFirst();
            } else {
                list.removeLast();
            }
            var map = context.map(MAP);
            if (number % 31 == 0) {
                map.clear();
            }
            map.put(number % 50, number);
            long dueMs = (context.timeMs() / 4000 + 2) * 4000;
            if (number % 3 == 0) {
                context.deleteTimer(dueMs, number % 2);
            } else {
                context.setTimer(dueMs, number % 2);
            }
            show(value, context);
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            show("timer" + tag, context);
        }

        private static void show(String cause, Context<String, String> context) {
            long list = 0;
            long map = 0;
            for (String element : context.list(LIST)) {
                list = (list * 31 + Relay.number(element)) % 1_000_003;
            }
            for (var entry : context.map(MAP)) {
                map = (map * 31 + entry.getValue()) % 1_000_003;
            }
            context.emit(cause + " " + context.timeMs() + " " + list + " " + map);
        }
    }

    @Override
    public String name() {
        return "relay";
    }

    @Override
    public void define(Flow flow, Params params) {
        new Relay().define(flow, params);
        bridge(flow);
    }

    static void bridge(Flow flow) {
        var events = flow.bridge("events", Relay.TEXT, Relay.TEXT, BridgeTime.arrival());
        flow.startAtGroup("events", "former");
        events.process("keep", new Keep()).sink("kept", value -> value, Relay.TEXT).adopt();
        events.collect("pile", Windows.tumbling(Duration.ofSeconds(3)), Relay.TEXT)
                .sink("piles", pile -> pile.startMs() + " " + String.join(" ", pile.value()), Relay.TEXT)
                .adopt();
    }
}
