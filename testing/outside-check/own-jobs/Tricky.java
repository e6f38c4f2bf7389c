import dev.tidewater.api.*;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.*;
import java.util.*;
import java.util.concurrent.FutureTask;

/// Counts each key's inputs in two stages and in windows. The value `PLACE/TRICK` misbehaves in that place.
/// It uses only what 0.1.0 has.
public final class Tricky implements Job {
    static final Codec<String> TEXT = Codecs.strings();
    static final Object LOCK = new Object();

    static final class Broken {
        static final int VALUE = Integer.parseInt("no number");
    }

    static final class Count implements KeyedFunction<String, String, String> {
        final String place;
        final ValueState<Long> count;
        final ValueState<String> later;

        Count(String place) {
            this.place = place;
            count = new ValueState<>(place + "-count", Codecs.longs());
            later = new ValueState<>(place + "-later", TEXT);
        }

        public List<State> states() {
            return List.of(count, later);
        }

        public void onEvent(String value, Context<String, String> context) {
            long n = Objects.requireNonNullElse(context.get(count), 0L) + 1;
            context.put(count, n);
            context.emit(value + " " + n + (value.equals("surroundings") ? surroundings() : ""));
            if (value.startsWith(place + "/drift")) context.emit("pid " + ProcessHandle.current().pid());
            while (value.startsWith(place + "/vast")) context.emit("x".repeat(100_000));
            misbehave(place, value);
            if (place.equals("event") && value.startsWith("timer/")) {
                context.put(later, value);
                context.setTimer(context.timeMs() + 500, 0);
            }
        }

        public void onTimer(long tag, Context<String, String> context) {
            misbehave("timer", context.get(later));
        }
    }

    public String name() {
        return "tricky";
    }

    public void define(Flow flow, Params params) {
        var counted = flow.source("in", TEXT, Codecs.mapped(TEXT, text -> misbehave("codec", text), text -> text))
                .process("first", new Count("event"));
        counted.sink("first", TEXT);
        var tally = new Aggregate<String, String>(TEXT, value -> add("", value), Tricky::add);
        counted.window("windows", Windows.tumbling(Duration.ofSeconds(2)), tally)
                .map(window -> Arrays.stream(window.value().split(",")).map(v -> misbehave("closing", v)).toList().size() + "")
                .sink("windows", TEXT);
        counted.mapWithKey((key, value) -> value + " " + key)
                .keyBy("again", value -> value.substring(value.lastIndexOf(' ') + 1), TEXT, TEXT)
                .process("second", new Count("later"))
                .sink("second", TEXT);
    }

    static String add(String sofar, String value) {
        return sofar + misbehave("window", value) + ",";
    }

    static String surroundings() {
        return String.format(" %,.1f %s %s %s %s", 1234.5, "i".toUpperCase(), new Date(0), Set.of("a", "b", "c", "d", "e"),
                new HashSet<>(List.of(DayOfWeek.values())));
    }

    static long deep(long n) {
        return n == 0 ? 0 : deep(n - 1) + 1;
    }

    static String misbehave(String place, String value) {
        if (!value.startsWith(place + "/")) return value;
        try {
            switch (value.split("[/ ]")[1]) {
                case "error" -> value += Broken.VALUE;
                case "deep" -> deep(30_000);
                case "stack" -> deep(-1);
                case "sleep" -> Thread.sleep(Long.MAX_VALUE);
                case "loop" -> spin();
                case "heap" -> {
                    for (var kept = new ArrayList<long[]>(); ; ) kept.add(new long[10_000]);
                }
                case "native" -> Pipe.open().source().read(ByteBuffer.allocate(1));
                case "monitor" -> {
                    Thread.ofPlatform().daemon().start(() -> {
                        synchronized (LOCK) {
                            while (true) java.util.concurrent.locks.LockSupport.park();
                        }
                    });
                    Thread.sleep(200);
                    synchronized (LOCK) {
                        value += " locked";
                    }
                }
                case "catches" -> {
                    while (true) {
                        try {
                            spin();
                        } catch (Throwable again) {
                            // It tries again, whatever happened.
                        }
                    }
                }
                case "future" -> {
                    while (true) new FutureTask<>(Tricky::spin, null).run();
                }
                default -> {}
            }
        } catch (java.io.IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return value;
    }

    static void spin() {
        for (long n = 0; n != 1; ) n = n % 2 == 0 ? n / 2 : 3 * n + 1;
    }
}
