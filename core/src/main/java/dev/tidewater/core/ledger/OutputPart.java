package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.model.Stage;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The part of a [LaneLedger] that says how far each bin's output has got, so that the next owner goes on from there.
final class OutputPart {
    private final OwnershipPart ownership;
    /// Each bin's latest released or scanned cut.
    private final Cuts cuts;

    private final CutOrigins origins;
    private final ExchangeCuts exchangeCuts;
    private final OpenSenders openSenders = new OpenSenders();
    private final Cut firstCut;

    /// Where the output of head tenures ends that have ceased to send, and have yet to end.
    private final Map<Integer, Cut> ceased = new TreeMap<>();
    /// See [LedgerRecord.Stopped]. A writer is kept here until it is fenced.
    private final Set<Long> stopped = new TreeSet<>();

    private final Marks marks;
    /// Null unless the lane is too large for marks; see [#counts].
    private final @Nullable Marks looseCounts;

    private List<Long> fenceOffsets;

    OutputPart(OwnershipPart ownership, Stage stage, List<Long> sinkStarts) {
        this.ownership = ownership;
        fenceOffsets = sinkStarts;
        int series = stage.series().count();
        firstCut = new Cut(0, Collections.nCopies(series, 0L), Collections.nCopies(series, 0));
        cuts = new Cuts(stage.binsPerLane(), firstCut);
        origins = new CutOrigins(stage.binsPerLane());
        exchangeCuts = new ExchangeCuts(stage.channels());
        marks = new Marks(stage.binsPerLane(), stage.series());
        looseCounts = Marks.fit(stage) ? null : new Marks(stage.binsPerLane(), stage.series());
    }

    /// Must see the record before the [OwnershipPart] has ended the tenures.
    void beforeRelease(Released released) {
        if (!released.sinksOnly()) {
            return;
        }
        BinSet ending =
                BinSet.of(released.bins().stream().filter(bin -> ownership.mayRelease(released.generation(), bin)));
        if (!ending.isEmpty()) {
            Tenure head = ownership.status(ending.firstFrom(0)).tenures().getFirst();
            openSenders.add(head.writer().id(), released.generation(), ending);
        }
    }

    void onReleased(Released released, BinSet ended) {
        setCuts(
                released.bins(),
                released.cuts(),
                ended,
                (bin, cut) -> cuts.setReleased(
                        bin,
                        released.sinksOnly()
                                ? exchangeCuts.afterOpenRelease(
                                        lastCut(bin), cut, channel -> marks.records(bin, channel))
                                : cut));
        ended.stream().forEach(bin -> origins.onReleased(bin, cutMs(bin) == released.agreedMs()));
    }

    void onScanned(Scanned scanned, BinSet started) {
        setCuts(
                scanned.bins(),
                scanned.cuts(),
                started,
                (bin, cut) -> cuts.set(bin, scanned.sinksOnly() ? exchangeCuts.raised(cut, lastCut(bin)) : cut));
        if (scanned.sinksOnly()) {
            openSenders.awaitWitnesses(started);
        } else {
            var _ = openSenders.onWitnessed(started);
        }
        for (int bin : started.toArray()) {
            boolean isFromStart = ownership
                    .status(bin)
                    .current()
                    .id()
                    .equals(ownership.origin().id());
            origins.onScanned(bin, scanned.exact() || (isFromStart && origins.isExact(bin)));
        }
    }

    Verdict onDelivered(LedgerRecord.Delivered delivered) {
        BinSet closed = openSenders.onDelivered(delivered.generation(), delivered.bins());
        forEachCut(
                delivered.bins(),
                delivered.cuts(),
                closed,
                (bin, cut) -> cuts.set(bin, exchangeCuts.raised(lastCut(bin), cut)));
        return Verdict.of(closed);
    }

    Verdict onWitnessed(LedgerRecord.Witnessed witnessed) {
        BinSet settled = openSenders.onWitnessed(
                BinSet.of(witnessed.bins().stream().filter(bin -> ownership.decides(witnessed.generation(), bin))));
        forEachCut(witnessed.bins(), witnessed.cuts(), settled, (bin, found) -> {
            Cut cut = lastCut(bin);
            cuts.set(bin, cut.withOutput(cut.ordinals(), cut.digests(), found.witnesses()));
        });
        return Verdict.of(settled);
    }

    Verdict onCeased(LedgerRecord.Ceased ceasing) {
        int[] numbers = ceasing.bins().toArray();
        for (int i = 0; i < numbers.length; i++) {
            if (ownership.hasBegun(numbers[i], ceasing.generation())) {
                ceased.put(numbers[i], ceasing.cuts().get(i));
            }
        }
        return Verdict.NOTED;
    }

    Verdict onStopped(long writer) {
        if (ownership
                .where(status -> status.hasTenure(writer) || status.pins().containsKey(writer))
                .isEmpty()) {
            return Verdict.IGNORED;
        }
        stopped.add(writer);
        return Verdict.NOTED;
    }

    Verdict onMarked(LedgerRecord.Marked marked) {
        BinSet valid = ownership.ownedAmong(marked.mark().bins(), marked.writer(), marked.generation());
        counts().add(marked.mark(), valid);
        if (looseCounts == null) {
            valid.stream().forEach(origins::onMarked);
        }
        return valid.isEmpty() ? Verdict.IGNORED : Verdict.NOTED;
    }

    Verdict onStill(LedgerRecord.Still still) {
        BinSet valid = ownership.ownedAmong(still.bins(), still.writer(), still.generation());
        valid.stream().forEach(bin -> cuts.set(bin, lastCut(bin).scannedFrom(still.sinkOffsets())));
        return valid.isEmpty() ? Verdict.IGNORED : Verdict.NOTED;
    }

    private void setCuts(BinSet named, List<Cut> theirCuts, BinSet valid, BiConsumer<Integer, Cut> setter) {
        forEachCut(named, theirCuts, valid, setter.andThen((bin, _) -> ceased.remove(bin)));
    }

    private static void forEachCut(BinSet named, List<Cut> theirCuts, BinSet valid, BiConsumer<Integer, Cut> action) {
        int[] numbers = named.toArray();
        for (int i = 0; i < numbers.length; i++) {
            if (valid.contains(numbers[i])) {
                action.accept(numbers[i], theirCuts.get(i));
            }
        }
    }

    /// Must see the record before the [OwnershipPart] has ended the tenures. Returns the bins that lose an open sender.
    BinSet onFenced(Fenced fenced, int format) {
        long writer = fenced.writer();
        List<Long> before = fenceOffsets;
        fenceOffsets = IntStream.range(0, before.size())
                .mapToObj(sink -> Math.max(before.get(sink), fenced.offsets().get(sink)))
                .toList();
        BinSet headed = ownership.headedBy(writer);
        boolean hasStopped = stopped.remove(writer);
        for (int bin : headed.toArray()) {
            Cut last = Objects.requireNonNullElse(ceased.get(bin), lastCut(bin));
            if (ceased.remove(bin) != null || (hasStopped && ownership.hasCut(bin))) {
                Cut known = format >= OpenSenders.FORMAT ? exchangeCuts.raised(last, lastCut(bin)) : last;
                cuts.set(bin, known.ceasedBefore(fenceOffsets));
            }
        }
        List<Long> markersFrom = fenced.markersFrom();
        if (markersFrom != null) {
            ownership.all().stream().forEach(bin -> passMarkers(bin, markersFrom, fenced.offsets()));
        }
        if (fenced.sinksOnly()) {
            openSenders.add(writer, OpenSenders.FENCED, headed);
            return BinSet.EMPTY;
        }
        return openSenders.onFenced(writer);
    }

    /// Markers expire like output, and a scan could then not tell them from it. So none is to begin among them.
    private void passMarkers(int bin, List<Long> firsts, List<Long> lasts) {
        Mark.Place place = marks.place(bin);
        Cut known = lastCut(bin).scannedFrom(ownership.status(bin).current().sinkOffsets());
        List<Long> starts = (place == null ? known : known.scannedFrom(place.sinkOffsets())).sinkOffsets();
        cuts.set(
                bin,
                lastCut(bin)
                        .scannedFrom(IntStream.range(0, starts.size())
                                .mapToObj(sink -> starts.get(sink) >= firsts.get(sink) ? lasts.get(sink) + 1 : 0)
                                .toList()));
    }

    /// No cut or mark holds once one of the lane's logs has gone back.
    void onResumed(LedgerRecord.Resumed resumed) {
        openSenders.load(null);
        List<Long> unexpiredFrom = resumed.unexpiredFrom();
        if (unexpiredFrom == null) {
            forgetOutput(ownership.all());
        } else {
            ownership.all().stream().forEach(bin -> cuts.set(bin, lastCut(bin).scannedFrom(unexpiredFrom)));
            resumed.losses().stream()
                    .flatMap(lost -> Stream.ofNullable(lost.diverged()))
                    .forEach(this::forgetOutput);
        }
        stopped.clear();
        fenceOffsets = resumed.fenceOffsets();
    }

    private void forgetOutput(BinSet bins) {
        for (int bin : bins.toArray()) {
            cuts.set(bin, firstCut);
            marks.forget(bin);
        }
        forgetLooseCounts();
    }

    void forgetLooseCounts() {
        if (looseCounts != null) {
            looseCounts.load(List.of());
        }
    }

    boolean hasOpenOutput(int bin) {
        if (!ownership.hasCut(bin)) {
            return !lastCut(bin).ceased();
        }
        Tenure head = ownership.status(bin).head();
        return head != null
                && !ceased.containsKey(bin)
                && !stopped.contains(head.writer().id());
    }

    BinSet toBeScannedBy(long writer) {
        BinSet inherited = ownership.where(status -> {
            Tenure head = status.head();
            return head != null
                    && status.hasTenure(writer)
                    && ownership.isEvicted(head.writer().id())
                    && !stopped.contains(head.writer().id());
        });
        return inherited.union(ownership.headedBy(writer).intersect(ownership.unscanned()));
    }

    Cut lastCut(int bin) {
        return cuts.get(bin);
    }

    long cutMs(int bin) {
        return cuts.timeMs(bin);
    }

    long firedMs(int bin) {
        return cuts.firedMs(bin);
    }

    CutOrigins origins() {
        return origins;
    }

    OpenSenders openSenders() {
        return openSenders;
    }

    Marks marks() {
        return marks;
    }

    Marks counts() {
        return looseCounts == null ? marks : looseCounts;
    }

    List<Long> fenceOffsets() {
        return fenceOffsets;
    }

    List<Cut> storeCuts() {
        return ownership.all().stream().mapToObj(cuts::get).toList();
    }

    Map<Integer, Long> storeFired() {
        return cuts.storeFired();
    }

    Map<Integer, Cut> storeCeased() {
        return new TreeMap<>(ceased);
    }

    @Nullable
    List<Long> storeStopped() {
        return stopped.isEmpty() ? null : List.copyOf(stopped);
    }

    void load(Snapshot snapshot, Widening widening) {
        openSenders.load(snapshot.openSenders());
        cuts.load(widening.cuts(snapshot.cutsByBin()), snapshot.firedMs());
        origins.load(snapshot.origins());
        ceased.clear();
        ceased.putAll(widening.cuts(Objects.requireNonNullElse(snapshot.ceased(), Map.of())));
        stopped.clear();
        stopped.addAll(Objects.requireNonNullElse(snapshot.stopped(), List.of()));
        fenceOffsets = widening.offsets(snapshot.fenceOffsets());
        marks.load(widening.marks(Objects.requireNonNullElse(snapshot.marks(), List.of())));
        forgetLooseCounts();
    }
}
