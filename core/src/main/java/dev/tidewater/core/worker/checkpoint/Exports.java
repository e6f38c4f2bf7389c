package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Saving;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.translation.ItemTranslator;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.internal.graph.Graph;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Has a writer's own bins copied to a savepoint once they are saved, one [Share] at a time. They come from the store,
/// so it makes no difference who saved them.
public final class Exports implements AutoCloseable {
    /// A share ends with the bin that takes it past this size. So much is done again if its worker dies.
    private static final long SHARE_BYTES = 1 << 30;

    private record Running(long order, BinSet bins, CompletableFuture<Share> result) {}

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Cursors cursors;
    private final Exporter exporter;

    private @Nullable Running running;
    /// Its last record, until that has been read back.
    private @Nullable LedgerRecord unread;
    private int begun;

    public Exports(WriterContext context, LaneId lane, LaneLedger ledger, Cursors cursors, Exporter exporter) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.cursors = cursors;
        this.exporter = exporter;
    }

    /// Takes in a record that the ledger has applied.
    public void onRecord(LedgerRecord record) {
        if (record.equals(unread)) {
            unread = null;
        }
    }

    /// Returns a record for the ledger, if it has one.
    public @Nullable LedgerRecord advance() {
        Saving saving = ledger.saving();
        if (saving == null
                || saving.failure() != null
                || (running != null
                        && (running.order() != saving.order().id()
                                || !saving.unexported().containsAll(running.bins())))) {
            close();
        } else if (running == null && unread == null) {
            running = begin(saving);
        } else if (running != null && running.result().isDone()) {
            unread = outcomeOf(running);
            running = null;
            return unread;
        }
        return null;
    }

    private LedgerRecord outcomeOf(Running over) {
        if (!over.result().isCompletedExceptionally()) {
            return new LedgerRecord.Exported(over.order(), over.result().resultNow());
        }
        Throwable failure = over.result().exceptionNow();
        return new LedgerRecord.Unsaved(
                over.order(),
                over.bins(),
                context.writer().worker() + ": " + failure.getMessage(),
                failure instanceof DamagedCheckpointException);
    }

    private @Nullable Running begin(Saving saving) {
        for (Saving.Stored stored : saving.toExport()) {
            BinSet bins = shareOf(saving, stored.bins());
            Layout layout = bins.isEmpty()
                    ? null
                    : layoutOf(requireNonNull(saving.place()).version());
            if (layout != null) {
                SaveOrder order = saving.order();
                String name = order.id() + "-" + lane.stage() + "-" + lane.index() + "-"
                        + context.writer().id() + "-" + ++begun;
                Exporter.Task task = new Exporter.Task(
                        order.url(),
                        name,
                        lane,
                        stored.checkpoint(),
                        bins,
                        new ItemTranslator(layout, lane.stage(), order),
                        order.stops());
                return new Running(order.id(), bins, exporter.export(task));
            }
        }
        return null;
    }

    /// It waits for all of its own bins that were saved together, so that shares are few.
    private BinSet shareOf(Saving saving, BinSet saved) {
        IntStream.Builder bins = IntStream.builder();
        long bytes = 0;
        for (Cursor cursor : cursors.all()) {
            BinSet own = cursor.sending().intersect(saved);
            for (int bin = own.firstFrom(0); bin >= 0 && bytes < SHARE_BYTES; bin = own.firstFrom(bin + 1)) {
                if (!saving.isSettledBy(ledger.status(bin).current())) {
                    return BinSet.EMPTY;
                }
                bins.add(bin);
                bytes += requireNonNull(requireNonNull(cursor.member(bin)).copy())
                        .bin
                        .cells()
                        .sizeBytes();
            }
        }
        return BinSet.of(bins.build());
    }

    /// Null while the version is being loaded.
    private @Nullable Layout layoutOf(JobVersion version) {
        if (version.number() == JobVersion.FIRST) {
            return context.layout();
        }
        Graph graph = context.versions().find(version);
        return graph == null ? null : context.layout().of(version, graph);
    }

    public boolean isIdle() {
        return running == null && unread == null;
    }

    @Override
    public void close() {
        if (running != null) {
            running.result().cancel(false);
            running = null;
        }
    }
}
