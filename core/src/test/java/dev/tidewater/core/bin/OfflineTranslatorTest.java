package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.translation.OfflineTranslator;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.Total;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OfflineTranslatorTest {
    private static final long PRESENT_MS = 1_000;
    private static final LaneId LANE = new LaneId(0, 0);
    private static final Windows<String> BY_OWN_TIME =
            Windows.<String>tumbling(Duration.ofSeconds(100)).byOwnTime(_ -> 800_000, Duration.ofSeconds(10));

    private final ByteWriter page = new ByteWriter();

    @Test
    void recordsOfTheFutureCountNowInTheirOrderAndOnce() throws IOException {
        add(900_000, eventCause(1), "last");
        add(800_000, eventCause(2), "first");
        add(800_000, eventCause(2), "first");
        assertThat(translate()).containsExactly("1000 0 first", "1000 1 last");
    }

    @Test
    void soDoesATotal() throws IOException {
        Layout layout = counting(Windows.tumbling(Duration.ofSeconds(100)));
        addTotal(810_000, new Block(0, 0, 2), count(layout, 3)); // The next one includes these.
        addTotal(810_000, new Block(0, 0, 4), count(layout, 5));
        addTotal(820_000, new Block(0, 0, 2), count(layout, 10));

        assertThat(windowsOf(layout, PRESENT_MS, PRESENT_MS)).containsExactly("800000 91000 15");
    }

    @Test
    void aLateTotalThatWaitsForASlowSenderJoinsAWindowThatIsOpenAtItsTime() throws IOException {
        Layout layout = counting(BY_OWN_TIME);
        addTotal(950_000, new Block(0, 0, 2), count(layout, 3));
        addTotal(959_999, new Block(0, 0, 2), count(layout, 10));

        assertThat(windowsOf(layout, 940_000, 999_000)).containsExactly("800000 960000 13");
    }

    @Test
    @KnownBug(id = "offline-1", failsWith = "the export of a window that opens twice")
    void orOpensItAgain() {
        Layout layout = counting(BY_OWN_TIME);
        addTotal(950_000, new Block(0, 0, 2), count(layout, 3));
        addTotal(970_000, new Block(0, 0, 2), count(layout, 10));

        assertThatCode(() -> windowsOf(layout, 940_000, 999_000))
                .as("the export of a window that opens twice")
                .doesNotThrowAnyException();
    }

    private static Layout counting(Windows<String> windows) {
        Codec<String> text = Codecs.strings();
        Job job = new Job() {
            @Override
            public String name() {
                return "job";
            }

            @Override
            public void define(Flow flow, Params params) {
                flow.source("in", text, text)
                        .keyBy("all", _ -> "all", text, text)
                        .window("count", windows, Aggregate.count())
                        .map(String::valueOf)
                        .sink("out", text);
            }
        };
        return new Layout(Flow.graphOf(job, Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
    }

    private static Codec<Object> countsOf(Layout layout) {
        return requireNonNull(Combination.at(layout.graph(), layout.stage(1).root()))
                .operator()
                .totalCodec();
    }

    private static byte[] count(Layout layout, long count) {
        return Codecs.encode(countsOf(layout), count);
    }

    /// The start, the closing time and the count of each.
    private List<String> windowsOf(Layout layout, long laneMs, long presentMs) throws IOException {
        OfflineTranslator translator = new OfflineTranslator(layout, new LaneId(1, 0), laneMs, presentMs, Map.of());
        List<String> windows = new ArrayList<>();
        Item.Sink sink = item -> {
            Item.Window open = (Item.Window) item;
            windows.add(open.startMs() + " " + open.closingMs() + " "
                    + Codecs.decode(countsOf(layout), open.total().toArray()));
        };
        translator.readCell(new AgendaFormat.Page(0, AgendaFormat.Page.UNKNOWN, 0).cell(), new Slice().set(page), sink);
        translator.endBin(0, sink);
        return windows;
    }

    private void addTotal(long timeMs, Block senders, byte[] count) {
        ByteWriter cause = new ByteWriter();
        senders.writeCause(cause, Slice.of(new byte[1]));
        ByteWriter value = new ByteWriter();
        new Total(1, new TreeMap<>(Map.of(800_000L, count))).write(value);
        add(timeMs, new Slice().set(cause), value.toArray());
    }

    private static Slice eventCause(long offset) {
        ByteWriter cause = new ByteWriter();
        Entries.writeEventCause(cause, LANE, offset);
        return new Slice().set(cause);
    }

    private void add(long timeMs, Slice cause, String value) {
        add(timeMs, cause, value.getBytes(UTF_8));
    }

    private void add(long timeMs, Slice cause, byte[] value) {
        ByteWriter entry = new ByteWriter();
        Entries.writeRecord(entry, cause, Slice.of(new byte[1]), Slice.of(value), Envelope.NONE);
        AgendaFormat.writeEntry(page, timeMs, new Slice().set(entry));
    }

    @SuppressWarnings("unchecked")
    private List<String> translate() throws IOException {
        Codec<Object> text = (Codec<Object>) (Codec<?>) Codecs.strings();
        Layout layout = new Layout(
                new Graph("job", List.of(new Node.Source(0, "in", null, text, text))),
                new JobSpec(1, 1, 1, 1, "secret", Map.of()));
        OfflineTranslator translator = new OfflineTranslator(layout, LANE, PRESENT_MS, PRESENT_MS, Map.of());
        List<String> items = new ArrayList<>();
        Item.Sink sink = item -> {
            Item.Waiting record = (Item.Waiting) item;
            items.add(record.timeMs() + " " + record.offset() + " "
                    + new String(record.value().toArray(), UTF_8));
        };
        translator.readCell(new AgendaFormat.Page(0, AgendaFormat.Page.UNKNOWN, 0).cell(), new Slice().set(page), sink);
        translator.endBin(0, sink);
        return items;
    }
}
