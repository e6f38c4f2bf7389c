package dev.tidewater.core.ledger;

import dev.tidewater.core.ledger.LaneLedger.Group;
import dev.tidewater.core.model.BinSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The status of each of a lane's bins. Bins that agree share one instance, so a rule is worked out once for them all.
final class Statuses {
    private final BinStatus[] bins;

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
        group.bins().stream().forEach(bin -> bins[bin] = group.status());
    }

    /// Every reader of a lane does this for every eviction in it, so it tests a run of bins with one status only once.
    @SuppressWarnings("ReferenceEquality") // Bins that agree share one instance.
    BinSet where(Predicate<BinStatus> test) {
        IntStream.Builder found = IntStream.builder();
        boolean passes = false;
        for (int bin = 0; bin < bins.length; bin++) {
            if (bin == 0 || bins[bin] != bins[bin - 1]) {
                passes = test.test(bins[bin]);
            }
            if (passes) {
                found.add(bin);
            }
        }
        return BinSet.of(found.build());
    }

    /// Applies `change` once to each distinct status among the bins, and returns those for which it gave a new one.
    BinSet update(BinSet which, Function<BinStatus, @Nullable BinStatus> change) {
        IdentityHashMap<BinStatus, Optional<BinStatus>> results = new IdentityHashMap<>();
        Map<BinStatus, BinStatus> shared = new HashMap<>();
        IntStream.Builder changed = IntStream.builder();
        for (int bin : which.toArray()) {
            Optional<BinStatus> next = results.computeIfAbsent(
                    bins[bin],
                    old -> Optional.ofNullable(change.apply(old)).map(s -> shared.computeIfAbsent(s, t -> t)));
            if (next.isPresent()) {
                bins[bin] = next.get();
                changed.add(bin);
            }
        }
        return BinSet.of(changed.build());
    }

    List<Group> groups() {
        Map<BinStatus, IntStream.Builder> groups = new LinkedHashMap<>();
        IdentityHashMap<BinStatus, IntStream.Builder> seen = new IdentityHashMap<>();
        for (int bin = 0; bin < bins.length; bin++) {
            seen.computeIfAbsent(bins[bin], status -> groups.computeIfAbsent(status, _ -> IntStream.builder()))
                    .add(bin);
        }
        return groups.entrySet().stream()
                .map(group -> new Group(BinSet.of(group.getValue().build()), group.getKey()))
                .toList();
    }
}
