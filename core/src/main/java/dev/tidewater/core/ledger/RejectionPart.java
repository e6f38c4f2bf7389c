package dev.tidewater.core.ledger;

import static dev.tidewater.core.ledger.LaneLedger.Verdict.notedIf;

import dev.tidewater.core.ledger.LaneLedger.Snapshot;
import dev.tidewater.core.ledger.LaneLedger.Verdict;
import dev.tidewater.internal.guard.InputId;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/// The part of a [LaneLedger] that says which inputs are rejected or stuck, and which can no longer be rejected because
/// a standby has hedged past them.
final class RejectionPart {
    private final OwnershipPart ownership;
    private final OpenSenders openSenders;
    private final Consumer<Rejection> listener;
    private final Rejections rejections = new Rejections();
    private final StuckInputs stuck = new StuckInputs();
    private final Hedges hedges = new Hedges();
    private boolean hasDrifted;

    /// @param listener is told of each rejection that counts
    RejectionPart(OwnershipPart ownership, OpenSenders openSenders, Consumer<Rejection> listener) {
        this.ownership = ownership;
        this.openSenders = openSenders;
        this.listener = listener;
    }

    Verdict onRejected(int by, Rejection rejection) {
        boolean isOpen =
                !hedges.countOn(rejection.bin(), rejection.input().timeMs(), rejection.offset() != Rejection.NO_OFFSET);
        return notedIf(
                isOpen && ownership.decides(by, rejection.bin()) && openSenders.areSettled(rejection.bin()),
                () -> reject(rejection));
    }

    /// An eviction and an acceptance both take a writer's pins away.
    Verdict onHedged(LedgerRecord.Hedged hedged) {
        boolean isInformed = hedged.rejections() == rejections.total();
        return notedIf(
                isInformed
                        && !hasDrifted
                        && hedged.bins().stream()
                                .allMatch(bin -> ownership.status(bin).pins().containsKey(hedged.writer())),
                () -> hedges.add(new Hedges.Group(hedged.bins(), hedged.beforeMs(), hedged.eventsBeforeMs())));
    }

    private void reject(Rejection rejection) {
        rejections.add(rejection);
        stuck.onRejected(rejection);
        listener.accept(rejection);
    }

    Verdict onDrifted() {
        hasDrifted = true;
        return Verdict.NOTED;
    }

    Verdict onHung(HungCall call) {
        return notedIf(call.input() == null || !rejections.keeps(call.input()), () -> stuck.onHung(call));
    }

    Verdict onRetry(long by, InputId input, long limitMs) {
        return notedIf(by == ownership.term(), () -> stuck.onRetry(input, limitMs));
    }

    Verdict onSkip(long by, InputId input, boolean force) {
        return notedIf(by == ownership.term(), () -> stuck.onSkip(input, force));
    }

    Verdict onFailing(int by, InputId input, HungCall call) {
        return notedIf(ownership.decides(by, call.bin()), () -> stuck.onFailing(input, call));
    }

    Verdict onExamined(int by, InputId input, StuckInput.Phase found) {
        StuckInput known = stuck.get(input);
        return known == null
                ? Verdict.IGNORED
                : notedIf(ownership.decides(by, known.bin()), () -> stuck.onExamined(known, found));
    }

    /// Forgets what no replay reaches any more.
    void prune() {
        IntToLongFunction replayedFromMs =
                bin -> ownership.status(bin).previous().timeMs();
        rejections.prune(replayedFromMs);
        stuck.prune(replayedFromMs);
        hedges.prune(replayedFromMs);
    }

    void onResumed(LedgerRecord.Resumed resumed) {
        hedges.load(null);
        rejections.load(resumed.footing().rejections());
        resumed.losses().stream()
                .flatMap(lost -> Stream.ofNullable(lost.diverged()))
                .forEach(bins -> stuck.forcedIn(bins).forEach(forced -> reject(forced.withoutKeyId())));
    }

    Rejections rejections() {
        return rejections;
    }

    StuckInputs stuck() {
        return stuck;
    }

    Hedges hedges() {
        return hedges;
    }

    boolean hasDrifted() {
        return hasDrifted;
    }

    void load(Snapshot snapshot) {
        stuck.load(snapshot.stuck());
        hasDrifted = snapshot.drifted();
        hedges.load(snapshot.hedges());
        if (snapshot.rejections() != null) {
            rejections.load(snapshot.rejections());
        }
    }
}
