package dev.tidewater.core.worker.report;

import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.message.CoordinatorMessage;
import dev.tidewater.core.message.Link;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/// Answers the leader's questions about a key's state. An answer waits until the bin has applied all that its lane held
/// when the question came, so it is never older than an output or an answer that anyone has seen. The lane's time has
/// to pass that of the question too, since values expire and saved input may still be on its way. That cannot be asked
/// of a time that follows a bridge.
public final class KeyInspector {
    /// The leader has given up by then.
    private static final long PATIENCE_MS = 5_000;
    /// Of all of an answer's values together, so that it fits a frame of the link.
    private static final int MAX_CHARS = 1 << 20;

    private static final class Question {
        final long request;
        final Slice key;
        final LaneId lane;
        final int bin;
        final CompletableFuture<Long> end;
        final long askedMs;
        /// The lane's time when the bin was first seen at that end. Timers before it may still be due.
        long endMs = Long.MAX_VALUE;
        /// When the question came, unless the stage's time need not follow the clock.
        final long presentMs;

        final boolean isOfExchange;
        final boolean isBridged;
        final boolean isJobOver;
        /// The time that the lane has yet to pass, or [Long#MAX_VALUE].
        long awaitedMs = Long.MAX_VALUE;
        /// In a source that waits, the events read by then lie in the agenda, at times up to this one.
        long stampMs = Long.MAX_VALUE;

        Question(CoordinatorMessage.Inspect inspection, WriterContext context) {
            request = inspection.request();
            key = Slice.of(Base64.getDecoder().decode(inspection.keyBase64()));
            Stage stage = context.layout().stage(inspection.stage());
            int hash = KeyHash.of(key.array(), 0, key.length());
            lane = new LaneId(stage.index(), stage.laneOf(hash));
            bin = stage.binOf(hash);
            end = context.log().provenEnd(stage.partition(lane.index()));
            askedMs = context.clock().nowMs();
            isOfExchange = stage.kind() == Stage.Kind.EXCHANGE;
            isJobOver = inspection.isJobOver();
            isBridged = context.layout().hasSourceTime(stage);
            presentMs = followsBridge(context.layout(), stage) ? Long.MIN_VALUE : context.presentMs();
        }

        private static boolean followsBridge(Layout layout, Stage stage) {
            Channel inlet = new Channel.Exchange(stage.index());
            return layout.stages().stream()
                    .filter(feeder -> feeder.channels().contains(inlet))
                    .anyMatch(feeder -> layout.hasSourceTime(feeder) || followsBridge(layout, feeder));
        }

        boolean isMetBy(Holding holding, Holding.Copy copy) {
            if (copy.cursor.hasStopped()) {
                return isJobOver || holding.frontierMs() > presentMs;
            }
            if (end.state() != Future.State.SUCCESS || copy.cursor.position() < end.resultNow()) {
                return false;
            }
            endMs = Math.min(endMs, copy.timeMs());
            SourceOrder order = copy.cursor.order();
            stampMs = Math.min(stampMs, order.waits() ? order.stampMs() : Long.MIN_VALUE);
            boolean isBehind = (isOfExchange || order.waits())
                    ? holding.frontierMs() <= presentMs
                    : !isBridged && holding.frontierMs() < presentMs;
            awaitedMs = isBehind ? presentMs : Long.MAX_VALUE;
            return !isBehind && holding.frontierMs() >= endMs && copy.bin.nextDueMs() > stampMs;
        }
    }

    private final WriterContext context;
    private final Link link;
    private final Map<LaneId, LaneWorker> lanes;
    private final List<Question> unanswered = new ArrayList<>();

    /// @param lanes a live view of the writer's lanes
    public KeyInspector(WriterContext context, Link link, Map<LaneId, LaneWorker> lanes) {
        this.context = context;
        this.link = link;
        this.lanes = lanes;
    }

    public void ask(CoordinatorMessage.Inspect inspection) {
        unanswered.add(new Question(inspection, context));
    }

    public void doWork() {
        if (unanswered.isEmpty()) {
            return;
        }
        unanswered.removeIf(
                question -> tryAnswer(question) || context.clock().nowMs() - question.askedMs > PATIENCE_MS);
        lanes.forEach((id, lane) -> lane.setAskedMs(unanswered.stream()
                .filter(question -> question.lane.equals(id))
                .mapToLong(question -> question.awaitedMs)
                .min()
                .orElse(Long.MAX_VALUE)));
    }

    /// Returns false while the bin is behind, or the key's cells are being read.
    private boolean tryAnswer(Question question) {
        LaneWorker lane = lanes.get(question.lane);
        Holding holding = lane == null ? null : lane.holding(question.bin);
        Map<String, String> values = null;
        if (lane != null && holding != null && holding.copy() != null) {
            Holding.Copy copy = holding.copy();
            if (!question.isMetBy(holding, copy)) {
                return false;
            }
            values = lane.runner.describe(copy.bin, question.key, copy.cursor.timeMs());
            if (values == null) {
                return false;
            }
        }
        link.sendToLeader(new WorkerMessage.KeyState(
                question.request,
                values == null ? null : shortened(values),
                holding == null || values == null ? 0 : holding.frontierMs()));
        return true;
    }

    private static Map<String, String> shortened(Map<String, String> values) {
        Map<String, String> all = new LinkedHashMap<>(values);
        int most = MAX_CHARS / Math.max(1, values.size());
        all.replaceAll((_, text) -> text.length() <= most ? text : text.substring(0, most) + " (cut short)");
        return all;
    }
}
