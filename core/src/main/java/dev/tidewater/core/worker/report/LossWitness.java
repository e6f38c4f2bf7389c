package dev.tidewater.core.worker.report;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.log.Hole;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.message.CoordinatorMessage.LossNotice;
import dev.tidewater.core.message.WorkerMessage.Problem;
import dev.tidewater.core.message.WorkerMessage.Witnessed;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LaneLogs;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.lane.LaneWorker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What a writer has read or sent and then found lost, and the lanes that it stops for that or at the leader's word.
///
/// No writer outlives an acceptance of losses. So all that it knows is from one side of that, and the leader can tell
/// a new loss from a late report of an accepted one.
public final class LossWitness {
    private final WriterContext context;
    private final Set<LaneId> halted = new HashSet<>();
    /// Those of them that the leader has halted while a loss was open.
    private final Set<LaneId> doubted = new HashSet<>();

    private @Nullable LossNotice first;
    /// So many of the log's first holes are known to be accepted, and cost a duty cycle nothing more.
    private int acceptedHoles;

    public LossWitness(WriterContext context) {
        this.context = context;
    }

    /// Returns whether a loss has been accepted since the first notice, so that the writer has to go.
    public boolean heed(LossNotice notice) {
        first = first == null ? notice : first;
        if (notice.acceptances() == first.acceptances()) {
            halted.addAll(notice.halted());
            if (!notice.nothingLost()) {
                doubted.addAll(notice.halted());
            }
        }
        return notice.acceptances() > first.acceptances();
    }

    /// Halts a lane whose source has gained partitions, unless it is to stop anyway. The leader sees those by itself.
    public void countPartitions(LaneWorker lane) {
        SaveOrder order = lane.input.saveOrder();
        if (first != null
                && lane.isInformed()
                && (order == null || !order.stops())
                && context.layout().hasGrown(lane.stage, context.log())) {
            halted.add(lane.id);
        }
    }

    public boolean hasSeenLoss() {
        return !losses().isEmpty();
    }

    public boolean stops(LaneId lane) {
        return (!halted.isEmpty() && halted.contains(lane)) || hasSeenLossIn(lane);
    }

    /// Whether a lane's logs may have lost records, so that nobody can say where its output ends. A lane that stops
    /// only because a source has gained partitions has lost none.
    public boolean doubts(LaneId lane) {
        return doubted.contains(lane) || hasSeenLossIn(lane);
    }

    private boolean hasSeenLossIn(LaneId lane) {
        return hasSeenLoss()
                && losses().stream().map(Sighting::partition).anyMatch(new LaneLogs(context.layout(), lane)::contains);
    }

    /// @param expired what its scans have found missing. The leader halts those lanes too.
    List<Problem> problems(Stream<Sighting> expired) {
        return Stream.concat(losses().stream(), expired.distinct())
                .map(lost -> new Problem(
                        null,
                        BinSet.EMPTY,
                        lost.lossText(),
                        first == null ? null : new Witnessed(lost, first.acceptances())))
                .toList();
    }

    private List<Sighting> losses() {
        Landmarks landmarks = context.log().landmarks();
        List<Hole> holes = landmarks.holes();
        List<Sighting> accepted = first == null ? null : first.accepted();
        while (accepted != null
                && acceptedHoles < holes.size()
                && holes.get(acceptedHoles).isAmong(accepted)) {
            acceptedHoles++;
        }
        return acceptedHoles == holes.size()
                ? landmarks.losses()
                : Stream.concat(
                                landmarks.losses().stream(),
                                Hole.lossesBeyond(requireNonNullElse(accepted, List.of()), holes))
                        .toList();
    }
}
