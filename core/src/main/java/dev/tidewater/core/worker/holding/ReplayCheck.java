package dev.tidewater.core.worker.holding;

import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.model.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// Compares what a bin's copy computes with what earlier tenures have sent, before the next one sends anything.
///
/// A digest covers all of a series' records so far, so one comparison for each series is enough.
public final class ReplayCheck {
    /// The digest of a witness that says only by when its count was reached.
    private static final int NO_DIGEST = 0;

    private static final Comparator<Cut.Witness> BY_SERIES = Comparator.comparingInt(Cut.Witness::channel);

    public enum Verdict {
        PENDING,
        SAME,
        DIFFERENT
    }

    private final List<Cut.Witness> all;
    /// In the order of their series.
    private final List<Cut.Witness> open = new ArrayList<>();
    private boolean differs;

    public ReplayCheck(List<Cut.Witness> places) {
        all = places;
        restart();
    }

    /// Where a copy can be compared with a cut. Forwards are copies, which no job code computes.
    ///
    /// @param mayLackInput whether the cut may count the output of lost input that the copy has not had. New output
    ///     would then pass for repeats, so counts are compared even where there is no digest.
    public static List<Cut.Witness> placesOf(Cut cut, List<Channel> channels, boolean mayLackInput) {
        List<Cut.Witness> all = new ArrayList<>();
        for (int series = 0; series < cut.digests().size(); series++) {
            int digest = cut.digests().get(series);
            if (digest != 0 && !(series < channels.size() && channels.get(series) instanceof Channel.Forward)) {
                all.add(new Cut.Witness(series, cut.ordinals().get(series), digest, cut.timeMs()));
            } else if (mayLackInput && cut.ordinals().get(series) > 0) {
                all.add(new Cut.Witness(series, cut.ordinals().get(series), NO_DIGEST, cut.timeMs()));
            }
        }
        all.addAll(cut.witnesses());
        return all;
    }

    /// For a new copy of the bin.
    void restart() {
        open.clear();
        open.addAll(all);
        open.sort(BY_SERIES);
    }

    /// Takes in an output of the copy.
    void see(Output output) {
        int series = output.series();
        for (int i = endOf(series) - 1; i >= 0 && open.get(i).channel() == series; i--) {
            Cut.Witness witness = open.get(i);
            if (output.ordinal == witness.count() - 1) {
                differs |= witness.digest() == NO_DIGEST && output.timeMs > witness.timeMs();
                compare(i, output.digest);
            } else if (output.ordinal == witness.count()) {
                compare(i, output.digestBefore);
            }
        }
    }

    /// Where the open places of later series begin. A bin with strands has thousands.
    private int endOf(int series) {
        int low = 0;
        for (int high = open.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (open.get(middle).channel() <= series) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void compare(int index, int digest) {
        int sent = open.remove(index).digest();
        differs |= sent != NO_DIGEST && sent != digest;
    }

    boolean isDecided() {
        return differs || open.isEmpty();
    }

    /// Before the copy has reached this time, only its output can end the check.
    public long dueMs() {
        return open.stream().mapToLong(Cut.Witness::timeMs).min().orElse(0);
    }

    /// Whether the copy has passed a place of comparison unseen.
    boolean hasMissed(Bin bin) {
        for (Cut.Witness witness : open) {
            if (bin.produced(witness.channel()) > witness.count() - (witness.digest() == NO_DIGEST ? 1 : 0)) {
                return true;
            }
        }
        return false;
    }

    /// A copy that [#hasMissed] a place must come from a checkpoint after it, which then stands for what was sent.
    public Verdict judge(Holding holding) {
        Holding.Copy copy = holding.copy();
        for (int i = open.size() - 1; copy != null && i >= 0; i--) {
            Cut.Witness witness = open.get(i);
            long produced = copy.bin.produced(witness.channel());
            if (produced == witness.count()) {
                compare(i, copy.bin.digest(witness.channel()));
            } else if (produced > witness.count()) {
                open.remove(i);
            } else {
                differs |= holding.frontierMs() > witness.timeMs();
            }
        }
        if (differs) {
            return Verdict.DIFFERENT;
        }
        return open.isEmpty() ? Verdict.SAME : Verdict.PENDING;
    }
}
