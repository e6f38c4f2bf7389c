package dev.tidewater.core.worker;

import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Clock;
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

/// Starts a [Worker] that has no coordinator, and does what one lane's ledger says.
final class LoneWorker {
    /// Tells the worker its lane, and takes no notice of what it reports.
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

    private LoneWorker() {}

    static Worker start(
            Writer writer,
            Layout layout,
            VersionLoader versions,
            LaneId lane,
            Log log,
            StateBackend state,
            Clock clock,
            Logbook logbook) {
        long term = LedgerRecord.NO_TERM;
        Queue<CoordinatorMessage> messages = new ArrayDeque<>();
        CoordinatorMessage.LossNotice losses = new CoordinatorMessage.LossNotice(
                logbook.acceptances(), List.of(), logbook.givenUp(), logbook.setBacks(), false);
        messages.add(
                new CoordinatorMessage.Directions(term, List.of(lane), false, 0, 0, 0, losses, null, null, null, null));
        // No leader will tell the time, and stamps in doubt would wait for one.
        messages.add(new CoordinatorMessage.AgreedTime(clock.wallMs(), null));
        Link link = new OneWayLink(messages);
        return new Worker(
                writer, Site.UNKNOWN, true, layout, versions, WorkerSettings.DEFAULT, log, state, link, clock);
    }
}
