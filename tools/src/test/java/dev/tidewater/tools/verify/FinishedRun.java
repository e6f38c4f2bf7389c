package dev.tidewater.tools.verify;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Flow;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.testkit.Decisions;
import dev.tidewater.testkit.Input;
import dev.tidewater.testkit.Lane;
import dev.tidewater.testkit.Output;
import dev.tidewater.testkit.Reference;
import dev.tidewater.testkit.Signal;
import dev.tidewater.tools.load.LaneTraffic;
import dev.tidewater.tools.load.Shape;
import dev.tidewater.tools.load.Traffic;
import dev.tidewater.tools.verify.MemoryLogs.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/// The logs that a faultless engine leaves after ten seconds of the fleet job, with bad and misplaced records. Under
/// the third rules each copy arrives in its original's millisecond. Under the fourth it comes up to 18 ms later, with
/// its original's time, and the lanes wait for frontiers. Each lane has two bins, and half-way through, bin 1 of the
/// first lane moves from generation 1 to generation 2.
final class FinishedRun {
    static final long START_MS = 1_000_000;
    static final long CUT_MS = START_MS + 5_001;
    static final LaneId MOVED = new LaneId(0, 0);

    final Layout layout;
    final MemoryLogs logs = new MemoryLogs();

    private final Signer signer;
    private final Stage source;
    private final Map<List<Object>, Long> ordinals = new HashMap<>();
    private final List<Long> cut;
    private final Reference reference;
    private final boolean datesCopies;
    private final boolean copiesUnreadableKeys;
    /// Each appends a copy, at the time that it is given.
    private final List<LongConsumer> copiesUnderWay = new ArrayList<>();

    private final Decisions decisions = new Decisions();
    private final int rejecting;

    /// @param rejecting unless it is 0, a few good events are rejected, by decisions in this generation's name
    FinishedRun(int format, int rejecting) {
        this.rejecting = rejecting;
        datesCopies = format >= Formats.FOURTH;
        copiesUnreadableKeys = format >= Formats.SIXTH;
        layout = new Layout(
                Flow.graphOf(new FleetJob(), Map.of("window", "1s", "grace", "1s")),
                new JobSpec(2, 4, 2, 4, "secret", Map.of(), format).withTrial(datesCopies ? JobSpec.TRIAL_EVENTS : 0));
        signer = new Signer(layout.spec());
        source = layout.stage(0);
        cut = new ArrayList<>(Collections.nCopies(source.channels().size(), 0L));
        reference = new Reference(layout.graph(), 2, Homes::lane, this::write);
        for (int lane = 0; datesCopies && lane < 2; lane++) {
            reference.source(new Lane(0, lane)).awaitStrays(JobSpec.TRIAL_EVENTS);
        }
        reference.follow(decisions);
        for (LaneId lane : layout.lanes()) {
            record(lane, new LedgerRecord.Term(1));
            record(
                    lane,
                    new LedgerRecord.Assign(
                            1, BinSet.range(0, 2), new Tenure(1, new Writer(1, "worker-0", 0), 0), null));
        }
        var traffic = new Traffic(1, 20, 8, 2, Set.of(Shape.BAD_RECORDS, Shape.WRONG_PARTITION));
        List<LaneTraffic> lanes = LaneTraffic.of(traffic, 2, List.of(0, 1));
        for (long ms = START_MS; ms < START_MS + 10_000; ms += 2) {
            long nowMs = ms;
            lanes.forEach(
                    lane -> lane.sendNext(nowMs * 1000, (partition, key, value) -> send(partition, key, value, nowMs)));
            if (ms % 20 == 0) {
                letLanesPass(ms);
            }
            if (ms == CUT_MS - 1) {
                control(0, new Control.Handoff(BinSet.of(1), 1, Tenure.AT_ONCE), ms);
            }
        }
        letLanesPass(START_MS + 10_000);
        for (long ms : List.of(START_MS + 20_000, START_MS + 30_000)) {
            control(0, new Control.Tick(), ms);
            control(1, new Control.Tick(), ms);
            letLanesPass(ms);
        }
        record(MOVED, new LedgerRecord.Assign(1, BinSet.of(1), new Tenure(2, new Writer(2, "worker-1", 0), 0), null));
        release(CUT_MS, CUT_MS);
    }

    /// Has the handoff's record come again, after a stamp that no frontier has passed.
    void repeatHandoff(long stampMs) {
        control(0, new Control.Tick(), stampMs);
        control(0, new Control.Handoff(BinSet.of(1), 1, Tenure.AT_ONCE), stampMs);
    }

    /// Ends generation 1 of the bin that moves.
    void release(long agreedMs, long cutMs) {
        record(
                MOVED,
                new LedgerRecord.Released(
                        1, BinSet.of(1), agreedMs, List.of(new Cut(cutMs, cut, Collections.nCopies(cut.size(), 0)))));
    }

    /// Has generation 1 of the bin that moves publish a checkpoint.
    void checkpoint(long timeMs) {
        Checkpoint checkpoint = new Checkpoint(new CheckpointId(1, 1), 0, timeMs, List.of(), List.of());
        LedgerRecord.Part part = new LedgerRecord.Part(BinSet.of(1), 1, CheckpointId.ORIGIN);
        record(MOVED, new LedgerRecord.Published(checkpoint, List.of(part)));
    }

    /// Ends it by a takeover instead.
    void fence(long cutMs) {
        fence(cutMs, cut, true);
    }

    void fenceWithAScanThatFindsNothing(long cutMs, boolean claimsToBeExact) {
        fence(cutMs, Collections.nCopies(cut.size(), 0L), claimsToBeExact);
    }

    private void fence(long cutMs, List<Long> ordinals, boolean exact) {
        int channels = cut.size();
        record(MOVED, new LedgerRecord.Evicted(1, 1, "silent"));
        record(
                MOVED,
                new LedgerRecord.Fenced(1, Collections.nCopies(source.sinks(0).size(), 0L)));
        record(
                MOVED,
                new LedgerRecord.Scanned(
                        2, BinSet.of(1), List.of(new Cut(cutMs, ordinals, Collections.nCopies(channels, 0))), exact));
    }

    /// Leaves only a summary in the ledger of the lane with the move.
    void trimLedger() {
        Partition ledger = layout.ledger(MOVED);
        long end = logs.entries(ledger).size();
        record(
                MOVED,
                new LedgerRecord.Summary(
                        end, new Ledgers(layout, logs).history(MOVED).ledger().snapshot()));
        logs.starts.put(ledger, end);
    }

    private void record(LaneId lane, LedgerRecord record) {
        LedgerCodec.append(logs.appender(layout.ledger(lane), 0), record);
    }

    private void control(int lane, Control control, long nowMs) {
        control.appendTo(logs.appender(source.partition(lane), nowMs), signer, new LaneId(0, lane));
        reference.accept(
                new Lane(0, lane),
                Input.tick(lastOffset(lane), nowMs),
                control instanceof Control.Frontier frontier ? new Signal.Frontier(frontier.timeMs()) : Signal.NONE);
    }

    private void letLanesPass(long nowMs) {
        if (datesCopies) {
            copiesUnderWay.forEach(copy -> copy.accept(nowMs));
            copiesUnderWay.clear();
            control(0, new Control.Frontier(nowMs + 1), nowMs);
            control(1, new Control.Frontier(nowMs + 1), nowMs);
        }
    }

    private void send(int lane, Slice key, Slice value, long nowMs) {
        byte[] keyBytes = MemoryLogs.bytes(key);
        byte[] valueBytes = MemoryLogs.bytes(value);
        logs.appender(source.partition(lane), nowMs).append(key, value);
        long offset = lastOffset(lane);
        if (rejecting != 0 && lane == 1 && offset < 10) {
            reject(offset, nowMs);
        }
        reference.accept(new Lane(0, lane), Input.event(offset, nowMs, keyBytes, valueBytes));
        boolean stays = key.length() <= 0 || (keyBytes[0] == (byte) 0xff && !copiesUnreadableKeys);
        int home = stays ? lane : Homes.lane(keyBytes, 2);
        if (home != lane && datesCopies) {
            Origin origin = new Origin(new LaneId(0, lane), offset, nowMs);
            copiesUnderWay.add(laterMs -> copy(origin, home, keyBytes, valueBytes, laterMs));
        } else if (home != lane) {
            copy(new Origin(new LaneId(0, lane), offset), home, keyBytes, valueBytes, nowMs);
        }
    }

    private void copy(Origin origin, int home, byte[] key, byte[] value, long nowMs) {
        ByteWriter header = new ByteWriter();
        origin.write(header, signer, new LaneId(0, home), Slice.of(key), Slice.of(value));
        logs.appender(source.partition(home), nowMs)
                .append(Slice.of(key), Slice.of(value), new Header(Origin.HEADER, new Slice().set(header)));
        Input.Origin from = new Input.Origin(new Lane(0, origin.lane().index()), origin.offset());
        reference.accept(
                new Lane(0, home),
                new Input(lastOffset(home), nowMs, key, value, false, from),
                datesCopies ? new Signal.Dated(origin.timeMs()) : Signal.NONE);
    }

    private void reject(long offset, long nowMs) {
        byte[] cause = ByteBuffer.allocate(17)
                .put((byte) 1)
                .putInt(0)
                .putInt(1)
                .putLong(offset)
                .array();
        Rejection rejection = new Rejection(0, InputId.of(nowMs, cause), offset, "an event", "key", 1, "slow", null);
        decisions.add(0, rejection.input(), rejection.reason());
        record(new LaneId(0, 1), new LedgerRecord.Rejected(rejecting, rejection));
    }

    private long lastOffset(int lane) {
        return logs.entries(source.partition(lane)).size() - 1L;
    }

    void write(Output output) {
        Stage stage = layout.stage(output.lane().stage());
        int lane = stage.index() == 0 ? output.lane().index() : Homes.lane(output.key(), 2);
        int bin = stage.binNumber(lane, Homes.bin(stage, lane, output.key()));
        Partition sink = new Partition(output.topic(), lane);
        long ordinal = ordinals.merge(List.of(sink, stage.index(), bin), 1L, Long::sum) - 1;
        boolean moves = stage.index() == 0 && bin == 1;
        if (moves && output.timeMs() < CUT_MS) {
            cut.set(stage.sinks(0).indexOf(sink), ordinal + 1);
        }
        int generation = moves && output.timeMs() >= CUT_MS ? 2 : 1;
        logs.entries(sink)
                .add(new Entry(
                        output.timeMs(),
                        output.key(),
                        output.value(),
                        header(new OutputPosition(stage.index(), bin, generation, ordinal, output.timeMs(), 0))));
    }

    static Map<String, byte[]> header(OutputPosition position) {
        ByteWriter out = new ByteWriter();
        OutputPosition.write(
                out,
                position.stage(),
                position.bin(),
                position.generation(),
                position.ordinal(),
                position.timeMs(),
                position.digest());
        OutputPosition.writeIncarnation(out, position.incarnation());
        return Map.of(OutputPosition.HEADER, out.toArray());
    }

    static OutputPosition position(Entry entry) {
        return OutputPosition.read(Slice.of(entry.headers().get(OutputPosition.HEADER)));
    }
}
