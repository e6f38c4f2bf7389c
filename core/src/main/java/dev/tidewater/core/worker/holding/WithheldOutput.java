package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.worker.output.HeldOutput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What a started tenure has produced for exchanges, until it has been compared with them. That waits
/// here, unless the tenure sends early, and is then kept only for its digests.
final class WithheldOutput {
    private final Ownership tenure;
    private final List<Channel> channels;
    private final HeldOutput kept;
    private final Cut start;

    /// Null until it is known what the earlier tenures have sent.
    private @Nullable ReplayCheck check;

    WithheldOutput(Ownership tenure, List<Channel> channels, HeldOutput.Budget budget) {
        this.tenure = tenure;
        this.start = tenure.start();
        this.channels = channels;
        this.kept = new HeldOutput(budget);
    }

    /// Takes in any output of the copy, and returns whether the comparison is over.
    boolean see(Output output) {
        if (check == null) {
            return false;
        }
        check.see(output);
        return check.isDecided();
    }

    /// Offers it an output that belongs to the tenure, and returns whether that has to wait.
    boolean take(Output output) {
        boolean isKept = channels.get(output.channel) instanceof Channel.Exchange
                && output.ordinal >= start.ordinals().get(output.channel);
        if (isKept) {
            kept.add(output);
        }
        return isKept && tenure.withholds();
    }

    /// Has the copy's output compared from now on, and what it has produced already. Returns false if some that would
    /// tell has been dropped.
    ///
    /// @param current the checkpoint that stands for all earlier output, in a copy that was loaded from it
    boolean submitTo(ReplayCheck next, Holding holding, CheckpointId current) {
        check = next;
        Holding.Copy copy = holding.copy();
        if (copy == null) {
            return true;
        }
        if (next.hasMissed(copy.bin)) {
            kept.show(start, next::see);
            holding.held.show(start, next::see); // It has what follows the tenure's end.
        }
        return !next.hasMissed(copy.bin)
                || (copy.base.equals(current) && kept.isCompleteFrom(holding.checkpointOffset()));
    }

    /// Hands what it keeps back to the holding. Returns false if that would leave a gap, and hands over nothing then.
    boolean drainTo(Holding holding) {
        Holding.Copy copy = holding.copy();
        boolean isWhole = copy == null || kept.covers(copy.bin, tenure.start(), holding.checkpointOffset());
        if (isWhole) {
            kept.drain(tenure.start(), holding);
        }
        kept.reset();
        return isWhole;
    }

    void dropOlderHalf() {
        kept.dropOlderHalf();
    }

    /// For a new copy of the bin, or at the tenure's end.
    void reset() {
        kept.reset();
        if (check != null) {
            check.restart();
        }
    }
}
