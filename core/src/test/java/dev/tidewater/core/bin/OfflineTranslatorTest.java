package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.graph.Envelope;
import dev.tidewater.api.graph.Graph;
import dev.tidewater.api.graph.Node;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.testing.KnownBug;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
    @KnownBug(id = "offline-1", failsWith = "holds a total")
    void soDoesATotal() throws IOException {
        add(800_000, Slice.of(new byte[40]), "total");
        assertThat(translate()).hasSize(1);
    }

    private static Slice eventCause(long offset) {
        ByteWriter cause = new ByteWriter();
        Entries.writeEventCause(cause, LANE, offset);
        return new Slice().set(cause);
    }

    private void add(long timeMs, Slice cause, String value) {
        ByteWriter entry = new ByteWriter();
        Entries.writeRecord(entry, cause, Slice.of(new byte[1]), Slice.of(value.getBytes(UTF_8)), Envelope.NONE);
        Agenda.writeEntry(page, timeMs, new Slice().set(entry));
    }

    @SuppressWarnings("unchecked")
    private List<String> translate() throws IOException {
        Codec<Object> text = (Codec<Object>) (Codec<?>) Codecs.strings();
        Layout layout = new Layout(
                new Graph("job", List.of(new Node.Source(0, "in", null, text, text))),
                new JobSpec(1, 1, 1, 1, "secret", Map.of()));
        OfflineTranslator translator = new OfflineTranslator(layout, LANE, PRESENT_MS, PRESENT_MS);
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
