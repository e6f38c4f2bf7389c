package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.testkit.ExchangeRecord;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.LaneTimes;
import dev.tidewater.testkit.LaterStages;
import dev.tidewater.testkit.Output;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/// The second pass, over one group of the later stages' lanes. Their input is the reference's own exchange records,
/// never the engine's, so an exchange that loses or repeats a record shows in the sinks.
final class LaterStagesCheck {
    private static final int RECORDS_PER_ROUND = 4096;

    private record Feed(Notes.In<ExchangeRecord> records) {
        /// The feed has given every record before this time.
        long timeMs() {
            ExchangeRecord next = records.peek();
            return next == null ? records.end().timeMs() : next.timeMs();
        }
    }

    private final Scope scope;
    private final Layout layout;
    private final int group;
    private final Map<LaneId, ExchangeControls> controls;
    private final Map<LaneId, LaneOutputs> lanes = new TreeMap<>();
    private final Map<Lane, Feed> feeds = new HashMap<>();
    private final LaneTimes times;
    private final LaterStages reference;
    /// The reference fires timers at the frontier too, but they are due only once it has moved on.
    private Queue<Output> undue = new ArrayDeque<>();

    /// @param controls those of each lane of the group
    LaterStagesCheck(Scope scope, int group, Map<LaneId, ExchangeControls> controls) {
        this.scope = scope;
        this.layout = scope.layout();
        this.group = group;
        this.controls = controls;
        times = new LaneTimes(layout.graph(), layout.spec().lanes());
        reference = new LaterStages(layout.graph(), output -> undue.add(output));
    }

    /// @param endsAreOrdered whether this machine fixed the ends of all the input lanes
    void run(boolean endsAreOrdered) {
        try {
            controls.keySet().forEach(lane -> lanes.put(lane, new LaneOutputs(scope, lane)));
            if (lanes.isEmpty()) {
                return;
            }
            for (Lane lane : times.sourceLanes()) {
                feeds.put(
                        lane,
                        new Feed(
                                scope.notes().exchanged(scope.spool(), new LaneId(lane.stage(), lane.index()), group)));
            }
            lanes.forEach((lane, outputs) -> takeControls(lane, outputs.tenures()));
            reference.follow(RecordedDecisions.of(scope, lanes.keySet()));
            scope.tables().get().ifPresent(tables -> reference.readTables(tables::at));
            scope.saved().get().ifPresent(saved -> lanes.keySet().forEach(lane -> saved.fill(lane, reference)));
            merge();
            lanes.forEach((lane, outputs) -> outputs.finish(times.frontierMs(lane.stage()), endsAreOrdered));
        } finally {
            feeds.values().forEach(feed -> feed.records().close());
            lanes.values().forEach(LaneOutputs::close);
        }
    }

    /// Always takes from the feed that is furthest behind, so that few records wait in the reference.
    private void merge() {
        Queue<Feed> open = new PriorityQueue<>(Comparator.comparingLong(Feed::timeMs));
        feeds.values().stream().filter(feed -> feed.records().peek() != null).forEach(open::add);
        for (long taken = 1; !open.isEmpty(); taken++) {
            Feed feed = open.remove();
            reference.accept(requireNonNull(feed.records().peek()));
            feed.records().advance();
            if (feed.records().peek() != null) {
                open.add(feed);
            }
            if (taken % RECORDS_PER_ROUND == 0) {
                advance();
            }
        }
        advance();
    }

    private void advance() {
        feeds.forEach((lane, feed) -> times.advance(lane, feed.timeMs()));
        reference.advance(times);
        long[] frontiersMs = layout.stages().stream()
                .mapToLong(stage -> stage.kind() == Stage.Kind.EXCHANGE ? times.frontierMs(stage.index()) : 0)
                .toArray();
        Queue<Output> made = undue;
        undue = new ArrayDeque<>();
        for (Output output : made) {
            int stage = output.lane().stage();
            if (output.timeMs() >= frontiersMs[stage]) {
                undue.add(output);
            } else {
                LaneId lane = new LaneId(
                        stage,
                        Homes.lane(
                                requireNonNull(output.key()),
                                layout.stage(stage).lanes()));
                requireNonNull(lanes.get(lane)).expect(output);
            }
        }
        lanes.values().forEach(LaneOutputs::keepUp);
    }

    private void takeControls(LaneId lane, TenureCheck tenures) {
        ExchangeControls read = requireNonNull(controls.get(lane));
        tenures.excuseSince(read.points());
        scope.firstVersions(lane).forEach(version -> upgrade(lane, version));
        for (ExchangeControls.Placed placed : read.found()) {
            if (placed.control() instanceof Control.Handoff handoff) {
                tenures.onHandoff(handoff, placed.untouchedMs());
            } else if (placed.control() instanceof Control.Upgrade(JobVersion version)) {
                upgrade(lane, version.notBefore(placed.untouchedMs()));
            }
        }
    }

    private void upgrade(LaneId lane, JobVersion version) {
        reference.upgrade(
                new Lane(lane.stage(), lane.index()),
                layout.stage(lane.stage()).lanes(),
                Homes::lane,
                version.number(),
                version.fromMs(),
                scope.graphOf(version),
                scope.erasures().keysOf(version, lane));
    }
}
