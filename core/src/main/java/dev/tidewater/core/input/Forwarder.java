package dev.tidewater.core.input;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Headers;
import dev.tidewater.core.bin.Admission;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Buffers;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.RejectReason;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.internal.graph.Rules;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// Has a lane's housekeeping bin copy misplaced records to their keys' lanes.
public final class Forwarder {
    private final LaneId lane;
    private final Stage stage;
    private final Stage home;
    private final int channel;
    private final Signer signer;
    private final BinRunner runner;
    private final Strays strays;
    private final Supplier<Rewinds> rewinds;
    private final ByteWriter note = new ByteWriter();

    Forwarder(Layout layout, LaneId lane, Signer signer, BinRunner runner, Strays strays, Supplier<Rewinds> rewinds) {
        this.lane = lane;
        this.stage = layout.stage(lane.stage());
        this.home = layout.stage(layout.stageOf(stage.root()));
        this.channel = stage.channels().indexOf(new Channel.Forward(home.index()));
        this.signer = signer;
        this.runner = runner;
        this.strays = strays;
        this.rewinds = rewinds;
    }

    void trim() {
        Buffers.trim(note);
    }

    private LaneId homeOf(InputRecord record) {
        return new LaneId(home.index(), home.laneOf(record.keyHash()));
    }

    /// Copies a record to its home, unless the source declares that it cannot be anywhere else. Returns false if it has
    /// to be tried again.
    ///
    /// @param ownMs the time that the copy is to count at, or 0 for that of its arrival
    boolean forward(Bin bin, InputRecord record, long timeMs, long ownMs) {
        long stampMs = Math.max(timeMs, ownMs);
        if (strays.areRejectedAt(record.offset(), stampMs)) {
            String why = strays.reject(lane, record.offset(), homeOf(record), stampMs);
            runner.reject(bin, record, timeMs, RejectReason.MISPLACED, why);
            return true;
        }
        Admission admission = judge(bin, record, timeMs, ownMs);
        switch (admission) {
            case Admission.Rejected(RejectReason kind, String why) -> runner.reject(bin, record, timeMs, kind, why);
            case Admission.Plain.ACCEPTED ->
                runner.forward(bin, channel, timeMs, record.offset(), record, noteOf(record, timeMs, ownMs));
            case Admission.Plain.COLD -> {}
        }
        return admission != Admission.Plain.COLD;
    }

    /// Forwards a record again that the housekeeping bin has had, if it is misplaced. Whatever was rejected then stays
    /// so. Returns false if it has to be tried again.
    ///
    /// @param at where the bin stands
    public boolean forwardAgain(Bin bin, InputRecord record, long stampMs, Checkpoint at) {
        if (!isForAnotherLane(record, stampMs, stampMs)) {
            return true;
        }
        long ownMs = runner.rulesAt(stampMs) >= Rules.FOURTH ? stampMs : 0;
        Admission admission = judge(bin, record, stampMs, ownMs);
        if (admission == Admission.Plain.ACCEPTED) {
            runner.forward(bin, channel, at.timeMs(), at.offset(), record, noteOf(record, at.timeMs(), ownMs));
        }
        return admission != Admission.Plain.COLD;
    }

    /// Hands on the copy that the housekeeping bin makes of a record, if any, without that bin. Returns false if only
    /// the bin can tell.
    ///
    /// @param ownMs as for [#forward]
    public boolean forwardWithoutBin(InputRecord record, long timeMs, long ownMs, Consumer<Output> receiver) {
        if (!isForAnotherLane(record, timeMs, Math.max(timeMs, ownMs))) {
            return true;
        }
        if (checksKeyFirst(ownMs)) {
            return false;
        }
        if (!record.isTooLarge()) {
            runner.forward(receiver, channel, timeMs, record, noteOf(record, timeMs, ownMs));
        }
        return true;
    }

    /// Whether a record is misplaced, and is to count at its home unless its key or size forbids that.
    private boolean isForAnotherLane(InputRecord record, long timeMs, long stampMs) {
        return record.kind == InputRecord.Kind.MISPLACED
                && !strays.areRejectedAt(record.offset(), stampMs)
                && Math.max(Rules.FOURTH, runner.rulesAt(timeMs)) < record.foreignFromRules;
    }

    /// From the sixth rules on, no job code has a say in what is forwarded, and a key's home rejects it if need be.
    private boolean checksKeyFirst(long ownMs) {
        return stage.kind() == Stage.Kind.SOURCE && (ownMs == 0 || runner.rulesAt(ownMs) < Rules.SIXTH);
    }

    private Admission judge(Bin bin, InputRecord record, long timeMs, long ownMs) {
        Admission onKey = checksKeyFirst(ownMs) ? runner.checkKey(bin, record, timeMs) : Admission.Plain.ACCEPTED;
        if (onKey != Admission.Plain.ACCEPTED) {
            return onKey;
        }
        if (ownMs != 0 && record.isTooLarge()) {
            return new Admission.Rejected(RejectReason.TOO_LARGE, Intake.TOO_LARGE);
        }
        if (ownMs == 0 && record.key().length() + record.value().length() > Topic.MAX_FORWARD_BYTES) {
            return new Admission.Rejected(RejectReason.TOO_LARGE, "too large to forward to " + home.topic());
        }
        return Admission.Plain.ACCEPTED;
    }

    private ByteWriter noteOf(InputRecord record, long timeMs, long ownMs) {
        new Origin(lane, rewinds.get().originOffset(lane.index(), record.offset()), ownMs)
                .write(note, signer, homeOf(record), record.key(), record.value());
        if (runner.keepsEnvelopesAt(Math.max(timeMs, ownMs))) {
            Headers both = Headers.NONE
                    .with(Origin.HEADER, note.toArray())
                    .with(Envelope.HEADER, record.record().envelope().toBytes());
            note.truncate(0);
            Headers.CODEC.encode(both, note);
        }
        strays.onForwarded(Math.max(timeMs, ownMs));
        return note;
    }
}
