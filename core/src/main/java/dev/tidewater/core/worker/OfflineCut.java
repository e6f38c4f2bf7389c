package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bridge.Ferries;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Share;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.LaneEnd;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.core.table.OfflineTables;
import dev.tidewater.core.translation.OfflineTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.Function;

/// A savepoint of a job that is down, at the ends of its lanes and not at one time. That is consistent if the job had
/// sent all that its lanes' records cause, and it is the only cut through lanes of which some have leapt ahead.
///
/// @param layouts gives that of a version
/// @param ledgers of all lanes
/// @param ends from a [TrialReplay] of each lane but the bridges'
public record OfflineCut(
        Function<JobVersion, Layout> layouts,
        List<JobVersion> upgrades,
        Map<LaneId, LaneLedger> ledgers,
        Map<LaneId, LaneEnd> ends,
        long presentMs) {
    /// The newest version that any lane has begun, or before which none has anything left to do.
    private JobVersion version() {
        return JobVersion.newestOf(upgrades.stream()
                .takeWhile(each ->
                        isReachedByAll(each) || ends.values().stream().anyMatch(end -> end.version() >= each.number()))
                .toList());
    }

    private boolean isReachedByAll(JobVersion version) {
        Layout layout = layouts.apply(version);
        return ends.entrySet().stream()
                .allMatch(lane -> lane.getValue().version() >= version.number()
                        || version.fromMs() <= nextMs(layout, lane.getKey(), lane.getValue()));
    }

    /// A source's further records will be stamped after the present, but a bridge's may have any time that is still
    /// open.
    private long nextMs(Layout layout, LaneId lane, LaneEnd end) {
        return layout.hasSourceTime(layout.stage(lane.stage())) ? end.timeMs() : Math.min(end.dueMs(), presentMs);
    }

    /// The times from which its lanes go on.
    public OfflineTables.Times times() {
        Layout layout = layouts.apply(version());
        LongSummaryStatistics lanesMs =
                ends.values().stream().mapToLong(end -> savedMs(end.timeMs())).summaryStatistics();
        long nextMs = ends.entrySet().stream()
                .mapToLong(lane -> nextMs(layout, lane.getKey(), lane.getValue()))
                .reduce(presentMs, Math::min);
        return new OfflineTables.Times(lanesMs.getMin(), nextMs, lanesMs.getMax(), presentMs);
    }

    /// Whether one lane has begun a version while another has work left for an earlier one. A savepoint has only one.
    public boolean isBetweenVersions() {
        return !isReachedByAll(version());
    }

    private long savedMs(long laneMs) {
        return Math.clamp(laneMs, SourceOrder.FIRST_MS + 1, presentMs);
    }

    /// Has each lane exported as one share. See [SavedJob#ledgerEnd].
    public SavedJob export(String url, long ledgerEnd, Function<Exporter.Task, Share> exporter) {
        JobVersion version = version();
        Layout layout = layouts.apply(version);
        Map<String, Reuse> reused = Rewinds.reuseIn(
                layout, lane -> requireNonNull(ledgers.get(lane)).rewinds());
        List<SavedStage> stages = new ArrayList<>();
        for (Stage stage : layout.stages()) {
            List<LanePlace> places = new ArrayList<>();
            List<Share> shares = new ArrayList<>();
            for (int index = 0; stage.kind() != Stage.Kind.BRIDGE && index < stage.lanes(); index++) {
                LaneId lane = new LaneId(stage.index(), index);
                LaneEnd end = requireNonNull(ends.get(lane));
                places.add(
                        new LanePlace(end.offset(), end.offset(), version, null, false, null, savedMs(end.timeMs())));
                shares.add(exporter.apply(new Exporter.Task(
                        url,
                        "offline-" + lane.stage() + "-" + index,
                        lane,
                        end.checkpoint(),
                        BinSet.range(0, stage.binsPerLane()),
                        new OfflineTranslator(layout, lane, end.timeMs(), presentMs, reused),
                        true)));
            }
            if (!places.isEmpty()) {
                stages.add(SavedStage.of(
                                layout,
                                stage,
                                places,
                                layout.hasSourceTime(stage) ? bridgedTo(layout, stage, reused) : null,
                                shares)
                        .after(reused));
            }
        }
        return new SavedJob(
                layout.graph().name(), times().earliestMs(), true, version.number(), upgrades, stages, ledgerEnd);
    }

    private Map<Integer, Long> bridgedTo(Layout layout, Stage home, Map<String, Reuse> reused) {
        Stage bridge = layout.stages().stream()
                .filter(stage -> stage.kind() == Stage.Kind.BRIDGE && stage.root() == home.root())
                .findAny()
                .orElseThrow();
        return Ferries.passedByAll(
                layout,
                bridge,
                reused.getOrDefault(bridge.topic(), Reuse.NONE),
                lane -> requireNonNull(ledgers.get(lane)).bridged());
    }
}
