import dev.tidewater.api.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/// Counts each key's values twice, before and after an exchange. A value is `PLACE/TRICK`: the trick is played in the
/// first function (`event`), in its timer (`timer`), or in the second function (`later`).
public final class BadJob implements Job {
    private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    private static final ValueState<String> TRICK = new ValueState<>("trick", Codecs.strings());

    static final class Broken {
        static final int NUMBER = Integer.parseInt("a typing mistake");
    }

    public String name() {
        return "bad";
    }

    public void define(Flow flow, Params params) {
        KeyedStream<String, String> first =
                flow.source("in", Codecs.strings(), Codecs.strings()).process("first", new Count("event"));
        first.sink("first", Codecs.strings());
        first.keyBy("again", value -> value.substring(value.indexOf(' ') + 1), Codecs.strings(), Codecs.strings())
                .process("second", new Count("later"))
                .sink("second", Codecs.strings());
    }

    record Count(String place) implements KeyedFunction<String, String, String> {
        public List<State> states() {
            return List.of(COUNT, TRICK);
        }

        public void onEvent(String value, Context<String, String> context) {
            Long before = context.get(COUNT);
            long count = before == null ? 1 : before + 1;
            context.put(COUNT, count);
            String[] words = value.split("[/ ]");
            context.emit(value.split(" ")[0] + " " + context.key() + " " + count);
            if (words[0].equals(place)) {
                play(words[1], context);
            } else if (words[0].equals("timer") && place.equals("event")) {
                context.put(TRICK, words[1]);
                context.setTimer(context.timeMs() + 100, 7);
            }
        }

        public void onTimer(long tag, Context<String, String> context) {
            play(context.get(TRICK), context);
        }
    }

    static void play(String trick, Context<String, String> context) {
        switch (trick) {
            case "linkage" -> context.emit("" + Broken.NUMBER);
            case "loop" -> halve(0);
            case "swallow" -> {
                while (true) {
                    try {
                        halve(0);
                        return;
                    } catch (Throwable e) {
                        // It tries again.
                    }
                }
            }
            // Java's own classes are not rewritten, and nor are those of a job of the first format.
            case "stubborn" -> {
                while (true) new java.util.concurrent.FutureTask<>(() -> halve(0), null).run();
            }
            case "native" -> {
                try {
                    java.nio.channels.Pipe.open().source().read(java.nio.ByteBuffer.allocate(1));
                } catch (java.io.IOException e) {
                    throw new IllegalStateException(e);
                }
            }
            case "monitor" -> blockOn(new Object());
            case "deep" -> depth(30_000);
            case "bottomless" -> depth(-1);
            case "array" -> context.emit("" + new long[1 << 30].length);
            case "hog" -> {
                List<long[]> all = new ArrayList<>();
                while (true) all.add(new long[100]);
            }
            case "large" -> {
                for (int i = 0; i < 11_000; i++) context.emit("x".repeat(500) + " large");
            }
            case "vast" -> {
                while (true) context.emit("x".repeat(1000) + " vast");
            }
            // Stands for a worker on which an input fails that another has got through.
            case "marked" -> {
                if (Files.exists(Path.of(System.getenv("BAD_MARK")))) throw new NoClassDefFoundError("Marked");
            }
            default -> throw new IllegalArgumentException(trick);
        }
    }

    static void blockOn(Object lock) {
        var isHeld = new java.util.concurrent.Semaphore(0);
        Thread.ofPlatform().daemon().start(() -> {
            synchronized (lock) {
                isHeld.release();
                while (true) java.util.concurrent.locks.LockSupport.park();
            }
        });
        isHeld.acquireUninterruptibly();
        synchronized (lock) {
            lock.notify();
        }
    }

    static void halve(long n) {
        while (n != 1) n /= 2;
    }

    static int depth(int left) {
        return left == 0 ? 0 : 1 + depth(left - 1);
    }
}
