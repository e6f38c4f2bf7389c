package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.LaneLedger.Verdict.notedIf;

import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Formats;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/// The part of a [LaneLedger] that says which losses have been accepted, and how the lane has gone back for them.
final class LossPart {
    private final Rewinds firstRewinds;
    private Rewinds rewinds;
    private Searches searches = Searches.NONE;
    private @Nullable List<Long> waivedBefore;

    LossPart(Rewinds firstRewinds) {
        this.firstRewinds = firstRewinds;
        rewinds = firstRewinds;
    }

    Verdict onSearched(int rollback, Offsets stretch) {
        return notedIf(rollback == rewinds.rollbackNumber(), () -> searches = searches.plus(stretch));
    }

    void onResumed(LedgerRecord.Resumed resumed, int format) {
        rewinds = resumed.footing().rewinds();
        searches = Searches.NONE;
        boolean waives = format >= Formats.FOURTH && !resumed.losses().stream().allMatch(Sighting::hasGoneBack);
        waivedBefore = waives ? resumed.fenceOffsets() : null;
    }

    boolean mayHaveExpired(int sink, long offset) {
        return waivedBefore != null && offset < waivedBefore.get(sink);
    }

    Rewinds firstRewinds() {
        return firstRewinds;
    }

    Rewinds rewinds() {
        return rewinds;
    }

    Searches searches() {
        return searches;
    }

    @Nullable
    List<Long> waivedBefore() {
        return waivedBefore;
    }

    void load(Snapshot snapshot, Widening widening) {
        rewinds = widening.of(Objects.requireNonNullElse(snapshot.rewinds(), Rewinds.NONE));
        searches = Objects.requireNonNullElse(snapshot.searches(), Searches.NONE);
        waivedBefore = snapshot.waivedBefore() == null ? null : widening.offsets(snapshot.waivedBefore());
    }
}
