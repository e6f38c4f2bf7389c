import dev.tidewater.api.*;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/** Numbers each key's inputs, and passes them through a second stage. A value's first word may make it hang. */
public final class StuckJob implements Job, KeyedFunction<String, String, String> {
    static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    static final MapState<Long, byte[]> READINGS = new MapState<>("readings", Codecs.longs(), Codecs.bytes());
    static final ExecutorService POOL = Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());

    @Override
    public String name() {
        return "stuck";
    }

    @Override
    public void define(Flow flow, Params params) {
        var numbered = flow.source("in", Codecs.strings(), Codecs.strings()).process("number", this);
        numbered.sink("first", Codecs.strings());
        numbered.keyBy("again", value -> "group" + (value.hashCode() & 7), Codecs.strings(), Codecs.strings())
                .map(value -> value.startsWith("later ") ? spin() : value)
                .sink("second", Codecs.strings());
    }

    @Override
    public List<State> states() {
        return List.of(COUNT, READINGS);
    }

    @Override
    public void onEvent(String value, Context<String, String> context) {
        long count = context.get(COUNT) == null ? 1 : context.get(COUNT) + 1;
        context.put(COUNT, count);
        try {
            misbehave(value.split(" ")[0], count, context);
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
        context.emit(value + " #" + count);
    }

    @Override
    public void onTimer(long tag, Context<String, String> context) {
        spin();
    }

    static void misbehave(String trick, long count, Context<String, String> context) throws Exception {
        switch (trick) {
            case "loop" -> spin();
            case "timer" -> context.setTimer(context.timeMs() + 100, 0);
            case "sleep" -> new LinkedBlockingQueue<>().take();
            case "native" -> Pipe.open().source().read(ByteBuffer.allocate(1));
            case "slow" -> Thread.sleep(45_000);
            case "fills-pool" -> POOL.submit(StuckJob::spin).get();
            case "forgets" -> POOL.execute(StuckJob::spin);
            case "uses-pool" -> POOL.submit(() -> {}).get();
            case "heap" -> {
                for (var held = new ArrayList<long[]>(); ; ) held.add(new long[1_000]);
            }
            case "swallow" -> {
                while (true) {
                    try {
                        spin();
                    } catch (Throwable _) {
                        // It tries again.
                    }
                }
            }
            case "sick" -> {
                if (Files.exists(Path.of(System.getenv("SICK_MARK")))) spin();
            }
            case "store" -> context.put(READINGS, count, new byte[10_000]);
            case "search" -> {
                for (long number = 0; context.get(READINGS, number) == null; ) number--;
            }
            default -> {}
        }
    }

    static String spin() {
        while (true) Thread.onSpinWait();
    }
}
