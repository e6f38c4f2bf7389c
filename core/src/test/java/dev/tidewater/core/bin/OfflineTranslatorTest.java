package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.api.graph.Combination;
import dev.tidewater.api.graph.Envelope;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.Total;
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
                        .window("count", Windows.tumbling(Duration.ofSeconds(100)), Aggregate.count())
                        .map(String::valueOf)
                        .sink("out", text);
            }
        };
        Layout layout = new Layout(Flow.graphOf(job, Map.of()), new JobSpec(1, 4, 1, 1, "secret", Map.of()));
        Codec<Object> counts = requireNonNull(
                        Combination.at(layout.graph(), layout.stage(1).root()))
                .operator()
                .totalCodec();
        addTotal(810_000, new Block(0, 0, 2), Codecs.encode(counts, 3L)); // The next one includes these.
        addTotal(810_000, new Block(0, 0, 4), Codecs.encode(counts, 5L));
        addTotal(820_000, new Block(0, 0, 2), Codecs.encode(counts, 10L));

        OfflineTranslator translator =
                new OfflineTranslator(layout, new LaneId(1, 0), PRESENT_MS, PRESENT_MS, Map.of());
        List<String> windows = new ArrayList<>();
        Item.Sink sink = item -> {
            Item.Window open = (Item.Window) item;
            windows.add(open.startMs() + " " + open.closingMs() + " "
                    + Codecs.decode(counts, open.total().toArray()));
        };
        translator.readCell(new Agenda.Page(0, Agenda.Page.UNKNOWN, 0).cell(), new Slice().set(page), sink);
        translator.endBin(0, sink);

        assertThat(windows).containsExactly("800000 91000 15");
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
        Agenda.writeEntry(page, timeMs, new Slice().set(entry));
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
        translator.readCell(new Agenda.Page(0, Agenda.Page.UNKNOWN, 0).cell(), new Slice().set(page), sink);
        translator.endBin(0, sink);
        return items;
    }
}
