package dev.tidewater.core.worker;

import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.BitSet;
import java.util.Collection;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The bins of one lane that the ledger has a writer hold, whether it owns or follows them.
final class Holdings implements AutoCloseable {
    private static final int BINS_CHECKED_AT_ONCE = 512;

    private final Host host;
    private final LaneId lane;
    private final Outlet outlet;
    private final Loader loader;
    private final TreeMap<Integer, Holding> holdings = new TreeMap<>();
    private final BitSet diverged = new BitSet();
    private int nextToCheck;

    Holdings(Host host, LaneId lane, Outlet outlet, Loader loader) {
        this.host = host;
        this.lane = lane;
        this.outlet = outlet;
        this.loader = loader;
    }

    /// Takes up, keeps or drops a bin, as its pins say, and forgets a tenure that has ended.
    @Nullable
    Holding hold(int bin, BinStatus status) {
        long me = host.writer().id();
        Holding holding = holdings.get(bin);
        if (!status.pins().containsKey(me)) {
            if (holding != null) {
                holdings.remove(bin);
                diverged.clear(bin);
                loader.forget(holding);
            }
            return null;
        }
        if (holding == null) {
            holding = new Holding(bin, outlet, host.held());
            holdings.put(bin, holding);
            loader.load(holding);
        }
        holding.checkpointOffset = status.current().offset();
        holding.held.dropBefore(holding.checkpointOffset);
        if (!holding.isAssigned && status.hasTenure(me) && holding.copy != null) {
            host.state().hurry(holding.copy.bin.cells());
        }
        holding.isAssigned = status.hasTenure(me);
        Tenure head = status.head();
        if (holding.ownership != null && (head == null || head.generation() != holding.ownership.generation)) {
            holding.ownership = null;
            holding.ownershipChanged();
        }
        return holding;
    }

    /// Looks at a few more bins for damage and divergence. A pass over all of them begins only if it `mayBegin`.
    void checkSome(boolean mayBegin) {
        if (!mayBegin && nextToCheck == 0) {
            return;
        }
        int left = BINS_CHECKED_AT_ONCE;
        for (Holding holding : from(nextToCheck)) {
            if (left-- == 0) {
                nextToCheck = holding.number;
                return;
            }
            loader.checkDamage(holding);
            diverged.set(holding.number, holding.ownership != null && holding.ownership.hasDiverged());
        }
        nextToCheck = 0;
    }

    Stream<WorkerMessage.Problem> problems() {
        return diverged.isEmpty()
                ? Stream.empty()
                : Stream.of(new WorkerMessage.Problem(
                        lane,
                        BinSet.copyOf(diverged),
                        "stopped: a replay gave other output than was sent, so the job is not deterministic"));
    }

    Collection<Holding> all() {
        return holdings.values();
    }

    Collection<Holding> from(int bin) {
        return holdings.tailMap(bin).values();
    }

    @Nullable
    Holding get(int bin) {
        return holdings.get(bin);
    }

    @Override
    public void close() {
        holdings.values().forEach(loader::forget);
        holdings.clear();
    }
}
