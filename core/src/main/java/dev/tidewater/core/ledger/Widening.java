package dev.tidewater.core.ledger;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord.Ceased;
import dev.tidewater.core.ledger.LedgerRecord.Delivered;
import dev.tidewater.core.ledger.LedgerRecord.Fenced;
import dev.tidewater.core.ledger.LedgerRecord.Marked;
import dev.tidewater.core.ledger.LedgerRecord.Published;
import dev.tidewater.core.ledger.LedgerRecord.Recalled;
import dev.tidewater.core.ledger.LedgerRecord.Released;
import dev.tidewater.core.ledger.LedgerRecord.Resumed;
import dev.tidewater.core.ledger.LedgerRecord.Scanned;
import dev.tidewater.core.ledger.LedgerRecord.Still;
import dev.tidewater.core.ledger.LedgerRecord.Witnessed;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Stage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/// Restates what was recorded of a lane before upgrades gave its stage more channels. Those had had no output then.
/// Channels are only ever added, so the length of a list says which ones it is about.
public record Widening(Stage stage) {
    public LedgerRecord of(LedgerRecord record) {
        if (stage.formerChannels().isEmpty()) {
            return record;
        }
        return switch (record) {
            case Released(int generation, BinSet bins, long agreedMs, List<Cut> cuts, boolean sinksOnly) ->
                new Released(generation, bins, agreedMs, each(cuts, this::of), sinksOnly);
            case Delivered(int generation, BinSet bins, List<Cut> cuts) ->
                new Delivered(generation, bins, each(cuts, this::of));
            case Witnessed(int generation, BinSet bins, List<Cut> cuts) ->
                new Witnessed(generation, bins, each(cuts, this::of));
            case Scanned(int generation, BinSet bins, List<Cut> cuts, boolean exact, boolean sinksOnly) ->
                new Scanned(generation, bins, each(cuts, this::of), exact, sinksOnly);
            case Ceased(int generation, BinSet bins, List<Cut> cuts) ->
                new Ceased(generation, bins, each(cuts, this::of));
            case Marked(long writer, int generation, Mark mark) -> new Marked(writer, generation, of(mark));
            case Still(long writer, int generation, BinSet bins, List<Long> offsets) ->
                new Still(writer, generation, bins, offsets(offsets));
            case Fenced fenced ->
                new Fenced(
                        fenced.writer(),
                        offsets(fenced.offsets()),
                        fenced.markersFrom() == null ? null : bySink(fenced.markersFrom(), Long.MAX_VALUE),
                        fenced.sinksOnly());
            case Published published -> new Published(of(published.checkpoint()), published.parts());
            case Recalled(long term, BinSet bins, Checkpoint checkpoint) -> new Recalled(term, bins, of(checkpoint));
            case Resumed resumed ->
                new Resumed(
                        resumed.term(),
                        of(resumed.footing()),
                        offsets(resumed.fenceOffsets()),
                        resumed.losses(),
                        resumed.unexpiredFrom() == null ? null : offsets(resumed.unexpiredFrom()));
            default -> record;
        };
    }

    public Footing of(Footing old) {
        return new Footing(
                old.generation(),
                each(old.starts(), this::of),
                old.writers(),
                of(old.rewinds()),
                old.bridged(),
                old.rejections());
    }

    private Footing.Start of(Footing.Start old) {
        return new Footing.Start(old.bins(), of(old.current()), of(old.previous()));
    }

    private Checkpoint of(Checkpoint old) {
        return old.scannedFrom(offsets(old.sinkOffsets()));
    }

    LaneLedger.Group of(LaneLedger.Group group) {
        BinStatus old = group.status();
        Map<Long, Checkpoint> pins = new TreeMap<>(old.pins());
        pins.replaceAll((_, pinned) -> of(pinned));
        return new LaneLedger.Group(
                group.bins(),
                new BinStatus(
                        old.tenures(),
                        old.newestGeneration(),
                        pins,
                        of(old.current()),
                        of(old.previous()),
                        each(old.recalled(), this::of)));
    }

    Map<Integer, Cut> cuts(Map<Integer, Cut> byBin) {
        Map<Integer, Cut> all = new TreeMap<>(byBin);
        all.replaceAll((_, cut) -> of(cut));
        return all;
    }

    private Cut of(Cut old) {
        List<Channel> then = channelsOf(old.ordinals());
        return new Cut(
                old.timeMs(),
                bySeries(old.ordinals(), 0L),
                bySeries(old.digests(), 0),
                each(
                        old.witnesses(),
                        seen -> new Cut.Witness(
                                channel(then, seen.channel()), seen.count(), seen.digest(), seen.timeMs())),
                old.sinkOffsets().isEmpty() ? List.of() : offsets(old.sinkOffsets()),
                old.ceased(),
                old.rejectsFrom());
    }

    List<Mark> marks(List<Mark> all) {
        return each(all, this::of);
    }

    /// New sinks have moved all channels that follow the old ones.
    private Mark of(Mark old) {
        Mark.Place place = old.place();
        int sinks = place.sinkOffsets().size();
        List<Long> offsets = offsets(place.sinkOffsets());
        if (offsets.size() == sinks) {
            return old;
        }
        Function<Mark.Count, Mark.Count> moved = count -> count.channel() < sinks
                ? count
                : new Mark.Count(count.channel() + offsets.size() - sinks, count.records(), count.digest());
        return Mark.of(
                old.bins(),
                new Mark.Place(place.offset(), place.takenMs(), offsets, place.reachedMs(), place.exchangeOffsets()),
                each(old.progress(), bin -> new Mark.Progress(bin.bin(), bin.timeMs(), each(bin.counts(), moved))));
    }

    Rewinds of(Rewinds old) {
        return new Rewinds(old.all(), each(old.rollbacks(), this::of));
    }

    private Rollback of(Rollback old) {
        Kept kept = old.kept();
        return new Rollback(
                old.number(),
                old.generation(),
                old.passed(),
                bySink(old.doubted(), new Offsets(0, 0)),
                old.doubtedThroughMs(),
                old.ceiling(),
                old.unsent(),
                kept == null
                        ? null
                        : new Kept(
                                each(kept.starts(), this::of),
                                kept.copiesTo(),
                                kept.newFromMs(),
                                kept.sent(),
                                kept.judgesBlocks(),
                                kept.forwardedFrom()),
                old.announced(),
                old.stop(),
                old.standing());
    }

    List<Long> offsets(List<Long> old) {
        return bySink(old, 0L);
    }

    private <T> List<T> bySink(List<T> old, T ofNewSink) {
        return Stream.concat(
                        old.stream(), stage.sinks(0).stream().skip(old.size()).map(_ -> ofNewSink))
                .toList();
    }

    private List<Channel> channelsOf(List<?> bySeries) {
        return stage.channelsWhenThereWere(
                stage.seriesWhenThereWere(bySeries.size()).channels());
    }

    private <T> List<T> bySeries(List<T> old, T ofNewSeries) {
        List<Channel> then = channelsOf(old);
        if (then.equals(stage.channels())) {
            return old;
        }
        Stream<T> ofChannels = stage.channels().stream()
                .map(channel -> then.contains(channel) ? old.get(then.indexOf(channel)) : ofNewSeries);
        Stream<T> ofStrands = Stream.concat(old.stream().skip(then.size()), Stream.generate(() -> ofNewSeries));
        return Stream.concat(ofChannels, ofStrands)
                .limit(stage.series().count())
                .toList();
    }

    private int channel(List<Channel> then, int old) {
        return stage.channels().indexOf(then.get(old));
    }

    private static <T, R> List<R> each(List<T> all, Function<T, R> change) {
        return all.stream().map(change).toList();
    }
}
