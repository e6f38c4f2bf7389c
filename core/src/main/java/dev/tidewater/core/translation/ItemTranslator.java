package dev.tidewater.core.translation;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.State;
import dev.tidewater.core.bin.AgendaFormat;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.bin.StoredBin;
import dev.tidewater.core.bin.WindowTables;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/// Turns the stored form of one stage's bins into a savepoint's items. Numbers give way to names, and a window is the
/// same whether it was a row or a cell.
///
/// It leaves out what belongs to no operator of the version, and the waiting records that a restored job reads or
/// computes again.
public final class ItemTranslator implements Exporter.Translator {
    /// Marks the offset of a waiting record whose original is lost, so that the record which has that offset now does
    /// not look like its repeat.
    private static final long LOST = 1L << 62;

    private static final AgendaFormat.Taker READ_AGAIN = (_, _) -> {};

    private record Owner(String operator, String state, boolean isWindow) {}

    private final Stage stage;
    private final boolean isBridged;
    private final boolean keepsForwards;
    private final boolean savesEarly;
    private final boolean resizes;
    private final Reuse reuse;
    private final long cutMs;
    private final AgendaFormat.Taker leftOut;
    /// By the states' numbers.
    private final Map<Integer, Owner> owners = new HashMap<>();
    /// By their numbers, the operators whose timers are listed.
    private final Map<Integer, String> timed = new HashMap<>();

    private final ByteReader in = new ByteReader();
    private final Entries entries = new Entries();
    private final Slice key = new Slice();
    private final Slice rest = new Slice();

    /// For a savepoint, with the layout of the version that was in force at its time.
    public ItemTranslator(Layout layout, int stage, SaveOrder order) {
        this(layout, stage, order.timeMs(), order.resizes(), order.reused(), READ_AGAIN);
    }

    /// Gives the waiting records that it leaves out to `leftOut`.
    ///
    /// @param resizes see [SaveOrder#resizes]
    ItemTranslator(
            Layout layout,
            int stage,
            long cutMs,
            boolean resizes,
            Map<String, Reuse> reused,
            AgendaFormat.Taker leftOut) {
        this.leftOut = leftOut;
        this.cutMs = cutMs;
        this.resizes = resizes;
        this.stage = layout.stage(stage);
        this.reuse = reused.getOrDefault(SavedStage.inputOf(layout, this.stage), Reuse.NONE);
        this.keepsForwards = resizes && layout.goesByStamps(this.stage);
        this.savesEarly = leftOut.equals(READ_AGAIN)
                && layout.graph().awaits(layout.graph().nodes().get(this.stage.root()));
        this.isBridged = layout.hasSourceTime(this.stage);
        for (Node node : layout.graph().nodes()) {
            if (node instanceof Node.Keyed keyed && layout.stageOf(node.id()) == stage) {
                boolean isWindow = keyed.function() instanceof FixedWindows;
                for (State state : keyed.function().states()) {
                    owners.put(
                            CellNames.stateNumber(layout.graph(), keyed, state),
                            new Owner(keyed.name(), state.name(), isWindow));
                }
                if (!isWindow) {
                    timed.put(layout.graph().numberOf(keyed), keyed.name());
                }
            }
        }
    }

    @Override
    public void readCell(Slice name, Slice value, Item.Sink sink) throws IOException {
        int number = in.reset(name).getInt();
        Owner owner = owners.get(number);
        if (number == CellNames.AGENDA_STATE) {
            checked(
                    sink,
                    out -> AgendaFormat.readEntries(in.reset(value), (timeMs, entry) -> readEntry(timeMs, entry, out)));
        } else if (owner != null && owner.isWindow()) {
            in.getSized(key);
            long startMs = in.getLong();
            long closingMs = in.reset(value).getLong();
            if (closingMs >= cutMs) { // A window whose closing was rejected leaves its cell behind.
                sink.accept(
                        new Item.Window(owner.operator(), key, startMs, closingMs, in.getBytes(in.remaining(), rest)));
            }
        } else if (owner != null) {
            in.getSized(key);
            sink.accept(new Item.Value(owner.operator(), owner.state(), key, in.getBytes(in.remaining(), rest), value));
        }
    }

    @Override
    public BinCounts readExtra(int bin, ByteBuffer extra, Item.Sink sink) throws IOException {
        StoredBin stored = StoredBin.read(extra, stage);
        checked(sink, out -> {
            AgendaFormat.readCaptured(stored.agenda(), (timeMs, entry) -> readEntry(timeMs, entry, out));
            WindowTables.readRows(stored.rows(), (window, rowKey, total) -> {
                Owner owner = owners.get(window.state());
                if (owner != null) {
                    out.accept(new Item.Window(owner.operator(), rowKey, window.startMs(), window.closingMs(), total));
                }
            });
        });
        Map<Integer, Long> copied = new TreeMap<>();
        stored.forwarded().forEach((from, offset) -> {
            if (from.stage() != stage.index() || keepsForwards) {
                copied.put(from.index(), resizes ? offset : Rewinds.lastLeft(reuse, from.index(), offset));
            }
        });
        copied.values().removeIf(last -> last < 0);
        return new BinCounts(
                bin,
                Arrays.stream(stored.produced()).boxed().toList(),
                Arrays.stream(stored.digests()).boxed().toList(),
                copied);
    }

    private void readEntry(long timeMs, Slice entry, Consumer<Item> out) {
        entries.read(entry);
        if (Entries.isTimer(entry)) {
            String operator = timed.get(entries.node);
            if (operator != null) {
                out.accept(new Item.Timer(operator, entries.key, timeMs, entries.tag));
            }
        } else if (isBridged || keepsForwards) {
            Origin original = isBridged ? Entries.originalOf(entries.cause, stage) : Entries.eventOf(entries.cause);
            out.accept(new Item.Waiting(
                    entries.key,
                    timeMs,
                    original.lane().index(),
                    savedOffset(original),
                    entries.value,
                    entries.envelope(timeMs)));
        } else if (savesEarly && hasWaitedForVersion(timeMs)) {
            Origin event = Entries.eventOf(entries.cause);
            out.accept(new Item.Waiting(
                    entries.key, cutMs, event.lane().index(), event.offset(), entries.value, entries.envelope(timeMs)));
        } else {
            leftOut.take(timeMs, entry);
        }
    }

    /// Whether the entry in hand has been put off for its source's first version. A restored job reads on behind it.
    private boolean hasWaitedForVersion(long timeMs) {
        return timeMs == Graph.endOfWaitMs(cutMs) && entries.envelope(timeMs).timestampMs() != timeMs;
    }

    /// A resized job goes on raising the origins of its copies, and a restored one does not.
    private long savedOffset(Origin original) {
        long offset = original.offset();
        if (resizes || offset >= LOST) {
            return offset;
        }
        return Rewinds.isLost(reuse, original.lane().index(), offset) ? LOST + offset : Origin.plainOffset(offset);
    }

    /// Lets code that cannot throw [IOException] feed a sink.
    private static void checked(Item.Sink sink, Consumer<Consumer<Item>> feed) throws IOException {
        try {
            feed.accept(item -> {
                try {
                    sink.accept(item);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw requireNonNull(e.getCause());
        }
    }
}
