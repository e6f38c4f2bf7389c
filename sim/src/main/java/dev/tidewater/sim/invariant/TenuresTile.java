package dev.tidewater.sim.invariant;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/// A bin's tenures tile its time with no gap and no overlap, and anyone can read them in the ledger: generations
/// rise, tenures end in order, cuts never go back, and each output lies in the tenure that its header names.
public final class TenuresTile implements Invariant {
    private final Map<Bin, List<Tenure>> unended = new HashMap<>();
    private final Map<Bin, Integer> newest = new HashMap<>();
    private final Map<Bin, Cut> cuts = new HashMap<>();
    /// The time of each bin's last scan. Until a release passes it, successors fill in the sinks that lagged.
    private final Map<Bin, Long> scannedMs = new HashMap<>();

    /// By generation, each bin's cuts that say how far the exchanges have acknowledged. They may come in any order.
    private final Map<Bin, NavigableMap<Integer, Cut>> wholeCuts = new HashMap<>();

    private record Released(Bin bin, int generation) {}

    /// The generations among those at each bin's last cut.
    private final Map<Bin, Set<Integer>> knownAtCut = new HashMap<>();
    /// The same at the start of each tenure whose release covered only the sinks.
    private final Map<Released, Set<Integer>> knownToOpenReleases = new HashMap<>();

    private final Layout layout;

    public TenuresTile(Layout layout) {
        this.layout = layout;
    }

    @Override
    public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
        for (int index : bins.toArray()) {
            Bin bin = new Bin(lane, index);
            switch (record) {
                case LedgerRecord.Assign assign -> begin(bin, assign.tenure());
                case LedgerRecord.Released released -> {
                    cut(bin, released.generation(), released.bins(), released.cuts(), released.sinksOnly(), true);
                    if (tenures(bin).removeFirst().generation() == newest.getOrDefault(bin, 0)) {
                        throw broken(bin + " was released to nobody");
                    }
                }
                case LedgerRecord.Scanned scanned -> {
                    cut(bin, scanned.generation(), scanned.bins(), scanned.cuts(), scanned.sinksOnly(), false);
                    scannedMs.put(bin, startMs(bin));
                }
                case LedgerRecord.Delivered delivered ->
                    noteWhole(bin, delivered.generation(), cutOf(bin, delivered.bins(), delivered.cuts()));
                case LedgerRecord.Fenced fenced ->
                    tenures(bin).removeIf(tenure -> tenure.writer().id() == fenced.writer());
                default -> {}
            }
        }
    }

    private void begin(Bin bin, Tenure tenure) {
        if (tenure.generation() <= newest.getOrDefault(bin, 0)) {
            throw broken(bin + " got " + tenure + " after generation " + newest.get(bin));
        }
        newest.put(bin, tenure.generation());
        tenures(bin).add(tenure);
    }

    private void cut(Bin bin, int generation, BinSet named, List<Cut> theirCuts, boolean sinksOnly, boolean isRelease) {
        if (tenures(bin).isEmpty() || tenures(bin).getFirst().generation() != generation) {
            throw broken("generation " + generation + " cut " + bin + ", whose tenures are " + tenures(bin));
        }
        Cut cut = cutOf(bin, named, theirCuts);
        Cut before = cuts.put(bin, cut);
        if (before != null) {
            demandOrder(
                    bin, before, cut, layout.stage(bin.lane().stage()).series().inSinks());
        }
        if (!sinksOnly) {
            noteWhole(bin, generation, cut);
        } else if (isRelease) {
            knownToOpenReleases.put(new Released(bin, generation), knownAtCut.getOrDefault(bin, Set.of()));
        }
        knownAtCut.put(
                bin, Set.copyOf(wholeCuts.getOrDefault(bin, new TreeMap<>()).keySet()));
    }

    private static Cut cutOf(Bin bin, BinSet named, List<Cut> theirCuts) {
        return theirCuts.get(named.intersect(BinSet.range(0, bin.index())).size());
    }

    private void noteWhole(Bin bin, int generation, Cut cut) {
        NavigableMap<Integer, Cut> known = wholeCuts.computeIfAbsent(bin, _ -> new TreeMap<>());
        known.headMap(generation, true)
                .forEach((earlier, before) -> demandWholeOrder(bin, earlier, before, generation, cut));
        known.tailMap(generation, false)
                .forEach((later, after) -> demandWholeOrder(bin, generation, cut, later, after));
        known.put(generation, cut);
    }

    /// A tenure that is released before it has been compared with the exchanges has only the counts that it began with.
    private void demandWholeOrder(Bin bin, int earlier, Cut before, int later, Cut after) {
        Set<Integer> known = knownToOpenReleases.get(new Released(bin, later));
        if (known == null || known.contains(earlier)) {
            demandOrder(bin, before, after, IntStream.range(0, after.ordinals().size()));
        }
    }

    private void demandOrder(Bin bin, Cut before, Cut after, IntStream series) {
        if (after.timeMs() < before.timeMs()
                || series.anyMatch(
                        each -> after.ordinals().get(each) < before.ordinals().get(each))) {
            throw broken(bin + " went back from " + before + " to " + after);
        }
    }

    @Override
    public void onOutput(Sent output) {
        boolean named = tenures(output.bin()).stream()
                .anyMatch(tenure -> tenure.generation() == output.position().generation()
                        && tenure.writer().id() == output.record().producer());
        if (!named) {
            throw broken(output + " is in none of the unended tenures " + tenures(output.bin()));
        }
        long startMs = startMs(output.bin());
        if (output.position().timeMs() < startMs && startMs > scannedMs.getOrDefault(output.bin(), 0L)) {
            throw broken(output + " is from before its tenure, which starts at " + startMs);
        }
    }

    private long startMs(Bin bin) {
        Cut cut = cuts.get(bin);
        return cut == null ? 0 : cut.timeMs();
    }

    private List<Tenure> tenures(Bin bin) {
        return unended.computeIfAbsent(bin, _ -> new ArrayList<>());
    }
}
