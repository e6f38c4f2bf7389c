package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Assign;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.Transfer.Fate;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// A [Transfer] for each bin of a lane that a step has moved. It outlasts the takeovers that follow, so any leader can
/// tell how a step ended.
public final class Transfers {
    /// Bins with the same transfer.
    public record Group(BinSet bins, Transfer transfer) {}

    private final @Nullable Transfer[] byBin;

    Transfers(int bins) {
        byBin = new Transfer[bins];
    }

    @Nullable
    Transfer get(int bin) {
        return byBin[bin];
    }

    /// Takes in a record that `ledger` has just applied to these bins.
    void apply(LedgerRecord record, BinSet bins, LaneLedger ledger) {
        if (record instanceof Assign assign && assign.cause() != null) {
            set(bins, new Transfer(assign.cause(), assign.tenure().generation(), Fate.AWAITED, 0, 0));
        }
        Map<Transfer, Transfer> shared = new HashMap<>();
        int[] numbers = bins.toArray();
        for (int first = 0, end; first < numbers.length; first = end) {
            for (end = first + 1; end < numbers.length && fareAlike(numbers[first], numbers[end], ledger); ) {
                end++;
            }
            Transfer before = byBin[numbers[first]];
            if (before != null && before.fate() == Fate.AWAITED) {
                Transfer next = shared.computeIfAbsent(after(record, before, numbers[first], ledger), same -> same);
                Arrays.stream(numbers, first, end).forEach(bin -> byBin[bin] = next);
            }
        }
    }

    /// Whether two bins agree in all that [#after] goes by.
    @SuppressWarnings("ReferenceEquality") // Bins that agree share one instance.
    private boolean fareAlike(int bin, int other, LaneLedger ledger) {
        return byBin[bin] == byBin[other]
                && ledger.status(bin) == ledger.status(other)
                && ledger.hasCut(bin) == ledger.hasCut(other)
                && ledger.cutMs(bin) == ledger.cutMs(other);
    }

    private static Transfer after(LedgerRecord record, Transfer awaited, int bin, LaneLedger ledger) {
        int generation = awaited.generation();
        if (ledger.status(bin).tenures().stream().noneMatch(tenure -> tenure.generation() == generation)) {
            return new Transfer(awaited.cause(), generation, Fate.LOST, 0, 0);
        }
        if (!ledger.hasBegun(bin, generation)) {
            return awaited;
        }
        long cutMs = ledger.cutMs(bin);
        return record instanceof Released released
                ? new Transfer(awaited.cause(), generation, Fate.RELEASED, released.agreedMs(), cutMs)
                : new Transfer(awaited.cause(), generation, Fate.TAKEN_OVER, 0, cutMs);
    }

    List<Group> groups() {
        Map<Transfer, IntStream.Builder> groups = new LinkedHashMap<>();
        for (int bin = 0; bin < byBin.length; bin++) {
            Transfer transfer = byBin[bin];
            if (transfer != null) {
                groups.computeIfAbsent(transfer, _ -> IntStream.builder()).add(bin);
            }
        }
        return groups.entrySet().stream()
                .map(group -> new Group(BinSet.of(group.getValue().build()), group.getKey()))
                .toList();
    }

    void load(List<Group> groups) {
        Arrays.fill(byBin, null);
        groups.forEach(group -> set(group.bins(), group.transfer()));
    }

    private void set(BinSet bins, Transfer transfer) {
        bins.stream().forEach(bin -> byBin[bin] = transfer);
    }
}
