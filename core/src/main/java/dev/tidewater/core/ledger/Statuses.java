package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger.Group;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// The status of each of a lane's bins. Bins that agree share one instance, so a rule is worked out once for them all.
final class Statuses {
    private final BinStatus[] bins;
    /// Null after a change.
    private @Nullable List<Group> groups;

    Statuses(int count, BinStatus first) {
        bins = new BinStatus[count];
        Arrays.fill(bins, first);
    }

    int size() {
        return bins.length;
    }

    BinStatus get(int bin) {
        return bins[bin];
    }

    void set(Group group) {
        groups = null;
        group.bins().stream().forEach(bin -> bins[bin] = group.status());
    }

    BinSet where(Predicate<BinStatus> test) {
        return groups().stream()
                .filter(group -> test.test(group.status()))
                .map(Group::bins)
                .reduce(BinSet.EMPTY, BinSet::union);
    }

    /// Applies `change` once to each distinct status among the bins, and returns those for which it gave a new one.
    BinSet update(BinSet which, Function<BinStatus, @Nullable BinStatus> change) {
        IdentityHashMap<BinStatus, Optional<BinStatus>> results = new IdentityHashMap<>();
        Map<BinStatus, BinStatus> shared = new HashMap<>();
        BitSet changed = new BitSet();
        groups = null;
        for (int first = which.firstFrom(0), end; first >= 0; first = which.firstFrom(end)) {
            end = endOfRun(first, which.firstMissingFrom(first));
            Optional<BinStatus> next = results.computeIfAbsent(
                    bins[first],
                    old -> Optional.ofNullable(change.apply(old)).map(s -> shared.computeIfAbsent(s, t -> t)));
            if (next.isPresent()) {
                Arrays.fill(bins, first, end, next.get());
                changed.set(first, end);
            }
        }
        return BinSet.copyOf(changed);
    }

    List<Group> groups() {
        if (groups == null) {
            Map<BinStatus, BitSet> found = new LinkedHashMap<>();
            for (int first = 0, end; first < bins.length; first = end) {
                end = endOfRun(first, bins.length);
                found.computeIfAbsent(bins[first], _ -> new BitSet()).set(first, end);
            }
            groups = found.entrySet().stream()
                    .map(group -> new Group(BinSet.copyOf(group.getValue()), group.getKey()))
                    .toList();
        }
        return groups;
    }

    @SuppressWarnings("ReferenceEquality") // Bins that agree share one instance.
    private int endOfRun(int first, int limit) {
        int end = first + 1;
        while (end < limit && bins[end] == bins[first]) {
            end++;
        }
        return end;
    }
}
