package dev.tidewater.core.translation;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bin.AgendaFormat;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.bin.Entries;
import dev.tidewater.core.bin.StoredBin;
import dev.tidewater.core.bin.WindowTable;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.internal.graph.FixedWindows;
import dev.tidewater.internal.graph.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
/// Turns a savepoint's items into the stored form of one stage's bins, as the reverse of an [ItemTranslator]. A window
/// becomes a cell and a timer, and timers go to agenda pages, so neither this nor loading a bin needs a large heap.
///
/// Bins are given by [Stage#binNumber]. Each thread takes items through an [Intake] of its own.

public final class BinAssembler {
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    /// Takes cells, whose bytes last only for the call.
    public interface Cells {
        void put(int bin, Slice name, Slice value) throws IOException;
    }

    /// @param states their numbers, by name
    private record Operator(int node, Map<String, Integer> states, boolean isWindow) {}

    private record Entry(long timeMs, Slice bytes) {}

    private final Layout layout;
    private final Stage stage;

    private final Set<String> dropped;

    /// The topic that the stage reads or bridges, or empty for a later stage.
    private final String input;

    private final Map<String, Operator> operators = new HashMap<>();
    private final Map<Integer, List<AgendaFormat.Page>> pages = new HashMap<>();

    /// By lane, the last copy that it has had from each origin.
    private final Map<Integer, Map<LaneId, Long>> forwarded = new HashMap<>();

    private final AtomicLong waitingThroughMs = new AtomicLong(-1);

    /// It leaves out what is `dropped`; see [Item#isAmong].
    public BinAssembler(Layout layout, Stage stage, Set<String> dropped) {
        this.layout = layout;
        this.stage = stage;

        this.dropped = dropped;
        this.input = SavedStage.inputOf(layout, stage);
        for (Node node : layout.graph().nodes()) {
            if (node instanceof Node.Keyed keyed && layout.stageOf(node.id()) == stage.index()) {
                Map<String, Integer> states = new HashMap<>();
                keyed.function()
                        .states()
                        .forEach(
                                state -> states.put(state.name(), CellNames.stateNumber(layout.graph(), keyed, state)));
                operators.put(
                        keyed.name(),
                        new Operator(layout.graph().numberOf(keyed), states, keyed.function() instanceof FixedWindows));
            }
        }
    }

    /// Has the bins of a resized job drop the copies that one bin of a former lane had taken. Copies reach a lane in
    /// their order, so the last of any bin holds for all.
    public void inherit(int formerLane, int formerLanes, BinCounts counts) {
        counts.copied().forEach((partition, offset) -> {
            LaneId origin = new LaneId(copyingStage(), partition);
            for (int lane = formerLane; lane < stage.lanes(); lane += formerLanes) {
                forwarded.computeIfAbsent(lane, _ -> new TreeMap<>()).merge(origin, offset, Math::max);
            }
        });
    }

    private int copyingStage() {
        return layout.stages().stream()
                .filter(each -> each.kind() == Stage.Kind.BRIDGE
                        && each.channels().contains(new Channel.Forward(stage.index())))
                .findAny()
                .orElse(stage)
                .index();
    }

    /// What a bin has beside its cells, once every intake has been flushed.
    public synchronized byte[] extraOf(int bin) {
        ByteWriter out = new ByteWriter();
        List<AgendaFormat.Page> index = pages.getOrDefault(bin, List.of());
        StoredBin.writeUnused(out, stage, forwarded.getOrDefault(bin / stage.binsPerLane(), Map.of()));
        AgendaFormat.writePages(out, index.size(), index);
        return out.toArray();
    }

    /// The time of the last waiting record that it has taken, or -1.
    public long waitingThroughMs() {
        return waitingThroughMs.get();
    }

    private synchronized AgendaFormat.Page addPage(int bin, long firstMs) {
        List<AgendaFormat.Page> index = pages.computeIfAbsent(bin, _ -> new ArrayList<>());
        index.add(new AgendaFormat.Page(firstMs, AgendaFormat.Page.UNKNOWN, index.size()));
        return index.getLast();
    }

    /// Leaves out the items of other bins than the `wanted` ones, and holds about `heapBytes` of timers at most.
    public Intake intake(IntPredicate wanted, long heapBytes, Cells cells) {
        return new Intake(wanted, heapBytes, cells);
    }

    /// Takes items on one thread. It throws [IllegalArgumentException] for one that the job has no place for.
    public final class Intake implements Item.Sink {
        private final IntPredicate wanted;
        private final long heapBytes;
        private final Cells cells;
        private final Map<Integer, List<Entry>> entries = new HashMap<>();
        private final ByteWriter scratch = new ByteWriter();
        private long entryBytes;

        private Intake(IntPredicate wanted, long heapBytes, Cells cells) {
            this.wanted = wanted;
            this.heapBytes = heapBytes;
            this.cells = cells;
        }

        @Override
        public void accept(Item item) throws IOException {
            Slice key = item.key();
            int hash = KeyHash.of(key.array(), key.offset(), key.length());
            int bin = stage.binNumber(stage.laneOf(hash), stage.binOf(hash));
            if (!wanted.test(bin) || item.isAmong(dropped)) {
                return;
            }
            scratch.truncate(0);
            switch (item) {
                case Item.Value value -> addValue(bin, value);
                case Item.Timer timer -> addTimer(bin, key, operator(timer.operator()), timer.timeMs(), timer.tag());
                case Item.Window window -> addWindow(bin, window);
                case Item.Waiting waiting -> {
                    Optional<Item.Waiting> kept = waiting.keptBy(layout.spec().beginning(), input);
                    if (kept.isPresent()) {
                        addWaiting(bin, kept.get());
                    }
                }
            }
        }

        private void addValue(int bin, Item.Value value) throws IOException {
            Integer state = operator(value.operator()).states().get(value.state());
            if (state == null) {
                throw homeless("values of " + value.operator() + "/" + value.state());
            }
            CellNames.write(scratch, state, value.key());
            value.entry().copyTo(scratch);
            cells.put(bin, new Slice().set(scratch), value.value());
        }

        private void addWindow(int bin, Item.Window open) throws IOException {
            Operator operator = operator(open.operator());
            if (!operator.isWindow()) {
                throw homeless("windows of " + open.operator());
            }
            WindowTable.Window window = new WindowTable.Window(
                    open.closingMs(),
                    operator.node(),
                    operator.states().values().iterator().next(),
                    open.startMs());
            cells.put(bin, window.cellName(open.key()), window.cellValue(open.total()));
            addTimer(bin, open.key(), operator, open.closingMs(), open.startMs());
        }

        private void addTimer(int bin, Slice key, Operator operator, long timeMs, long tag) throws IOException {
            Entries.writeTimer(scratch, stage.index(), key, operator.node(), tag);
            addEntry(bin, timeMs);
        }

        private void addWaiting(int bin, Item.Waiting waiting) throws IOException {

            ByteWriter cause = new ByteWriter();
            LaneId from = new LaneId(stage.index(), waiting.partition());
            if (waiting.keepsItsPlaceIn(layout, stage)) {
                Entries.writeEventCause(cause, from, waiting.offset());
            } else {
                Entries.writeOriginalsCause(cause, stage, new Origin(from, waiting.offset()));
            }
            Entries.writeRecord(scratch, new Slice().set(cause), waiting.key(), waiting.value(), waiting.envelope());
            addEntry(bin, waiting.timeMs());
            waitingThroughMs.accumulateAndGet(waiting.timeMs(), Math::max);
        }

        private void addEntry(int bin, long timeMs) throws IOException {
            entries.computeIfAbsent(bin, _ -> new ArrayList<>()).add(new Entry(timeMs, Slice.of(scratch.toArray())));
            entryBytes += scratch.length() + ENTRY_OVERHEAD_BYTES;
            if (entryBytes > heapBytes) {
                flush();
            }
        }

        /// Moves the timers that it holds to pages. Those of several flushes overlap in time, which an agenda allows.
        public void flush() throws IOException {
            for (Map.Entry<Integer, List<Entry>> bin : entries.entrySet()) {
                bin.getValue().sort(Comparator.comparingLong(Entry::timeMs));
                for (Iterator<Entry> rest = bin.getValue().iterator(); rest.hasNext(); ) {
                    writePage(bin.getKey(), rest);
                }
            }
            entries.clear();
            entryBytes = 0;
        }

        private void writePage(int bin, Iterator<Entry> rest) throws IOException {
            scratch.truncate(0);
            long firstMs = Long.MAX_VALUE;
            while (rest.hasNext() && scratch.length() < AgendaFormat.PAGE_BYTES) {
                Entry entry = rest.next();
                firstMs = Math.min(firstMs, entry.timeMs());
                AgendaFormat.writeEntry(scratch, entry.timeMs(), entry.bytes());
            }
            cells.put(bin, addPage(bin, firstMs).cell(), new Slice().set(scratch));
        }
    }

    private Operator operator(String name) {
        Operator operator = operators.get(name);
        if (operator == null) {
            throw homeless("state of the operator " + name);
        }
        return operator;
    }

    private static IllegalArgumentException homeless(String what) {
        return new IllegalArgumentException("The savepoint holds " + what + ", for which this job has no place.");
    }
}
