package dev.tidewater.core.plan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/// Finds a host for each bin that must move. One that fits on no disk stays.
final class Evacuation {
    /// The least that a host takes of a drained one, or hundreds would each read its lane for one bin.
    private static final double LEAST_RUN = 0.8 * Planner.TOLERANCE;

    private final Arrangement draft;
    private final Scales scales;
    private final Readers readers;

    Evacuation(Arrangement draft) {
        this.draft = draft;
        this.scales = draft.scales;
        this.readers = draft.readers;
    }

    /// Each of the targets gets an equal range.
    void toRanges(List<Integer> targets) {
        int[] named = evacuees().toArray();
        for (int i = 0; i < named.length; i++) {
            int to = targets.get((int) ((long) i * targets.size() / named.length));
            if (draft.fits(named[i], to)) {
                draft.move(named[i], to);
            }
        }
    }

    /// The heavy bins go first, each to its standby or else to the emptiest host. Standbys then take what they
    /// have room for, and the rest go in runs, until a host has its share.
    void toEmptiest() {
        if (draft.takers.length == 0) {
            return;
        }
        List<Integer> evacuees = evacuees()
                .boxed()
                .sorted(Comparator.comparingDouble(bin -> isHeavy(bin) ? -scales.weight(Scales.CPU, bin) : 0))
                .toList();
        evacuees.stream().filter(this::isHeavy).forEach(bin -> {
            if (!toStandby(bin)) {
                inRuns(List.of(bin));
            }
        });
        List<Integer> rest = new ArrayList<>();
        for (int bin : evacuees) {
            if (!isHeavy(bin) && !toStandby(bin)) {
                rest.add(bin);
            }
        }
        inRuns(rest);
    }

    /// Moves the bin to a host that has it already, if that leaves one so even that no later plan would mind.
    private boolean toStandby(int bin) {
        OptionalInt standby = draft.standbys(bin)
                .filter(host -> draft.fits(bin, host) && scales.peakWith(bin, host) <= 1 + Planner.TOLERANCE)
                .findFirst();
        standby.ifPresent(host -> draft.move(bin, host));
        return standby.isPresent();
    }

    private void inRuns(List<Integer> evacuees) {
        int to = -1;
        double fullAt = 1;
        for (int bin : evacuees) {
            int lane = readers.laneOf(bin);
            if (to < 0 || scales.blend(to) >= fullAt || !readers.reads(to, lane) || !draft.fits(bin, to)) {
                to = draft.ranked(
                                host -> draft.fits(bin, host)
                                        ? Arrangement.rank(scales.blend(host), readers.reads(host, lane))
                                        : Double.MAX_VALUE,
                                1)[0];
                fullAt = Math.max(1, scales.blend(to) + LEAST_RUN);
            }
            if (draft.fits(bin, to)) {
                draft.move(bin, to);
            }
        }
    }

    private IntStream evacuees() {
        return IntStream.range(0, draft.bins.size()).filter(draft::mustMove);
    }

    private boolean isHeavy(int bin) {
        return scales.weight(Scales.CPU, bin) > 2 * Planner.TOLERANCE;
    }
}
