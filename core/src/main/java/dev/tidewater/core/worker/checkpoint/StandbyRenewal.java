package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Step;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Has standbys start again from their owner's files once they share too few of them. Each side merges its own, so in
/// a few days they would share none, and a promotion or a restart would copy the whole bin. See
/// `journal/shared-files.md`.
///
/// It takes a few bins at a time. Their pinned checkpoint is first copied to the disk, while they stay warm. They are
/// reported as outdated once their owner has published again, so the reload copies and replays next to nothing.
public final class StandbyRenewal implements AutoCloseable {
    /// A bin is renewed once it lacks this part of its size in lasting files. A promotion uploads about as much.
    private static final int LACKED_PART = 8;

    /// What is without a warm standby for the seconds of a reload.
    private static final long MOST_BYTES = 8 * Step.MAX_BYTES;

    /// A second copy of the bins, which is open only to bring its files to the disk. They stay there for some minutes.
    private record Fetch(CheckpointId from, CompletableFuture<List<StateBackend.Restored>> result) {
        Stream<BinState> states() {
            return result.state() == Future.State.SUCCESS
                    ? result.resultNow().stream().map(StateBackend.Restored::state)
                    : Stream.empty();
        }
    }

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;

    /// Both have the copy that is to be replaced.
    private final Map<Holding, Holding.Copy> waiting = new LinkedHashMap<>();

    private final Map<Holding, Holding.Copy> underWay = new LinkedHashMap<>();
    private @Nullable Fetch fetch;

    public StandbyRenewal(WriterContext context, LaneId lane, LaneLedger ledger) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
    }

    /// @param lackedBytes see [dev.tidewater.core.state.Listing#rebase]
    void consider(Holding holding, long lackedBytes) {
        Holding.Copy copy = requireNonNull(holding.copy());
        if (lackedBytes * LACKED_PART > copy.bin.cells().sizeBytes() && !underWay.containsKey(holding)) {
            waiting.put(holding, copy);
        } else {
            waiting.remove(holding);
        }
    }

    public void advance() {
        waiting.entrySet().removeIf(each -> !standsBy(each.getKey(), each.getValue()));
        underWay.entrySet().removeIf(each -> !standsBy(each.getKey(), each.getValue()));
        Fetch begun = fetch;
        if (begun == null) {
            if (underWay.isEmpty() && !waiting.isEmpty()) {
                begin();
            }
        } else if (hasFailed(begun)) {
            underWay.clear(); // They are considered again when their pins next move.
            close();
        } else if (begun.result().isDone() && missingBytes() == 0) {
            close();
        }
    }

    private static boolean standsBy(Holding holding, Holding.Copy copy) {
        return copy.equals(holding.copy()) && !holding.isAssigned();
    }

    private void begin() {
        CheckpointId from = pinOf(waiting.keySet().iterator().next());
        long bytes = 0;
        for (var each : waiting.entrySet()) {
            if (bytes < MOST_BYTES
                    && underWay.size() < Step.USUAL_BINS
                    && pinOf(each.getKey()).equals(from)) {
                underWay.put(each.getKey(), each.getValue());
                bytes += each.getValue().bin.cells().sizeBytes();
            }
        }
        waiting.keySet().removeAll(underWay.keySet());
        fetch = new Fetch(
                from,
                context.state().restore(lane, from, binsOf(underWay.keySet().stream()), StateBackend.Urgency.PACED));
    }

    /// Only the pins keep the files in the store.
    private boolean hasFailed(Fetch begun) {
        return underWay.isEmpty()
                || underWay.keySet().stream()
                        .anyMatch(holding -> !pinOf(holding).equals(begun.from()))
                || begun.result().isCompletedExceptionally()
                || begun.states().anyMatch(state -> state.damage() != null);
    }

    private CheckpointId pinOf(Holding holding) {
        Checkpoint pin =
                ledger.status(holding.number).pins().get(context.writer().id());
        return pin == null ? CheckpointId.ORIGIN : pin.id();
    }

    /// What it has yet to copy from the store.
    public long missingBytes() {
        return fetch == null
                ? 0
                : fetch.states().mapToLong(BinState::missingBytes).sum();
    }

    /// The bins that should be loaded again now.
    public BinSet due() {
        return fetch != null ? BinSet.EMPTY : binsOf(underWay.keySet().stream().filter(this::hasFreshCheckpoint));
    }

    private boolean hasFreshCheckpoint(Holding holding) {
        BinStatus status = ledger.status(holding.number);
        return !status.current().id().equals(pinOf(holding))
                && context.presentMs() - status.current().takenMs() < Holding.SHORT_REPLAY_MS;
    }

    private static BinSet binsOf(Stream<Holding> holdings) {
        return BinSet.of(holdings.mapToInt(holding -> holding.number));
    }

    /// Ends any copying.
    @Override
    public void close() {
        if (fetch != null && !fetch.result().cancel(false)) {
            fetch.states().forEach(BinState::close);
        }
        fetch = null;
    }
}
