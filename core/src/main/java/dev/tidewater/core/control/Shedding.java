package dev.tidewater.core.control;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.control.Fleet.OwnedBin;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.plan.Slot;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Works out, bin by bin, where one writer's excess can go.
final class Shedding {
    /// A writer sheds from a load of [#HOT] down to this, and takes bins up to [#ROOMY]. The gaps keep bins from
    /// being passed on.
    static final double GOAL = 0.6;

    static final double ROOMY = 0.7;
    static final double HOT = 0.8;
    /// A thread with more falls behind, since its standbys get a tenth of it.
    static final double FULL = 0.9;
    /// A hot writer keeps its bins unless that much load can go.
    private static final double LEAST_RELIEF = 0.05;

    /// Takers are filled up to [#HOT] in so many rounds.
    private static final int LEVELS = 16;

    private record Route(LaneId lane, Slot to, boolean isWarm) {}

    private record Ranked(OwnedBin bin, boolean hasMoved, int heaviness, double place) {}

    private final @Nullable Slowness verdict;
    /// For bins of which nothing is known.
    private final double leastWork;
    /// What the writer gains for each unit of a bin's work, in the sources and in the exchanges.
    private final double sourceScale;

    private final double exchangeScale;

    private final Map<Slot, Double> takers;
    private final Map<Slot, Double> given = new LinkedHashMap<>();
    private final Map<Route, BitSet> routes = new LinkedHashMap<>();
    private final List<Ranked> staying = new ArrayList<>();
    private final double before;
    private double left;

    /// @param background the most that its bins in exchanges can have of the load. Their work is known only by the
    ///     number of their records, which may be far cheaper than events.
    /// @param verdict null if the writer is only hot
    /// @param takers the loads of the writers that may be given bins
    /// @param hasMoved whether a bin has lately been moved for its load. It moves again only to end an overload.
    Shedding(
            List<OwnedBin> bins,
            double load,
            double background,
            @Nullable Slowness verdict,
            Map<Slot, Double> takers,
            Predicate<OwnedBin> hasMoved) {
        this.verdict = verdict;
        this.takers = takers;
        double reported = bins.stream().mapToDouble(OwnedBin::work).sum();
        leastWork = reported > 0 ? 0 : Math.max(load, Double.MIN_NORMAL) / Math.max(1, bins.size());
        double totalWork = bins.stream().mapToDouble(this::work).sum();
        double exchangeWork = bins.stream()
                .filter(OwnedBin::isInExchange)
                .mapToDouble(this::work)
                .sum();
        boolean hasSources = totalWork > exchangeWork;
        double exchangeLoad = hasSources ? Math.min(background, load * exchangeWork / totalWork) : load;
        exchangeScale = exchangeWork > 0 ? exchangeLoad / exchangeWork : 0;
        sourceScale = hasSources ? (load - exchangeLoad) / (totalWork - exchangeWork) : 0;
        before = bins.stream()
                .filter(bin -> !bin.isLeaving())
                .mapToDouble(this::relief)
                .sum();
        left = before;
        rank(bins, load / bins.size(), hasMoved);
        for (boolean haveMoved : new boolean[] {false, true}) {
            handOver(haveMoved, true);
            handOver(haveMoved, false);
        }
    }

    /// Heavy bins go first, so that few move. The figures are some seconds old, so bins of about the same weight go
    /// from all lanes alike, in runs.
    private void rank(List<OwnedBin> bins, double meanLoad, Predicate<OwnedBin> hasMoved) {
        Map<LaneId, Integer> sizes = new HashMap<>();
        bins.forEach(bin -> sizes.merge(bin.lane(), 1, Integer::sum));
        Map<LaneId, Integer> seen = new HashMap<>();
        for (OwnedBin bin : bins) {
            double place = seen.merge(bin.lane(), 1, Integer::sum) / (double) sizes.getOrDefault(bin.lane(), 1);
            int heaviness = Math.clamp(Math.round(Math.log(relief(bin) / meanLoad) / Math.log(3)), -20, 20);
            if (!bin.isLeaving() && !(bin.isPinned() && verdict == null) && (relief(bin) > 0 || keepsNothing())) {
                staying.add(new Ranked(bin, verdict == null && hasMoved.test(bin), -heaviness, place));
            }
        }
        staying.sort(Comparator.comparing(Ranked::hasMoved)
                .thenComparingInt(Ranked::heaviness)
                .thenComparingDouble(Ranked::place));
    }

    private double work(OwnedBin bin) {
        return bin.work() + leastWork;
    }

    private double relief(OwnedBin bin) {
        return work(bin) * (bin.isInExchange() ? exchangeScale : sourceScale);
    }

    /// What it takes of a writer that is not slow.
    private double burden(OwnedBin bin) {
        return verdict == null ? relief(bin) : Math.min(work(bin), relief(bin));
    }

    private boolean keepsNothing() {
        return verdict == Slowness.ERRATIC || verdict == Slowness.CRIPPLED;
    }

    private boolean mayGo(Ranked ranked) {
        return keepsNothing() || left > (ranked.hasMoved() ? FULL : GOAL);
    }

    /// The most that a taker may end up with, while so much is left with the writer.
    static double ceiling(@Nullable Slowness verdict, double left) {
        if (verdict == Slowness.CRIPPLED) {
            return Double.MAX_VALUE;
        }
        if (verdict != null) {
            return left > FULL ? FULL : HOT;
        }
        return Math.min(left > FULL ? HOT : ROOMY, left - LEAST_RELIEF);
    }

    /// The takers fill up alike. Early reports understate a surge, and one that was filled first would be the next to
    /// be hot.
    private void handOver(boolean haveMoved, boolean toWarm) {
        for (int level = 1; verdict == null && level < LEVELS; level++) {
            handOver(haveMoved, toWarm, HOT * level / LEVELS);
        }
        handOver(haveMoved, toWarm, Double.MAX_VALUE);
    }

    private void handOver(boolean haveMoved, boolean toWarm, double level) {
        staying.removeIf(ranked -> {
            if (ranked.hasMoved() != haveMoved || !mayGo(ranked)) {
                return false;
            }
            OwnedBin bin = ranked.bin();
            Slot to = (toWarm ? bin.warm() : bin.cold())
                    .stream()
                            .filter(takers::containsKey)
                            .min(Comparator.comparingDouble(this::loadOf))
                            .orElse(null);
            if (to == null || loadOf(to) >= level || loadOf(to) + burden(bin) > ceiling(verdict, left)) {
                return false;
            }
            given.put(to, loadOf(to) + burden(bin));
            left -= relief(bin);
            routes.computeIfAbsent(new Route(bin.lane(), to, toWarm), _ -> new BitSet())
                    .set(bin.bin());
            return true;
        });
    }

    private double loadOf(Slot taker) {
        return given.getOrDefault(taker, takers.getOrDefault(taker, 0.0));
    }

    /// What is to go to standbys.
    List<Remedy.Handful> handfuls() {
        if (verdict == null && before - left < LEAST_RELIEF) {
            return List.of();
        }
        return routes.entrySet().stream()
                .map(route -> new Remedy.Handful(
                        route.getKey().lane(),
                        BinSet.copyOf(route.getValue()),
                        route.getKey().to(),
                        route.getKey().isWarm()))
                .toList();
    }

    /// The loads that this gives them.
    Map<Slot, Double> given() {
        return given;
    }

    /// Whether too much is left for which no standby has room.
    boolean isStuck() {
        return !staying.isEmpty() && (keepsNothing() || left > HOT);
    }

    /// Adds bins that could be copied to `chosen`, and returns their load.
    ///
    /// @param room of all takers together
    /// @param largestRoom of any one. A bin that needs more would only make its next owner hot.
    double chooseCopies(double room, double largestRoom, Map<LaneId, BinSet> chosen) {
        Map<LaneId, BitSet> bins = new TreeMap<>();
        double used = 0;
        for (Ranked ranked : staying) {
            OwnedBin bin = ranked.bin();
            if (verdict == Slowness.CRIPPLED || (mayGo(ranked) && burden(bin) <= Math.min(largestRoom, room - used))) {
                used += burden(bin);
                left -= relief(bin);
                bins.computeIfAbsent(bin.lane(), _ -> new BitSet()).set(bin.bin());
            }
        }
        if (verdict == null && used < LEAST_RELIEF) {
            return 0;
        }
        bins.forEach((lane, some) -> chosen.put(lane, BinSet.copyOf(some)));
        return used;
    }
}
