package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.input.LaneInput;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Saving;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Outlet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Stores the snapshots that a writer's own bins have for a savepoint, and records them as saved. It takes turns with
/// the lane's [Checkpointer].
public final class Saver {
    /// A look goes over all bins that have yet to be saved.
    private static final long LOOK_MS = 20;

    /// @param ends empty unless the savepoint is a final one
    private record Storing(
            LedgerRecord.Saved record,
            List<Holding> holdings,
            CompletableFuture<Void> stored,
            AckBarrier sent,
            List<LastBatch> ends) {}

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final LaneInput input;
    private final Cursors cursors;
    private final Outlet outlet;
    private final Checkpointer checkpointer;
    private final BinLoader loader;

    private @Nullable Storing storing;
    /// Whether its last record has yet to be read back.
    private boolean isRecording;
    private long capturedBeforeOrderMs;
    private long lookedMs = Long.MIN_VALUE / 2;

    public Saver(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            LaneInput input,
            Cursors cursors,
            Outlet outlet,
            Checkpointer checkpointer,
            BinLoader loader) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.input = input;
        this.cursors = cursors;
        this.outlet = outlet;
        this.checkpointer = checkpointer;
        this.loader = loader;
    }

    /// Takes up the ledger's order. It must be called before any later record of the ledger is acted on.
    /// A follower that has passed the order's time is loaded again, so that it has a snapshot as the next owner.
    /// For a final savepoint so is an owner: no copy may keep later output, which it could yet come to send.
    public void heedOrder() {
        Saving saving = ledger.saving();
        SaveOrder order = saving == null ? null : saving.order();
        if (Objects.equals(order, input.saveOrder())) {
            return;
        }
        input.setSaveOrder(order);
        capturedBeforeOrderMs = checkpointer.capturedMs();
        for (Holding holding : loaded()) {
            requireNonNull(holding.copy()).dropSnapshot();
            if (order != null && holding.latestMs() >= order.timeMs() && (order.stops() || !holding.isSending())) {
                loader.load(holding);
            }
        }
    }

    private List<Holding> loaded() {
        return cursors.all().stream()
                .flatMap(cursor -> cursor.members().stream())
                .toList();
    }

    /// Takes in a record that the ledger has applied.
    public void onRecord(LedgerRecord record) {
        heedOrder();
        Saving saving = ledger.saving();
        if (record instanceof LedgerRecord.Unsaved && storing == null) {
            isRecording = false;
        } else if (record instanceof LedgerRecord.Saved saved) {
            if (storing != null && storing.record().checkpoint().equals(saved.checkpoint())) {
                // These build on files that nothing keeps.
                storing.holdings().stream()
                        .filter(holding ->
                                saving != null && saving.order().id() == saved.order() && saving.awaits(holding.number))
                        .filter(holding -> holding.copy() != null && holding.isSending())
                        .forEach(loader::load);
                storing = null;
                isRecording = false;
            }
            loaded().stream()
                    .filter(holding -> saving == null || !saving.awaits(holding.number))
                    .forEach(holding -> requireNonNull(holding.copy()).dropSnapshot());
        }
    }

    /// Returns a record for the ledger, if it has one.
    public @Nullable LedgerRecord advance(long nowMs) {
        Saving saving = ledger.saving();
        LedgerRecord record = null;
        if (isRecording) {
            return null;
        } else if (storing != null) {
            record = finish(storing);
        } else if (saving != null
                && saving.failure() == null
                && !saving.unsaved().isEmpty()
                && nowMs - lookedMs >= LOOK_MS
                && !awaitsCheckpoint(saving.order())) {
            lookedMs = nowMs;
            record = look(saving);
        }
        isRecording = record != null;
        return record;
    }

    /// A pause stores nothing, and so waits only for one that may show that its time had passed.
    private boolean awaitsCheckpoint(SaveOrder order) {
        return checkpointer.isUnderWay() && (!order.pauses() || capturedBeforeOrderMs >= order.timeMs());
    }

    private @Nullable LedgerRecord finish(Storing begun) {
        if (!begun.stored().isDone() || !begun.sent().hasPassed()) {
            return null;
        }
        if (!begun.ends().stream().allMatch(LastBatch::advance)) {
            return null;
        }
        if (Checkpointer.hasSucceeded(begun.stored(), lane)) {
            return begun.ends().isEmpty()
                    ? begun.record()
                    : begun.record()
                            .with(Stream.concat(
                                            outlet.lastSent().stream(),
                                            begun.ends().stream().flatMap(LastBatch::found))
                                    .distinct()
                                    .toList());
        }
        storing = null; // The damaged bin is loaded again, and cut again.
        return null;
    }

    private LedgerRecord.@Nullable Unsaved look(Saving saving) {
        for (Cursor cursor : cursors.all()) {
            List<Holding> cut = !cursor.hasCut()
                    ? List.of()
                    : cursor.members().stream()
                            .filter(holding -> saving.awaits(holding.number) && holding.tenure() != null)
                            .toList();
            if (cut.stream().anyMatch(holding -> hasMissed(holding, cursor))) {
                return new LedgerRecord.Unsaved(
                        saving.order().id(),
                        BinSet.EMPTY,
                        "lane " + lane + " had passed that time when it heard of it",
                        true);
            }
            List<Holding> ready = cut.stream()
                    .filter(Checkpointer::canStore)
                    .limit(saving.order().pauses() ? cut.size() : Checkpointer.MOST_BINS)
                    .sorted(Comparator.comparingInt(holding -> holding.number))
                    .toList();
            if (!ready.isEmpty()) {
                store(saving.order(), cursor.cutPlace(), ready);
                return null;
            }
        }
        return null;
    }

    /// A bin that stops short of its checkpoint, or of what has been sent, had passed the order's time before.
    private boolean hasMissed(Holding holding, Cursor cursor) {
        Holding.Copy copy = requireNonNull(holding.copy());
        Ownership tenure = requireNonNull(holding.tenure());
        return copy.snapshot == null
                || (cursor.hasStopped() && tenure.awaitsWitness(copy.bin))
                || (cursor.hasStopped() && cursor.position() < holding.checkpointOffset())
                || (cursor.hasStopped() && !tenure.hasReplayed(copy));
    }

    private void store(SaveOrder order, LanePlace place, List<Holding> holdings) {
        CheckpointId id = order.pauses() ? new CheckpointId(context.writer().id(), 0) : checkpointer.nextId();
        List<StateBackend.Snapshot> snapshots = holdings.stream()
                .map(holding -> requireNonNull(requireNonNull(holding.copy()).snapshot))
                .toList();
        storing = new Storing(
                new LedgerRecord.Saved(order.id(), id, place, Checkpointer.partsOf(holdings), List.of()),
                holdings,
                order.pauses() ? CompletableFuture.allOf() : context.state().save(lane, id, snapshots),
                outlet.binsBarrier(),
                context.layout().stage(lane.stage()).sinks(lane.index()).stream()
                        .filter(_ -> order.stops() && !order.pauses())
                        .map(sink -> new LastBatch(context.log(), sink))
                        .toList());
    }

    /// The time that a cursor's bins wait for to be cut, as if it were a timer's, or [Long#MAX_VALUE].
    public long awaitedMs(Cursor cursor) {
        if (input.saveOrder() == null || cursor.hasCut()) {
            return Long.MAX_VALUE;
        }
        return input.cutMs() - (context.layout().stage(lane.stage()).kind() == Stage.Kind.EXCHANGE ? 1 : 0);
    }

    public boolean isIdle() {
        return storing == null && !isRecording;
    }
}
