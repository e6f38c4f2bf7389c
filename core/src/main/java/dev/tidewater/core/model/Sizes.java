package dev.tidewater.core.model;

import dev.tidewater.core.base.BinSet;
import java.util.Optional;

/// How many lanes and bins a job has. See [JobSpec].
public record Sizes(int lanes, int bins, int exchangeLanes, int exchangeBins) {
    public static final int MAX_LANES = 4096;

    public static Sizes of(JobSpec spec) {
        return new Sizes(spec.lanes(), spec.bins(), spec.exchangeLanes(), spec.exchangeBins());
    }

    /// The same, with a job's present sizes in place of any 0.
    public Sizes orThoseOf(Sizes present) {
        int newLanes = lanes == 0 ? present.lanes : lanes;
        int newExchangeLanes = exchangeLanes == 0 ? present.exchangeLanes : exchangeLanes;
        return new Sizes(
                newLanes,
                bins == 0 ? Math.max(present.bins, newLanes) : bins,
                newExchangeLanes,
                exchangeBins == 0 ? Math.max(present.exchangeBins, newExchangeLanes) : exchangeBins);
    }

    /// Why a running job cannot go from its present sizes to these, if that is so.
    public Optional<String> whyNotAfter(Sizes present) {
        return whyNot("", present.lanes, lanes, bins)
                .or(() -> whyNot("exchange ", present.exchangeLanes, exchangeLanes, exchangeBins));
    }

    private static Optional<String> whyNot(String kind, int before, int lanes, int bins) {
        if (lanes < before || lanes % before != 0) {
            return Optional.of(
                    ("the job has %d %slanes, and keys keep their order only with a multiple of that, such as %d;"
                                    + " for another number, restore a final savepoint")
                            .formatted(before, kind, 2 * before));
        }
        if (lanes > MAX_LANES) {
            return Optional.of("a job can have at most %d %slanes".formatted(MAX_LANES, kind));
        }
        return bins < lanes || bins > BinSet.MAX_BINS
                ? Optional.of("%1$d %2$slanes need at least as many %2$sbins, and the limit is %3$d"
                        .formatted(lanes, kind, BinSet.MAX_BINS))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return "%d lanes and %d bins (%d and %d in later stages)".formatted(lanes, bins, exchangeLanes, exchangeBins);
    }
}
