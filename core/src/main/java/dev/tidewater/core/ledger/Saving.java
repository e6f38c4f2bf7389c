package dev.tidewater.core.ledger;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.LanePlace;
import dev.tidewater.core.state.CheckpointId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How far a lane is with a savepoint. Each bin is first *saved* to the job's store as it was at the savepoint's time,
/// and then *exported* from there. Whoever owns the bin does the next step, so no move or takeover undoes any.
///
/// @param isRepeat whether the lane had stopped at that time already
/// @param stored the checkpoints that hold saved bins. No bin is ever loaded from them.
/// @param place null until a bin has been saved
/// @param failure the first reason that the attempt cannot succeed
public record Saving(
        SaveOrder order,
        boolean isRepeat,
        BinSet unsaved,
        BinSet unexported,
        List<Stored> stored,
        @Nullable LanePlace place,
        List<Share> shares,
        LedgerRecord.@Nullable Unsaved failure) {

    /// A checkpoint, with the bins for which it counts.
    ///
    /// @param sent as in [LedgerRecord.Saved]
    public record Stored(
            CheckpointId checkpoint,
            BinSet bins,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            List<Sighting> sent) {}

    /// The landmarks of the saved bins' last output.
    public Stream<Sighting> sent() {
        return stored.stream().flatMap(each -> each.sent().stream());
    }

    static Saving begin(SaveOrder order, BinSet all, @Nullable Saving before) {
        boolean isRepeat = before != null && before.order.stops() && before.order.timeMs() == order.timeMs();
        return new Saving(order, isRepeat, all, all, List.of(), null, List.of(), null);
    }

    /// Whether a bin still has to be saved. Until then, its next owner must be able to start before the order's time.
    public boolean awaits(int bin) {
        return failure == null && unsaved.contains(bin);
    }

    Saving saved(CheckpointId checkpoint, BinSet bins, LanePlace at, List<Sighting> lastSent) {
        BinSet news = bins.intersect(unsaved);
        return news.isEmpty()
                ? this
                : new Saving(
                        order,
                        isRepeat,
                        unsaved.minus(news),
                        unexported,
                        plus(
                                stored,
                                new Stored(
                                        checkpoint,
                                        news,
                                        lastSent.stream()
                                                .filter(each -> sent().noneMatch(each::equals))
                                                .toList())),
                        at,
                        shares,
                        failure);
    }

    /// Whether a final savepoint rests on an input having succeeded, so that it can no longer be rejected.
    public boolean countsOn(int bin, long inputMs) {
        return order.stops() && inputMs < order.timeMs() && (isRepeat || !unsaved.contains(bin));
    }

    /// A later owner may reject an input that a saved bin has got through, until a checkpoint is past it.
    Saving rejected(Rejection rejection) {
        return rejection.input().timeMs() < order.timeMs() && !unsaved.contains(rejection.bin())
                ? failed(new LedgerRecord.Unsaved(
                        order.id(), BinSet.EMPTY, "an input was rejected after its bin had been saved", true))
                : this;
    }

    /// Whether what was saved of a bin stays true, given its current checkpoint. Only then is it exported.
    public boolean isSettledBy(Checkpoint current) {
        return order.stops() || current.timeMs() >= order.timeMs();
    }

    /// A share counts only if no other has any of its bins.
    Saving exported(Share share) {
        return unexported.minus(unsaved).containsAll(share.bins())
                ? new Saving(
                        order,
                        isRepeat,
                        unsaved,
                        unexported.minus(share.bins()),
                        stored,
                        place,
                        plus(shares, share),
                        failure)
                : this;
    }

    /// A former owner's export may fail only because its successor's has ended, and the checkpoint has been deleted.
    boolean isHinderedBy(LedgerRecord.Unsaved report) {
        return !unexported.isEmpty() && unexported.containsAll(report.bins());
    }

    Saving failed(LedgerRecord.Unsaved why) {
        return failure != null ? this : new Saving(order, isRepeat, unsaved, unexported, stored, place, shares, why);
    }

    /// The checkpoints that are still needed, with the bins that have yet to be exported from them.
    public List<Stored> toExport() {
        return stored.stream()
                .map(each -> new Stored(each.checkpoint(), each.bins().intersect(unexported), each.sent()))
                .filter(each ->
                        failure == null && !order.pauses() && !each.bins().isEmpty())
                .toList();
    }

    private static <T> List<T> plus(List<T> list, T more) {
        return Stream.concat(list.stream(), Stream.of(more)).toList();
    }
}
