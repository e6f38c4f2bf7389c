package dev.tidewater.tools.verify;

import dev.tidewater.api.Partitioning;
import dev.tidewater.core.bridge.Copies;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.input.FormerRecords;
import dev.tidewater.core.ledger.Announcements;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Splice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.FerryFence;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.LaneStamps;
import dev.tidewater.testkit.Output;
import dev.tidewater.testkit.Signal;
import dev.tidewater.testkit.SourceLane;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// The first pass, over one lane of a source: runs the reference, compares the lane's sinks as it goes, and
/// spools what concerns other lanes.
final class InputLaneCheck {
    private final Scope scope;
    private final Graph graph;
    private final LaneId lane;
    private final Partition partition;
    private final Marks marks;
    private final Splice splice;
    private final Rollbacks rollbacks;
    private final PointTimes points;
    private final Announcements announcements;
    private final FormerRecords formerRecords;
    private final LaneOutputs outputs;
    private final Notes.Out notes;
    private final SourceLane reference;
    private final boolean isBridged;
    private final long sourceTimeFrom;
    private final boolean mayHaveStrays;
    private final BridgedTimes bridged;
    private final FerryFence fence = new FerryFence();

    private long timeMs;

    /// The offset of the record that takes the lane to a final savepoint's time. The job owes no copy from there on.
    private long stopOffset = Long.MAX_VALUE;

    private long inputs;
    private boolean isBeforeSplice;
    private boolean holdsCopies;
    private boolean hasLateCopy;
    private @Nullable Output lastReject;

    private InputLaneCheck(Scope scope, LaneId lane, LaneOutputs outputs, Notes.Out notes) {
        this.scope = scope;
        this.graph = scope.layout().graph();
        this.lane = lane;
        this.outputs = outputs;

        this.notes = notes;
        Stage stage = scope.layout().stage(lane.stage());
        partition = stage.partition(lane.index());
        marks = new Marks(scope.layout(), lane);
        rollbacks = scope.rollbacksOf(lane);
        this.points = new PointTimes(rollbacks);
        outputs.tenures().excuseSince(points);
        announcements = new Announcements(rollbacks.rewinds());
        isBridged = scope.layout().hasSourceTime(stage);
        sourceTimeFrom = scope.layout().sourceTimeFrom(lane);
        bridged = new BridgedTimes(stage);
        bridged.onVersion(graph);
        mayHaveStrays = scope.layout().mayHaveStrays(stage);
        reference = new SourceLane(
                graph,
                new Lane(lane.stage(), lane.index()),
                stage.lanes(),
                Homes::lane,
                this::onOutput,
                notes::exchange);
        if (mayHaveStrays) {
            reference.awaitStrays(scope.layout().spec().trialEvents());
        }
        splice = new Splice(scope.layout(), lane);
        scope.firstVersions(lane).forEach(this::upgrade);
        Resizing resizing = scope.layout().resizingOf(stage);
        if (resizing != null) {
            isBeforeSplice = true;
            reference.goOnIn(
                    lane.index() % resizing.formerLanes(),
                    resizing.formerLanes() == 1 ? Partitioning.JAVA : imposed(stage, resizing.formerLanes()));
        } else if (stage.annex() != null) {
            reference.goOnIn(lane.index(), Partitioning.ANY);
        }
        reference.follow(RecordedDecisions.of(scope, List.of(lane)));
        scope.tables().get().ifPresent(tables -> reference.readTables(tables::at));
        Optional.ofNullable(scope.starts().get(lane)).ifPresent(reference::startFrom);
        scope.saved().get().ifPresent(saved -> saved.fill(lane, reference));
        formerRecords = new FormerRecords(scope.layout(), lane);
    }

    private static @Nullable Partitioning imposed(Stage source, int lanes) {
        return lanes > source.partitions() ? Partitioning.ANY : null;
    }

    /// Returns the second pass that the lane needs, if forwards can reach it.
    static Optional<ForwardCheck> run(Scope scope, LaneId lane) {
        if (scope.layout().stage(lane.stage()).kind() == Stage.Kind.BRIDGE) {
            checkBridge(scope, lane);
            return Optional.empty();
        }
        try (LaneOutputs outputs = new LaneOutputs(scope, lane);
                Notes.Out notes = scope.notes().write(scope.spool(), lane)) {
            InputLaneCheck check = new InputLaneCheck(scope, lane, outputs, notes);
            long end = check.read();
            notes.end(new Notes.End(Math.min(end, check.stopOffset), check.timeMs));
            scope.verdict().inputs(check.inputs);
            outputs.finish(check.timeMs, true);
            return Optional.of(new ForwardCheck(scope, lane, end, check.holdsCopies, check.bridged));
        }
    }

    /// A bridge's bin sends nothing, and its copies are left to the second pass. Before a migration it sent rejects
    /// itself.
    private static void checkBridge(Scope scope, LaneId lane) {
        try (LaneOutputs outputs = new LaneOutputs(scope, lane);
                Notes.Out notes = scope.notes().write(scope.spool(), lane)) {
            notes.end(new Notes.End(0, 0));
            if (scope.layout().spec().format() == Formats.FIRST) {
                BridgeRejects.expectAll(scope, lane, outputs);
            }
            outputs.finish(0, true);
        }
    }

    /// Returns the offset that it got to, which is past the lane's end if that was fixed in the middle of a batch.
    private long read() {
        long next = scope.start(lane);
        Patience patience = new Patience(scope.patience());
        try (Logs.Cursor cursor = scope.logs().open(partition, next);
                SearchAhead forWords = new SearchAhead(scope, partition, marks);
                SearchAhead forStamps = new SearchAhead(scope, partition, marks);
                SearchAhead forPeaks = new SearchAhead(scope, partition, marks);
                SearchAhead forCeilings = new SearchAhead(scope, partition, marks)) {
            LaneStamps stamps = new LaneStamps(forWords, forStamps, forPeaks);
            while (next < scope.end(partition)) {
                var records = cursor.poll(Patience.POLL);
                long end = Math.max(next, scope.end(partition));
                if (scope.starts().containsKey(lane)) {
                    reference.lookAhead(records.stream()
                            .map(each -> Input.event(each.offset(), each.timestamp(), each.key(), each.value()))
                            .toList());
                }
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    if (record.offset() < end) {
                        onRecord(record, stamps, forCeilings);
                    }
                }
                next = Math.min(end, cursor.position());
                outputs.keepUp();
                if (scope.ends().isDone()) {
                    patience.demand(next, partition);
                }
            }
        }
        return next;
    }

    /// The job has not got past a record that nothing settles. Its stamp then says which output is missing.
    private long stampMs(ConsumerRecord<byte[], byte[]> record, LaneStamps stamps, SearchAhead forCeilings) {
        if (isBridged) {
            return record.timestamp();
        }
        LaneStamps.Entry entry = marks.stampOf(record);
        long stampMs = stamps.timestampMs(entry, reference).orElse(record.timestamp());
        Rollback.Ceiling ceiling = rollbacks.rewinds().ceilingBelow(stampMs, record.offset());
        if (ceiling == null) {
            return stampMs;
        }
        // An operator who sets the time back overrules the stamps as the leader would.
        var ruling = new LaneStamps.Ruling(ceiling.timeMs(), ceiling.beforeOffset());
        return LaneStamps.overruled(entry, ruling, forCeilings).orElse(ceiling.timeMs());
    }

    private void onRecord(ConsumerRecord<byte[], byte[]> record, LaneStamps stamps, SearchAhead forCeilings) {
        for (JobVersion lost; (lost = announcements.pollBefore(record.offset())) != null; ) {
            upgrade(lost);
        }
        if (isBeforeSplice && !splice.isBefore(record.offset())) {
            isBeforeSplice = false;
            Stage stage = scope.layout().stage(lane.stage());
            reference.goOnIn(lane.index(), imposed(stage, stage.lanes()));
        }
        Control control = marks.control(record);
        Origin origin = marks.origin(record);
        if (rollbacks.passOver(record, control, origin)
                || formerRecords.contains(new StockRecord(record))
                || !fence.admits(control, origin)) {
            return;
        }
        long stampMs = record.offset() >= sourceTimeFrom
                ? SourceTime.of(control, origin, record.timestamp())
                : stampMs(record, stamps, forCeilings);
        timeMs = reference.waits() ? timeMs : Math.max(timeMs, stampMs);
        points.onRecord(record.offset(), timeMs);
        if (control instanceof Control.Handoff handoff) {
            outputs.tenures().onHandoff(handoff, timeMs + 1, Math.max(timeMs, reference.mostTimeMs()) + 1);
        }
        byte[] key = record.key();
        boolean keyed = key != null && key.length > 0;
        holdsCopies |= origin != null;
        inputs += control == null && origin == null ? 1 : 0;

        lastReject = null;
        bridged.onRecord(record.timestamp());
        reference.accept(
                new Input(
                        Splice.inPartition(record.offset()),
                        stampMs,
                        key,
                        record.value(),
                        control != null,
                        origin == null
                                ? null
                                : new Input.Origin(
                                        new Lane(
                                                origin.lane().stage(),
                                                origin.lane().index()),
                                        origin.offset(),
                                        Homes.bin(scope.layout().stage(lane.stage()), lane.index(), key)),
                        origin == null ? new StockRecord(record).envelope() : new StockRecord(record).copiedEnvelope()),
                signalOf(record, control, origin));
        timeMs = reference.timeMs();
        if (timeMs >= scope.stoppedMs().get()) {
            stopOffset = Math.min(stopOffset, record.offset());
        }
        if (origin != null && reference.lateMs() > 0 && !hasLateCopy) {
            hasLateCopy = true;
            scope.verdict()
                    .add(ForwardCheck.mistimed(
                            scope.layout()
                                    .stage(lane.stage())
                                    .partition(origin.lane().index()),
                            origin.offset(),
                            origin.timeMs(),
                            timeMs,
                            record));
        }
        if (origin != null && origin.timing() != null && !hasLateCopy) {
            checkBridged(origin, record);
        }
        if (control instanceof Control.Upgrade(JobVersion version)) {
            upgrade(version);
        }
        boolean rejectedHere = lastReject != null && Arrays.equals(lastReject.key(), key);
        if (keyed && !rejectedHere && record.offset() < stopOffset && homeOf(record) != lane.index()) {
            expectForward(record);
        }
    }

    private void upgrade(JobVersion version) {
        bridged.onVersion(scope.graphOf(version));
        reference.upgrade(
                version.number(),
                version.fromMs(),
                scope.graphOf(version),
                scope.erasures().keysOf(version, lane));
        scope.newestVersion().accumulateAndGet(version.number(), Math::max);
    }

    private void checkBridged(Origin origin, ConsumerRecord<byte[], byte[]> copy) {
        Partition from = scope.layout()
                .stage(origin.lane().stage())
                .partition(origin.lane().index());
        boolean isExcused = !origin.isRejectedIfLate()
                && Copies.isExcused(scope.layout().spec(), from, Origin.plainOffset(origin.offset()), origin.timeMs());
        if (!isExcused && !bridged.allows(origin, timeMs, copy.timestamp())) {
            hasLateCopy = true;
            scope.verdict().add(ForwardCheck.mistimed(from, origin.offset(), origin.timeMs(), timeMs, copy));
        }
    }

    private Signal signalOf(ConsumerRecord<byte[], byte[]> record, @Nullable Control control, @Nullable Origin origin) {
        int lanes = scope.layout().stage(lane.stage()).lanes();
        Leftovers.Kind kind = Leftovers.kindOf(new StockRecord(record), partition, lanes);
        if (origin == null && kind.mayBeForward()) {
            return new Signal.ForeignCopy(Leftovers.rejectedFromRules(kind, partition));
        }
        if (origin != null && origin.timing() != null) {
            return origin.hasOwnTime()
                    ? new Signal.Bridged(origin.timeMs(), origin.isRejectedIfLate())
                    : origin.timing() == Origin.Timing.AFTER_ARRIVAL
                            ? Signal.Bridged.AFTER_ARRIVAL
                            : Signal.Bridged.ON_ARRIVAL;
        }
        return mayHaveStrays ? Marks.signalOf(control, origin) : Signal.NONE;
    }

    private int homeOf(ConsumerRecord<byte[], byte[]> record) {
        return Homes.lane(record.key(), scope.layout().spec().lanes());
    }

    private void expectForward(ConsumerRecord<byte[], byte[]> record) {
        int mostBytes = reference.waits() ? Graph.MAX_RECORD_BYTES : Topic.MAX_FORWARD_BYTES;
        if (record.key().length + (record.value() == null ? 0 : record.value().length) > mostBytes) {
            expectReject(record);
        } else {
            notes.stray(
                    homeOf(record),
                    new Notes.Stray(
                            record.offset(),
                            ForwardCheck.digest(record),
                            new StockRecord(record).envelope().hashCode(),
                            mayHaveStrays ? reference.stampMs() : 0));
        }
    }

    private void expectReject(ConsumerRecord<byte[], byte[]> record) {

        byte[] key = Output.cut(record.key(), null);
        outputs.expect(graph.rejectsTopic(), timeMs, key, Output.cut(record.value(), key));
    }

    private void onOutput(Output output) {
        if (output.reason() != null) {
            lastReject = output;
        }
        outputs.expect(output);
    }
}
