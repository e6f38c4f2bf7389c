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

    /// A standby does nearly all of an owner's work already, so one with time to spare may go this far beyond its fair
    /// share. That is enough for an owner's three standbys to take all of its bins, as they would if it failed.
    private static final double MOST_STANDBY_LEVEL = 1.5;
    /// The share of its time that its own bins may then take. It needs as much again for those that it stands by for.
    private static final double MOST_STANDBY_BUSY = 0.4;

    /// A busier host that has bins of a wide lane may go this far, to spare others that lane. The controller leaves
    /// such a host alone.
    private static final double MOST_READER_LEVEL = 1.25;

    private static final double MOST_READER_BUSY = 0.6;

    /// What reading one more wide lane is worth, in fair shares.
    private static final double NEW_WIDE_LANE = 0.7;

    private interface Room {
        boolean exists(int bin, int host);
    }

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
            if (!toStandby(bin, this::staysEven)) {
                inRuns(List.of(bin));
            }
        });
        List<Integer> rest = new ArrayList<>();
        for (int bin : evacuees) {
            if (!isHeavy(bin) && !toStandby(bin, this::staysEven)) {
                rest.add(bin);
            }
        }
        List<Integer> copied = new ArrayList<>();
        for (int bin : rest) {
            if (!toStandby(bin, readers.areWide() ? this::hasRoom : this::staysAtEase)) {
                copied.add(bin);
            }
        }
        inRuns(copied);
    }

    /// Moves the bin to a host that has it already, if one has room.
    private boolean toStandby(int bin, Room room) {
        OptionalInt standby = draft.standbys(bin)
                .filter(host -> draft.fits(bin, host) && room.exists(bin, host))
                .findFirst();
        standby.ifPresent(host -> draft.move(bin, host));
        return standby.isPresent();
    }

    /// No later plan would mind.
    private boolean staysEven(int bin, int host) {
        return scales.peakWith(bin, host) <= 1 + Planner.TOLERANCE;
    }

    /// A copy would wait for a checkpoint and a replay, and its destination would read the lane and append to its sinks
    /// for good. See `journal/draining-a-tenth.md`.
    private boolean staysAtEase(int bin, int host) {
        return scales.peakWith(bin, host) <= MOST_STANDBY_LEVEL && draft.busyWith(bin, host) <= MOST_STANDBY_BUSY;
    }

    private void inRuns(List<Integer> evacuees) {
        int to = -1;
        double fullAt = 1;
        boolean hadRoom = false;
        for (int bin : evacuees) {
            int lane = readers.laneOf(bin);
            if (to < 0
                    || scales.blend(to) >= fullAt
                    || !readers.reads(to, lane)
                    || !draft.fits(bin, to)
                    || (hadRoom && readers.areWide() && !hasRoom(bin, to))) {
                to = draft.ranked(host -> draft.fits(bin, host) ? rank(bin, host) : Double.MAX_VALUE, 1)[0];
                fullAt = Math.max(1, scales.blend(to) + LEAST_RUN);
                hadRoom = hasRoom(bin, to);
            }
            if (draft.fits(bin, to)) {
                draft.move(bin, to);
            }
        }
    }

    /// Lower is better. Where lanes are wide, a lane's readers are filled before a host with its share joins them.
    private double rank(int bin, int host) {
        int lane = readers.laneOf(bin);
        if (!readers.areWide()) {
            return Arrangement.rank(scales.blend(host), readers.reads(host, lane));
        }
        boolean reads = readers.reads(host, lane) || readers.follows(host, lane);
        return scales.blend(host) + (!hasRoom(bin, host) ? 2 : reads ? 0 : NEW_WIDE_LANE);
    }

    private boolean hasRoom(int bin, int host) {
        return staysEven(bin, host)
                || staysAtEase(bin, host)
                || (scales.peakWith(bin, host) <= MOST_READER_LEVEL && draft.busyWith(bin, host) <= MOST_READER_BUSY);
    }

    private IntStream evacuees() {
        return IntStream.range(0, draft.bins.size()).filter(draft::mustMove);
    }

    private boolean isHeavy(int bin) {
        return scales.weight(Scales.CPU, bin) > 2 * Planner.TOLERANCE;
    }
}
