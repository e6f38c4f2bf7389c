import dev.tidewater.api.*;
import java.time.Duration;
import java.util.List;

/// Keeps every note of a key in a map, with a timer, a session and a second stage's window. It answers each note with
/// how many the key has had, and the time.
public final class Diaries implements Job {
    private static final Codec<String> TEXT = Codecs.strings();
    private static final ValueState<Long> COUNT = new ValueState<>("count", Codecs.longs());
    private static final MapState<Long, String> NOTES = new MapState<>("notes", Codecs.longs(), TEXT);

    private static final class Keeping implements KeyedFunction<String, String, String> {
        @Override
        public List<State> states() {
            return List.of(COUNT, NOTES);
        }

        @Override
        public void onEvent(String note, Context<String, String> context) {
            Long before = context.get(COUNT);
            long count = before == null ? 1 : before + 1;
            context.put(COUNT, count);
            context.put(NOTES, count, note);
            if (count == 1) {
                context.setTimer(context.timeMs() + 86_400_000, 0);
            }
            if (note.startsWith("live")) {
                context.emit(count + " " + context.timeMs());
            }
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {}
    }

    @Override
    public String name() {
        return "diaries";
    }

    @Override
    public void define(Flow flow, Params params) {
        String prefix = params.text("prefix", ""); // A job with one runs beside the first.
        KeyedStream<String, String> notes = prefix.isEmpty()
                ? flow.source("notes", TEXT, TEXT, Partitioning.JAVA)
                : flow.bridge("notes", TEXT, TEXT, BridgeTime.ownTimestamps(Duration.ofSeconds(1), BridgeTime.Late.REJECT));
        notes.process("keeping", new Keeping()).sink(prefix + "counts", TEXT);
        notes.filter(note -> note.startsWith("first"))
                .keyBy("by-author", note -> note.split(" ")[1], TEXT, TEXT)
                .window("firsts", Windows.tumbling(Duration.ofDays(1)), Aggregate.reduce(TEXT, (first, _) -> first))
                .map(Windowed::value)
                .sink(prefix + "firsts", TEXT);
    }
}
