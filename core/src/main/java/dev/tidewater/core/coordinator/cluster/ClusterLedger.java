package dev.tidewater.core.coordinator.cluster;

import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Layout;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Reads and writes the cluster's ledger, and tells the leader when each of its decisions has been read back.
public final class ClusterLedger {
    private record Unread(ClusterRecord.Decided record, Runnable onValid, Consumer<RefusedException> onLost) {}

    private final Layout layout;
    private final ClusterState state;
    private final LedgerCursor<ClusterRecord> cursor;
    private final Appender appender;
    /// In the order of appending, which is also the order in which they come back.
    private final Deque<Unread> unread = new ArrayDeque<>();

    public ClusterLedger(Log log, Layout layout) {
        this.layout = layout;
        state = new ClusterState(layout.spec());
        appender = log.appender(layout.clusterLedger());
        cursor = new LedgerCursor<>(
                log,
                layout.clusterLedger(),
                ClusterRecord.class,
                summary -> state.load(((ClusterRecord.Summary) summary).snapshot()));
    }

    /// See [LedgerCursor#readRemains].
    public ClusterLedger readingRemains() {
        cursor.readRemains();
        return this;
    }

    /// Whether [#state] lacks records that no summary covers, until the loss of those summaries has been accepted.
    public boolean lacksStart() {
        return cursor.lacksStart();
    }

    /// Whether an acceptance is that of a loss in this ledger which may have taken the summaries of its start.
    public boolean coversStart(Logbook.Accepted accepted) {
        return accepted.losses().stream()
                .map(Logbook.Found::lost)
                .anyMatch(lost -> lost.partition().equals(layout.clusterLedger())
                        && lost.landmark().offset() >= cursor.start());
    }

    public Layout layout() {
        return layout;
    }

    public ClusterState state() {
        return state;
    }

    public boolean hasCaughtUp() {
        return cursor.hasCaughtUp();
    }

    /// Applies the next record and returns it, or returns null if none has arrived.
    public @Nullable ClusterRecord next() {
        LedgerCursor.Read<ClusterRecord> read = cursor.next();
        if (read == null) {
            return null;
        }
        if (state.apply(read.record())) {
            if (lacksStart()) {
                state.dropVersionsAfterGap();
            }
            if (read.record() instanceof ClusterRecord.Decided(var _, ClusterRecord.LossesAccepted(var accepted))
                    && coversStart(accepted)) {
                cursor.onReplaced();
            }
            if (read.record() instanceof ClusterRecord.Claim) {
                abandon();
            } else if (!unread.isEmpty()) {
                unread.removeFirst().onValid().run();
            }
        }
        return read.record();
    }

    public void claim(ClusterRecord.Claim claim) {
        LedgerCodec.append(appender, claim);
    }

    /// For the leader only.
    public void decide(ClusterRecord.Decision decision) {
        append(decision, () -> {}, _ -> {});
    }

    /// For the leader only. The answer is made once the decision has been read back as valid.
    public <T> CompletableFuture<T> decide(ClusterRecord.Decision decision, Supplier<T> answer) {
        CompletableFuture<T> future = new CompletableFuture<>();
        Runnable onValid = () -> {
            try {
                future.complete(answer.get());
            } catch (RefusedException e) { // Its plan may have been forgotten meanwhile.
                future.completeExceptionally(e);
            }
        };
        append(decision, onValid, future::completeExceptionally);
        return future;
    }

    private void append(ClusterRecord.Decision decision, Runnable onValid, Consumer<RefusedException> onLost) {
        ClusterRecord.Decided record = new ClusterRecord.Decided(state.leader().term(), decision);
        LedgerCodec.append(appender, record);
        unread.addLast(new Unread(record, onValid, onLost));
    }

    /// Whether a decision of this kind has been appended that [#state] does not show yet.
    public boolean hasUnread(Class<? extends ClusterRecord.Decision> kind) {
        return unread.stream().anyMatch(each -> kind.isInstance(each.record().decision()));
    }

    /// Gives up on the decisions that have not been read back.
    public void abandon() {
        while (!unread.isEmpty()) {
            unread.removeFirst().onLost().accept(RefusedException.unconfirmed());
        }
    }

    public @Nullable Landmark landmark() {
        return cursor.landmark();
    }

    public long summarizedTo() {
        return cursor.summarizedTo();
    }

    public void maybeSummarize(int interval) {
        if (cursor.isSummaryDue(interval)) {
            LedgerCodec.append(appender, new ClusterRecord.Summary(cursor.summarize(), state.snapshot()));
        }
    }
}
