package dev.tidewater.core.worker.reject;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Suspect;
import dev.tidewater.core.bin.Suspects;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerReader;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.StuckInput;
import dev.tidewater.core.ledger.StuckInput.Phase;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.worker.checkpoint.BinLoader;
import dev.tidewater.core.worker.context.ControlAppender;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.Ownership;
import dev.tidewater.core.worker.tenure.LaneHoldings;
import dev.tidewater.internal.guard.Failure;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.internal.guard.InputId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Settles a lane's [Suspect]s. A bin's owner has the ledger reject one, unless the machine is to blame, or output
/// or a later decision counts on it. Every holder of the bin, the owner too, acts only on what it then reads there.
///
/// A suspect that is not rejected is tried again now and then, and its bin goes on a cursor of its own meanwhile.
/// The writer's own bins never wait for another's decision: those that it only follows leave their cursor at once.
///
/// A [StuckInput] is the exception. Only the owner tries it, and only the ledger says when, or that it is to be
/// rejected.
public final class Rejecter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Rejecter.class);

    private static final long FIRST_RETRY_MS = 1_000;
    private static final int TRIES_BEFORE_LISTING = 2;
    private static final int MOST_DOUBLINGS = 5;
    /// The other bins get at least this many times as long as a try took, before the next.
    private static final int REST_PER_TRY = 3;
    /// A suspect that has waited so long is a problem, and must hold up no other bin.
    private static final long PATIENCE_MS = 2_000;

    /// Only checkpoints let a ledger forget decisions. Past this many, each one more waits longer, so that a lane's
    /// summaries stay small enough to write even if the store is away for days.
    private static final int UNPACED_DECISIONS = 20_000;

    private static final int DECISIONS_PER_MS_OF_WAIT = 100;
    private static final long LOG_INTERVAL_MS = 1_000;
    private static final int MOST_PROBLEMS = 5;
    private static final int NO_GENERATION = -1;

    /// What has been done about one suspect.
    private static final class Case {
        final long openedMs;
        /// The tenure in which its rejection has been appended to the ledger.
        int proposedIn = NO_GENERATION;

        int tries;
        /// When it is next tried, or [Long#MAX_VALUE] from then until that has failed.
        long retryMs = Long.MAX_VALUE;

        String obstacle = "";

        Case(long openedMs) {
            this.openedMs = openedMs;
        }
    }

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Suspects suspects;
    private final LaneHoldings holdings;
    private final Cursors cursors;
    private final BinLoader loader;
    private final ControlAppender controls;
    private final SentCheck sentCheck;
    private final Findings findings;
    private final Map<Suspect, Case> cases = new LinkedHashMap<>();
    private final DecisionStreak streak = new DecisionStreak(PATIENCE_MS);
    private long lastRecordMs;
    private long proposedMs = Long.MIN_VALUE / 2;
    private long loggedMs = Long.MIN_VALUE / 2;

    public Rejecter(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            BinRunner runner,
            LaneHoldings holdings,
            Cursors cursors,
            BinLoader loader,
            ControlAppender controls) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.suspects = runner.suspects();
        this.holdings = holdings;
        this.cursors = cursors;
        this.loader = loader;
        this.controls = controls;
        this.sentCheck = new SentCheck(context, lane, ledger, runner);
        this.findings = new Findings(context, ledger, controls);
    }

    /// Takes in all that the ledger knows, before any bin is loaded.
    public void onInformed() {
        // A summary that it has jumped to does not say when its tenures began.
        sentCheck.onSuccession(Math.max(lastRecordMs, context.presentMs()));
        suspects.forgetIf((_, input) -> !ledger.rejections().keeps(input)); // An acceptance may have taken some back.
        ledger.rejections().kept().forEach(this::onRejected);
        heedHangs();
    }

    private void heedHangs() {
        SuspectRecords.heed(suspects, ledger.stuck());
    }

    /// The record of a hang, if that is in this lane. Another thread calls it.
    public LedgerRecord.@Nullable Hung recordOf(Hang hang) {
        HungCall call = SuspectRecords.describe(suspects, hang, context);
        return call == null ? null : new LedgerRecord.Hung(call);
    }

    /// Takes in each record that is read from the ledger.
    public void onRecord(LedgerReader.Entry entry) {
        lastRecordMs = Math.max(lastRecordMs, entry.timestampMs());
        findings.onRead(entry.record());
        if (!entry.verdict().valid()) {
            return;
        }
        switch (entry.record()) {
            case LedgerRecord.Rejected rejected -> {
                onRejected(rejected.rejection());
                heedHangs();
            }
            case LedgerRecord.Hedged _ -> reopenOvertaken();
            case LedgerRecord.Hung _, LedgerRecord.Failing _ -> heedHangs();
            case LedgerRecord.Retry retry ->
                suspects.waiting().stream()
                        .filter(suspect -> suspect.id.equals(retry.input()) && !suspect.isStuck())
                        .forEach(Suspect::retry);
            case LedgerRecord.Resumed _ -> onInformed();
            case LedgerRecord.Released _, LedgerRecord.Scanned _, LedgerRecord.Witnessed _ ->
                sentCheck.onSuccession(lastRecordMs);
            default -> {}
        }
    }

    /// A rejection that is on its way will not count, if a standby has got through its input first.
    private void reopenOvertaken() {
        cases.forEach((suspect, open) -> {
            if (ledger.hedges().countOn(suspect.bin, suspect.id.timeMs(), suspect.isEvent())) {
                open.proposedIn = NO_GENERATION;
            }
        });
    }

    /// A copy that may have got through the input is loaded again.
    private void onRejected(Rejection rejection) {
        Suspect suspect = SuspectRecords.reject(suspects, rejection);
        Holding holding = holdings.get(rejection.bin());
        Holding.Copy copy = holding == null ? null : holding.copy();
        if (holding == null || copy == null) {
            return;
        }
        if (suspect != null && suspect.holdsUp(copy.bin)) {
            copy.cursor.settleSoon();
        } else if (mayHaveApplied(copy, rejection)) {
            loader.load(holding);
        }
    }

    private boolean mayHaveApplied(Holding.Copy copy, Rejection rejection) {
        if (rejection.offset() != Rejection.NO_OFFSET) {
            return copy.cursor.position() > rejection.offset() || copy.furthestOffset() >= rejection.offset();
        }
        long timeMs = rejection.input().timeMs();
        boolean runsInOrder = context.layout().stage(lane.stage()).kind() == Stage.Kind.EXCHANGE;
        return copy.cursor.untouchedMs() > timeMs && !(runsInOrder && copy.bin.nextDueMs() < timeMs);
    }

    /// Follows the cursors' turn in the duty cycle that began at `cycleMs`. Returns whether it got anywhere.
    public boolean advance(long cycleMs) {
        if (cases.isEmpty() && suspects.waiting().isEmpty()) {
            return false;
        }
        long nowMs = context.clock().nowMs();
        boolean worked = sentCheck.advance();
        for (Suspect suspect : List.copyOf(suspects.waiting())) {
            Case open = cases.computeIfAbsent(suspect, _ -> new Case(nowMs));
            if (open.retryMs == Long.MAX_VALUE && !suspect.isRetryDue() && !suspect.isStuck()) {
                long restMs = Math.max(FIRST_RETRY_MS, REST_PER_TRY * (nowMs - cycleMs));
                open.retryMs = nowMs + (restMs << Math.min(open.tries++, MOST_DOUBLINGS));
            }
            if (!pursue(suspect, open, nowMs)) {
                suspects.waiting().remove(suspect);
            }
        }
        List.copyOf(cases.keySet()).stream()
                .filter(suspect -> !suspects.isWaiting(suspect))
                .forEach(this::closeCase);
        return worked;
    }

    /// Returns false if the suspect no longer concerns this writer.
    private boolean pursue(Suspect suspect, Case open, long nowMs) {
        Holding holding = holdings.get(suspect.bin);
        if (holding == null) {
            return false;
        }
        Holding.Copy copy = holding.copy();
        Ownership ownership = tenureOf(holding);
        if (ownership != null && open.proposedIn == ownership.generation) {
            return true;
        }
        if (copy == null || !suspect.holdsUp(copy.bin)) {
            return holding.frontierMs() <= suspect.id.timeMs();
        }
        if (ledger.status(suspect.bin).current().timeMs() > suspect.id.timeMs() && loader.skipToCurrent(holding)) {
            return false;
        }
        if (suspect.isStuck()) {
            cursors.setApart(holding, holding::equals);
            return pursueStuck(suspect, open, holding, copy, nowMs);
        }
        holding.setStuck(false);
        String obstacle = obstacle(suspect, holding, copy, ownership);
        if (obstacle == null && ownership != null && !suspect.isRetryDue()) {
            propose(suspect, open, suspect.failure().stack(), ownership.generation, nowMs);
            if (streak.add(suspect, nowMs)) {
                cursors.setApart(holding, other -> streak.includes(other.number));
            }
            return true;
        }
        open.obstacle = obstacle == null ? "" : obstacle;
        if (open.tries > TRIES_BEFORE_LISTING
                && ownership != null
                && !suspect.isRetryDue()
                && askIfCountedOn(suspect, holding, copy, ownership) == SentCheck.Answer.SENT) {
            findings.reportFailing(suspect, ownership.generation);
        }
        if (nowMs >= open.retryMs) {
            open.retryMs = Long.MAX_VALUE;
            suspect.retry();
        } else if (nowMs - open.openedMs >= PATIENCE_MS) {
            cursors.setApart(holding, holding::equals);
        } else if (ownership == null && !holding.isApart()) {
            cursors.setApart(holding, other -> tenureOf(other) == null);
        }
        return true;
    }

    /// A follower never runs a stuck input. It waits for a rejection, or for a checkpoint that is past the input.
    private boolean pursueStuck(Suspect suspect, Case open, Holding holding, Holding.Copy copy, long nowMs) {
        StuckInput stuck = ledger.stuck().get(suspect.id);
        Ownership ownership = tenureOf(holding);
        holding.setStuck(stuck != null);
        if (stuck == null) {
            // Either its record is on its way and this process is ending, or a summary has left it out.
            return nowMs - open.openedMs < PATIENCE_MS;
        }
        if (ownership == null || ownership.isStopped()) {
            suspect.forbid();
        } else if (stuck.phase().parks()) {
            suspect.forbid();
            SentCheck.Answer answer = askIfCountedOn(suspect, holding, copy, ownership);
            // At first a copy may only seem to be behind what was sent, until events have passed its timer.
            if (answer == SentCheck.Answer.SENT && nowMs - open.openedMs >= PATIENCE_MS) {
                findings.report(stuck, Phase.COUNTED_ON, ownership.generation);
            } else if (answer == SentCheck.Answer.NOT_SENT && stuck.phase() == Phase.SKIPPING) {
                propose(suspect, open, stuck.call().hang().stack(), ownership.generation, nowMs);
            } else if (answer == SentCheck.Answer.NOT_SENT) {
                findings.report(stuck, Phase.PARKED, ownership.generation);
            }
        } else if (nowMs - open.openedMs >= FIRST_RETRY_MS) { // The thread's other bins catch up first.
            suspect.allow(stuck.attempt(), stuck.limitMs());
        }
        return true;
    }

    private SentCheck.Answer askIfCountedOn(Suspect suspect, Holding holding, Holding.Copy copy, Ownership ownership) {
        return isCountedOn(suspect, copy) ? SentCheck.Answer.SENT : sentCheck.ask(suspect, holding, copy, ownership);
    }

    /// An owner may also have got through an input that has hung only elsewhere.
    private void reportIfPassed(StuckInput stuck) {
        Holding holding = holdings.get(stuck.bin());
        Ownership ownership = holding == null ? null : tenureOf(holding);
        if (ownership != null
                && (suspects.hasPassed(stuck.id()) || isPast(holding, stuck.id()))
                && suspects.waiting().stream().noneMatch(suspect -> suspect.id.equals(stuck.id()))) {
            findings.report(stuck, Phase.PASSED, ownership.generation);
        }
    }

    /// This writer's tenure, once its cut is known. It may still be waiting for a replay that only a decision lets on.
    private @Nullable Ownership tenureOf(Holding holding) {
        Ownership tenure = holding.tenure();
        return tenure != null && ledger.hasBegun(holding.number, tenure.generation) ? tenure : null;
    }

    /// Why this writer cannot reject a suspect now, or null.
    private @Nullable String obstacle(
            Suspect suspect, Holding holding, Holding.Copy copy, @Nullable Ownership ownership) {
        if (suspect.failure().kind() == Failure.Kind.MACHINE) {
            return "that may be this worker's fault; give it more memory, restart it or move the bin";
        }
        if (ownership == null || ownership.isStopped()) {
            return "only its bin's owner can reject it";
        }
        if (context.clock().nowMs() - proposedMs
                < (ledger.rejections().kept().size() - UNPACED_DECISIONS) / DECISIONS_PER_MS_OF_WAIT) {
            return "so many inputs have been rejected since the last checkpoints that it has to wait its turn";
        }
        if (isCountedOn(suspect, copy)) {
            return "it has succeeded before, and a later input was rejected on that state; mend this worker or move the bin";
        }
        return switch (sentCheck.ask(suspect, holding, copy, ownership)) {
            case NOT_SENT -> null;
            case NOT_KNOWN_YET -> "the exchanges and sinks are being searched for its output";
            case SENT -> "it has succeeded before, and its output was sent; mend this worker or move the bin";
        };
    }

    /// Whether a later input of its key is rejected, or is about to be. That one might succeed without this one.
    private boolean isCountedOn(Suspect suspect, Holding.Copy copy) {
        Rejection last = ledger.rejections().lastOfKey(suspect.keyId);
        return (last != null && SuspectRecords.isBefore(suspects, suspect, last, copy.bin))
                || cases.entrySet().stream()
                        .anyMatch(other -> other.getKey().keyId == suspect.keyId
                                && other.getValue().proposedIn != NO_GENERATION
                                && suspects.isWaiting(other.getKey())
                                && !other.getKey().equals(suspect));
    }

    private void propose(Suspect suspect, Case open, String stack, int generation, long nowMs) {
        HungCall.Name name = SuspectRecords.nameOf(suspect, context.layout());
        Rejection rejection = new Rejection(
                suspect.bin,
                suspect.id,
                name.offset(),
                name.what(),
                name.key(),
                suspect.keyId,
                suspect.failure().reason(),
                stack);
        open.proposedIn = generation;
        controls.record(new LedgerRecord.Rejected(generation, rejection));
        proposedMs = nowMs;
        if (nowMs - loggedMs >= LOG_INTERVAL_MS) {
            loggedMs = nowMs;
            LOG.warn("Rejecting {}", rejection.forLog());
        }
    }

    private void closeCase(Suspect suspect) {
        cases.remove(suspect);
        sentCheck.forget(suspect);
        Holding holding = holdings.get(suspect.bin);
        if (holding != null && holding.isApart()) {
            holding.setApart(cases.keySet().stream().anyMatch(other -> other.bin == suspect.bin));
            holding.setStuck(false);
        }
    }

    /// Forgets the decisions that the ledger has forgotten, once this writer's own copies are past them.
    public void tend() {
        if (!ledger.stuck().isEmpty()) {
            ledger.stuck().open().forEach(this::reportIfPassed);
        }
        if (suspects.rejectedCount() > ledger.rejections().kept().size()) {
            suspects.forgetIf((bin, input) -> !ledger.rejections().keeps(input) && isPast(holdings.get(bin), input));
        }
    }

    private static boolean isPast(@Nullable Holding holding, InputId input) {
        return holding == null || holding.frontierMs() > input.timeMs();
    }

    /// The leader would move a bin that has a problem, which does a parked one no good. It knows those from the ledger.
    public Stream<WorkerMessage.Problem> problems() {
        long nowMs = context.clock().nowMs();
        return cases.entrySet().stream()
                .filter(entry -> nowMs - entry.getValue().openedMs >= PATIENCE_MS)
                .filter(entry -> entry.getValue().proposedIn == NO_GENERATION
                        && !entry.getKey().isStuck())
                .limit(MOST_PROBLEMS)
                .map(entry -> problemOf(entry.getKey(), entry.getValue()));
    }

    private WorkerMessage.Problem problemOf(Suspect suspect, Case open) {
        String text = "waiting at %s with the key %s, which fails with %s, at %s. It is not rejected, since %s"
                .formatted(
                        suspect.describe(context.layout()),
                        suspect.keyText(),
                        suspect.failure().reason(),
                        String.join(
                                " < ",
                                suspect.failure().stack().lines().limit(4).toList()),
                        open.obstacle);
        return new WorkerMessage.Problem(lane, BinSet.of(IntStream.of(suspect.bin)), text);
    }

    @Override
    public void close() {
        sentCheck.close();
    }
}
