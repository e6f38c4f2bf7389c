package dev.tidewater.core.worker;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Site;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.context.WorkerSettings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/// A [Worker] that has no coordinator, and does what one lane's ledger says.
final class LoneWorker implements AutoCloseable {
    /// Tells the worker what it is to do, and takes no notice of what it reports.
    private record OneWayLink(Queue<CoordinatorMessage> messages) implements Link {
        @Override
        public void sendToAll(WorkerMessage message) {}

        @Override
        public void sendToLeader(WorkerMessage message) {}

        @Override
        public @Nullable CoordinatorMessage poll() {
            return messages.poll();
        }
    }

    final Writer writer;
    final Worker worker;
    private final LaneId lane;
    private final CoordinatorMessage.LossNotice losses;
    private final Queue<CoordinatorMessage> messages = new ArrayDeque<>();

    LoneWorker(
            Writer writer,
            Layout layout,
            VersionLoader versions,
            LaneId lane,
            Log log,
            StateBackend state,
            Clock clock,
            Logbook logbook) {
        this.writer = writer;
        this.lane = lane;
        this.losses = new CoordinatorMessage.LossNotice(
                logbook.acceptances(), List.of(), logbook.givenUp(), logbook.setBacks(), false);
        direct(null);
        // No leader will tell the time, and stamps in doubt would wait for one.
        messages.add(new CoordinatorMessage.AgreedTime(clock.wallMs(), null));
        Link link = new OneWayLink(messages);
        this.worker = new Worker(
                writer, Site.UNKNOWN, true, layout, versions, WorkerSettings.DEFAULT, log, state, link, clock);
    }

    /// Has it only stand by for the bins that it follows, apart from these.
    void await(BinSet bins) {
        direct(List.of(new CoordinatorMessage.Roles(lane, bins, BinSet.EMPTY).trusted(true)));
    }

    private void direct(@Nullable List<CoordinatorMessage.Roles> roles) {
        messages.add(new CoordinatorMessage.Directions(
                LedgerRecord.NO_TERM, List.of(lane), false, 0, 0, 0, losses, null, roles, null, null));
    }

    @Override
    public void close() {
        worker.close();
    }
}
