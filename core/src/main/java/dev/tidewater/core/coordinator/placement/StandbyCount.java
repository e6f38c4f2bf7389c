package dev.tidewater.core.coordinator.placement;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.membership.Member;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/// Counts the standbys of one owner's bins in a lane, each on another worker, up to as many as are wanted.
final class StandbyCount {
    /// At index `n`, the bins that have at least `n` standbys.
    private final BinSet[] covered;
    /// The bins that each worker owns or stands by for.
    private final Map<String, BinSet> held = new HashMap<>();

    StandbyCount(BinSet bins, String owner, int wanted) {
        covered = new BinSet[wanted + 1];
        Arrays.fill(covered, BinSet.EMPTY);
        covered[0] = bins;
        held.put(owner, bins);
    }

    BinSet lacking() {
        return covered[0].minus(covered[covered.length - 1]);
    }

    /// The bins for which the writer would be a standby that is still wanted.
    BinSet wantedOf(Member member) {
        return lacking().minus(held.getOrDefault(member.worker(), BinSet.EMPTY));
    }

    /// Counts those of the bins that are wanted of a standby, and returns them.
    BinSet add(BinSet bins, Member standby) {
        BinSet wanted = wantedOf(standby).intersect(bins);
        held.merge(standby.worker(), wanted, BinSet::union);
        for (int n = covered.length - 1; n > 0; n--) {
            covered[n] = covered[n].union(covered[n - 1].intersect(wanted));
        }
        return wanted;
    }
}
