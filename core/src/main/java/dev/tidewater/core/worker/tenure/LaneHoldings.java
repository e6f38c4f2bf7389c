package dev.tidewater.core.worker.tenure;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Marks;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.worker.checkpoint.BinLoader;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.BinChanges;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.HoldingSet;
import dev.tidewater.core.worker.output.Outlet;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The bins of one lane that the ledger has a writer hold, whether it owns or follows them.
public final class LaneHoldings implements AutoCloseable {
    private static final int BINS_CHECKED_AT_ONCE = 128;

    public final BinChanges changes = new BinChanges();
    private final WriterContext context;
    private final LaneId lane;
    private final Outlet outlet;
    private final BinLoader loader;
    private final HoldingSet all;
    private final BitSet diverged = new BitSet();
    private final BitSet cramped = new BitSet();
    /// The bins that may be damaged, have diverged or lack room.
    private final BitSet unchecked = changes.watch(BinChanges.Kind.HOLDING);

    private long knownDamage;
    private int nextToCheck;

    public LaneHoldings(WriterContext context, LaneId lane, Outlet outlet, BinLoader loader) {
        this.context = context;
        this.lane = lane;
        this.outlet = outlet;
        this.loader = loader;
        this.all = new HoldingSet(context.layout().stage(lane.stage()).binsPerLane());
    }

    /// Takes up, keeps or drops a bin, as its pins say, and forgets a tenure that has ended.
    @Nullable
    Holding hold(int bin, BinStatus status) {
        long me = context.writer().id();
        Holding holding = all.get(bin);
        if (!status.pins().containsKey(me)) {
            if (holding != null) {
                all.drop(bin);
                diverged.clear(bin);
                cramped.clear(bin);
                loader.forget(holding);
            }
            return null;
        }
        if (holding == null) {
            holding = new Holding(bin, outlet, context.held());
            holding.announceTo(changes);
            all.put(holding);
            loader.load(holding);
        }
        if (!holding.isAssigned() && status.hasTenure(me) && holding.copy() != null) {
            context.state().hurry(holding.copy().bin.cells());
            holding.copy().cursor.makePrompt();
        }
        holding.heed(status, me);
        return holding;
    }

    /// Lets go of the output that these bins' new marks cover.
    void onMarked(BinSet bins, Marks marks) {
        bins.stream()
                .mapToObj(all::get)
                .filter(Objects::nonNull)
                .forEach(holding -> holding.held.dropMarked(channel -> marks.records(holding.number, channel)));
    }

    /// Looks for damage, divergence and lack of room in a few more of the bins that give cause to. A pass over those
    /// begins only if it `mayBegin`.
    public void checkSome(boolean mayBegin) {
        if (nextToCheck == 0) {
            if (!mayBegin) {
                return;
            }
            beginPass();
        }
        boolean mayLackRoom = context.state().mayLackRoom();
        int left = BINS_CHECKED_AT_ONCE;
        for (int bin = unchecked.nextSetBit(nextToCheck); bin >= 0; bin = unchecked.nextSetBit(bin + 1)) {
            if (left == 0) {
                nextToCheck = bin;
                return;
            }
            unchecked.clear(bin);
            Holding holding = all.get(bin);
            if (holding == null) {
                continue;
            }
            left--;
            loader.checkDamage(holding);
            diverged.set(
                    holding.number,
                    holding.ownership() != null && holding.ownership().hasDiverged());
            cramped.set(holding.number, mayLackRoom && needsRoom(holding));
        }
        nextToCheck = 0;
    }

    private void beginPass() {
        long damage = context.state().damageCount();
        if (damage != knownDamage || context.state().mayLackRoom()) {
            knownDamage = damage;
            unchecked.set(0, context.layout().stage(lane.stage()).binsPerLane());
        }
        unchecked.or(cramped);
        loader.failed().forEach(holding -> unchecked.set(holding.number));
    }

    /// The first bin that has stopped because its replay differs from what was sent, or -1.
    int firstDiverged() {
        return diverged.nextSetBit(0);
    }

    public Stream<WorkerMessage.Problem> problems() {
        return Stream.of(
                        new WorkerMessage.Problem(lane, BinSet.copyOf(diverged), WorkerMessage.Problem.DIVERGED),
                        new WorkerMessage.Problem(lane, loader.unreplayable(), WorkerMessage.Problem.UNREPLAYABLE),
                        new WorkerMessage.Problem(
                                lane,
                                BinSet.copyOf(cramped),
                                "an input reads so much state that it needs the disk, which has no room for the bin's files"))
                .filter(problem -> !problem.bins().isEmpty());
    }

    private static boolean needsRoom(Holding holding) {
        Holding.Copy copy = holding.copy();
        return copy != null && copy.bin.cells().needsRoom();
    }

    /// In ascending order.
    public HoldingSet all() {
        return all;
    }

    /// See [HoldingSet#visits].
    public long visits() {
        return all.visits();
    }

    public @Nullable Holding get(int bin) {
        return all.get(bin);
    }

    @Override
    public void close() {
        for (Holding holding : all) {
            loader.forget(holding);
            all.drop(holding.number);
        }
    }
}
