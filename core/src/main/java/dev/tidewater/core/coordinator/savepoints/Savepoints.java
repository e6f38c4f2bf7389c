package dev.tidewater.core.coordinator.savepoints;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.cluster.SavepointBook;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.view.SavepointsView;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.OutgrownException;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.ledger.SaveOrder;
import dev.tidewater.core.ledger.Saving;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.SavepointSchedule;
import dev.tidewater.core.savepoint.LandmarkSurvey;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavepointRun;
import dev.tidewater.core.savepoint.SavepointRun.State;
import dev.tidewater.internal.graph.Rules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Takes savepoints, one at a time. Each step is recorded in the cluster's ledger before anything acts on it, so the
/// next leader goes on from there.
///
/// A cut cannot slip, as an upgrade can. If any lane misses its time, all lanes try again at a later one.
public final class Savepoints {
    private static final Logger LOG = LoggerFactory.getLogger(Savepoints.class);

    /// Long enough for every writer to read the order. It doubles with each attempt.
    private static final long NOTICE_MS = 2_000;
    private static final int MOST_ATTEMPTS = 5;
    private static final long SEALING_MS = 60_000;

    /// A shorter wait for the bridges is no news.
    private static final long PATIENCE_MS = 15_000;

    /// Windows mostly close at multiples of this. A cut waits for all earlier timers, so it is made late in between.
    private static final long ROUND_MS = 5_000;
    private static final long INTO_ROUND_MS = 3_700;

    private final ClusterLedger ledger;
    private final SavingLanes lanes;
    private final BooleanSupplier isAnyParked;
    private final Clock clock;
    private final Supplier<LongStream> brokersMs;

    /// Has the store note a final savepoint's time, and tells whether it has.
    private final LongPredicate recordStop;

    /// Gives the logbook's landmarks.
    private final Supplier<List<Sighting>> expected;
    /// Told of what a survey finds lost, which the job may not have noticed.
    private final UnaryOperator<Sighting> withHoles;
    private final Consumer<Sighting> onLoss;

    /// With the changes that the ledger does not show yet.
    private SavepointBook book;
    private @Nullable Map<Integer, CompletableFuture<SavepointBook.Bridged>> locating;

    /// Null unless a final savepoint has its place, and waits for the bridges before it picks a time.
    private @Nullable Backlogs backlogs;

    private @Nullable String undeleted;
    private long heldUntilMs = Long.MIN_VALUE;

    /// When it first saw that the attempt in hand had exported every bin.
    private long exportedMs = Long.MAX_VALUE;

    /// When it first failed to seal the run in hand.
    private long unsealedMs = Long.MAX_VALUE;

    public Savepoints(
            ClusterLedger ledger,
            Collection<Lane> lanes,
            BooleanSupplier isAnyParked,
            LongPredicate recordStop,
            Supplier<List<Sighting>> expected,
            UnaryOperator<Sighting> withHoles,
            Consumer<Sighting> onLoss,
            Log log,
            Clock clock,
            Supplier<LongStream> brokersMs) {
        this.brokersMs = brokersMs;
        this.recordStop = recordStop;
        this.expected = expected;
        this.withHoles = withHoles;
        this.onLoss = onLoss;
        this.ledger = ledger;
        this.lanes = new SavingLanes(ledger.layout(), log, lanes);
        this.isAnyParked = isAnyParked;
        this.clock = clock;
        this.book = ledger.state().savepoints();
    }

    /// Begins a savepoint at a logical time, or shortly if that is 0. Asking again for the one under way is harmless.
    public CompletableFuture<SavepointRun> take(String url, boolean stops, long atMs) {

        if (stops && (ledger.state().isResizing() || ledger.hasUnread(ClusterRecord.ResizeChanged.class))) {
            throw refused("a resize is under way; wait for it, or give `tidewater resize --cancel`");
        }
        SavepointRun current = book.current();
        if (current != null && current.url().equals(url) && current.stops() == stops) {
            return change(book, () -> current);
        }
        if (current != null) {
            throw refused("a savepoint to " + current.url()
                    + " is under way; wait for it, or give `tidewater savepoint cancel`");
        }
        if (book.stoppedMs() != 0 && (!stops || atMs != 0)) {
            throw refused("the job has stopped at a final savepoint; with --final and no time, it writes that again");
        }
        Rollback.Stop stop = lanes.stop();
        if (stop != null && (!stops || atMs != 0)) {
            throw refused(Outcome.adviceAt(stop.timeMs()));
        }
        if (atMs != 0 && atMs < clock.wallMs()) {
            throw refused("that time has passed");
        }
        String obstacle = obstacle();
        if (obstacle != null) {
            throw refused(obstacle);
        }
        SavepointRun run = new SavepointRun(
                nextId(),
                url,
                stops,
                State.PREPARING,
                stop != null ? stop.timeMs() : Math.max(atMs, book.stoppedMs()),
                0,
                0,
                null);
        return change(book.begun(run), () -> run);
    }

    /// The savepoint of a resize, as the ledger shows it. If there is none, it is begun once no other is under way.
    public @Nullable SavepointRun takeOnce(String url) {
        SavepointRun known = book.runs().stream()
                .filter(run -> run.url().equals(url))
                .findAny()
                .orElse(null);
        if (known == null) {
            holdSchedule();
            if (isIdle() && book.stoppedMs() == 0) {
                change(book.begun(new SavepointRun(nextId(), url, false, State.PREPARING, 0, 0, 0, null)));
            }
        }
        return isRecorded() ? known : null;
    }

    /// Gives that one up, if it is under way.
    public void abandon(String url) {
        SavepointRun run = book.current();
        if (run != null && run.url().equals(url)) {
            fail(run, "its resize has ended");
        }
    }

    /// Whether the job has no time at which it is to stop, for a final savepoint or for a resize.
    public boolean stopsNothing() {
        SavepointRun current = book.current();
        return book.stoppedMs() == 0
                && lanes.stop() == null
                && (current == null || !current.stops())
                && !ledger.state().isResizing();
    }

    public boolean isIdle() {
        return isRecorded() && book.current() == null;
    }

    /// Takes over what a former layout's book has.
    public void inherit(List<SavepointRun> runs, @Nullable SavepointSchedule schedule) {
        change(new SavepointBook(nextId(), runs, null, 0, schedule));
    }

    /// A time for a cut, with a notice that has been doubled so many times.
    public static long cutTimeMs(long wallMs, int doublings) {
        long earliestMs = wallMs + (NOTICE_MS << doublings);
        return earliestMs + Math.floorMod(INTO_ROUND_MS - earliestMs, ROUND_MS);
    }

    /// Gives up the savepoint under way. The job goes on, unless a final one was being sealed.
    public CompletableFuture<SavepointsView> cancel() {
        SavepointRun current = book.current();
        if (current == null) {
            throw refused("no savepoint is under way");
        }
        locating = null;
        backlogs = null;
        return change(book.with(current.in(State.FAILED, "it was cancelled")), this::view);
    }

    /// Replaces any schedule. The first savepoint is due at once.
    public CompletableFuture<SavepointsView> schedule(String url, long everyMs, int keep) {
        return change(book.scheduled(new SavepointSchedule(url, everyMs, keep, clock.wallMs())), this::view);
    }

    public CompletableFuture<SavepointsView> unschedule() {
        if (book.schedule() == null) {
            throw refused("no savepoints are scheduled");
        }
        return change(book.scheduled(null), this::view);
    }

    private static RefusedException refused(String why) {
        return new RefusedException(RefusedException.Kind.INVALID, why);
    }

    /// Why none can be taken now, or null.
    public @Nullable String obstacle() {
        if (JobVersion.newestOf(ledger.state().upgrades())
                        .rulesIn(ledger.layout().spec())
                < Rules.FIFTH) {
            return "a savepoint needs all nodes to run this release; finish upgrading them, and try again";
        }
        if (lanes.isAnyHalted()) {
            return "Kafka has lost records, or a source has gained partitions; first see `tidewater accept-loss`";
        }
        return isAnyParked.getAsBoolean()
                ? "a bin is parked at a stuck input; first give `tidewater skip` or `retry`"
                : null;
    }

    /// Ids follow the clock, so that a ledger which has lost records gives none out again.
    private long nextId() {
        return Math.max(book.lastId() + 1, clock.wallMs());
    }

    private <T> CompletableFuture<T> change(SavepointBook next, Supplier<T> answer) {
        report(book.current(), next);
        book = next;
        return ledger.decide(new ClusterRecord.SavepointsChanged(next), answer);
    }

    private static void report(@Nullable SavepointRun running, SavepointBook next) {
        SavepointRun begun = next.current();
        if (running == null && begun != null) {
            LOG.info("The {}savepoint {} begins", begun.stops() ? "final " : "", begun.url());
        }
        for (SavepointRun run : next.runs()) {
            if (running != null && run.id() == running.id() && run.state().isOver()) {
                LOG.info(
                        "The savepoint {} {}",
                        run.url(),
                        run.state() == State.WHOLE ? "is whole" : "has failed: " + run.reason());
            }
        }
    }

    private void change(SavepointBook next) {
        var _ = change(next, () -> next);
    }

    private boolean isRecorded() {
        return !ledger.hasUnread(ClusterRecord.SavepointsChanged.class);
    }

    /// Begins no scheduled savepoint for a moment, so that even a tight schedule leaves a gap for whoever needs one.
    public void holdSchedule() {
        heldUntilMs = clock.nowMs() + NOTICE_MS;
    }

    /// Takes the next step, if one is due.
    public void review() {
        heedRollbacks();
        if (!isRecorded()) {
            return;
        }
        lanes.order(book);
        SavepointRun run = book.current();
        SavepointSchedule schedule = book.schedule();
        Rollback.Stop stop = lanes.stop();
        if (run == null) {
            lanes.endSurvey();
            if (schedule != null
                    && stop == null
                    && book.stoppedMs() == 0
                    && schedule.isDue(clock.wallMs())
                    && clock.nowMs() >= heldUntilMs) {
                long id = nextId();
                change(book.scheduled(schedule.after(clock.wallMs()))
                        .begun(new SavepointRun(id, schedule.urlAt(id), false, State.PREPARING, 0, 0, 0, null)));
            }
        } else if (run.state() != State.SEALING && obstacle() != null) {
            fail(run, requireNonNull(obstacle()));
        } else if (stop != null && !stop.allows(run.stops(), run.timeMs())) {
            fail(run, Outcome.adviceAt(stop.timeMs()));
        } else if (run.state() == State.SAVING
                && schedule != null
                && book.isScheduled(run)
                && schedule.hasLeapt(clock.wallMs())) {
            fail(run, "the clocks were ahead when it began");
        } else if (backlogs != null) {
            awaitBridges(backlogs);
        } else if (locating != null) {
            attempt(run, locating);
        } else if (run.state() == State.SAVING && lanes.areReady()) {
            follow(run, requireNonNull(book.attempt()));
        } else if (run.state() == State.SEALING) {
            reviewSealing(run, requireNonNull(book.attempt()));
        }
    }

    /// A stopped job's ferries have gone on, so it keeps their places from its first attempt for all later ones.
    private void heedRollbacks() {
        SavepointBook.Attempt attempt = book.attempt();
        if (attempt != null && book.stoppedMs() != 0 && lanes.areReady()) {
            Map<Integer, SavepointBook.Bridged> left = lanes.leftOf(attempt.bridged());
            if (!left.equals(attempt.bridged())) {
                change(book.with(left));
            }
        }
    }

    private void awaitBridges(Backlogs awaited) {
        if (lanes.areReady() && awaited.left().isEmpty()) {
            backlogs = null;
            locating = lanes.locateBridges();
        }
    }

    /// A final savepoint comes after every change that a shared table's topic holds by now has taken effect.
    private long timeFor(SavepointRun run, int doublings) {
        long wallMs = doublings == 0 ? clock.wallMs() : presentOfLanesMs();
        long fromMs = ledger.layout().graph().tables().stream()
                .filter(_ -> run.stops())
                .mapToLong(table -> table.effectiveMs(wallMs + Log.SKEW_MS) + 1 - NOTICE_MS)
                .reduce(wallMs, Math::max);
        return cutTimeMs(fromMs, doublings);
    }

    /// The agreed time is behind the lanes' if most nodes have just woken from a suspension. Theirs counts only as far
    /// as a broker's clock shows it too, since they would never get beyond a time that they have leapt to.
    private long presentOfLanesMs() {
        return Math.max(
                clock.wallMs(),
                Math.min(lanes.reachedMs(), brokersMs.get().max().orElse(0)));
    }

    private void attempt(SavepointRun run, Map<Integer, CompletableFuture<SavepointBook.Bridged>> bridges) {
        if (!lanes.areReady()
                || lanes.areReplayingToStop()
                || !bridges.values().stream().allMatch(CompletableFuture::isDone)) {
            return;
        }
        if (bridges.values().stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
            locating = lanes.locateBridges();
            return;
        }
        locating = null;
        Map<Integer, SavepointBook.Bridged> bridged = new TreeMap<>();
        bridges.forEach((stage, located) -> bridged.put(stage, located.resultNow()));
        boolean isFirst = run.state() == State.PREPARING;
        int number = isFirst ? 1 : requireNonNull(book.attempt()).number() + 1;
        boolean isPinned = book.stoppedMs() != 0 || (isFirst && run.timeMs() != 0);

        long timeMs = isPinned ? run.timeMs() : timeFor(run, number - 1);
        SavepointBook.Attempt next = new SavepointBook.Attempt(
                new SaveOrder(nextId(), timeMs, run.url(), run.stops(), lanes.reused()),
                number,
                isPinned,
                book.stoppedMs() == 0 ? bridged : requireNonNull(book.attempt()).bridged());
        change(book.attempting(next).with(run.savingAt(timeMs)));
    }

    private void follow(SavepointRun run, SavepointBook.Attempt attempt) {
        LedgerRecord.Unsaved failure = lanes.failureOf(attempt).orElse(null);
        if (failure == null) {
            SavedJob result = result();
            exportedMs = result == null ? Long.MAX_VALUE : Math.min(exportedMs, clock.nowMs());
            if (result != null && lanes.hasCountedWithin(clock.nowMs() - exportedMs)) {
                conclude(run, attempt);
            }
        } else if (!failure.mayRetry()
                || (attempt.isPinned() && book.stoppedMs() == 0)
                || attempt.number() == MOST_ATTEMPTS) {
            fail(run, failure.reason());
        } else if (book.stoppedMs() == 0
                || Math.abs(clock.wallMs() - attempt.order().id()) >= NOTICE_MS << attempt.number()) {
            // A stopped job is cut again at once, so it first gives a damaged store time to be repaired.
            locating = lanes.locateBridges();
            change(book.with(run.in(State.SAVING, failure.reason())));
        }
    }

    /// Takes the landmarks once every bin has been exported. Only with those does a final savepoint stop the job for
    /// good.
    private void conclude(SavepointRun run, SavepointBook.Attempt attempt) {
        SavedJob result = result();
        LandmarkSurvey.Result found = result == null ? null : lanes.survey(attempt.order(), result, expected);
        if (result == null || found == null) {
            return;
        }
        if (found.flaw() != null) {
            lanes.surveyedLosses().forEach(onLoss);
            fail(run, found.flaw());
        } else {
            change(book.attempting(attempt.with(
                            found.landmarks().stream().map(withHoles).toList()))
                    .with(run.sealing(result)));
        }
    }

    /// A leader of release 0.5.0 leaves no landmarks in the ledger.
    private void reviewSealing(SavepointRun run, SavepointBook.Attempt attempt) {
        Optional<String> reason = whyUnsealable(run, attempt);
        if (reason.isPresent()) {
            fail(run, reason.get());
        } else if (attempt.landmarks() == null && lanes.areReady()) {
            conclude(run, attempt);
        }
    }

    /// A loss may undo what a live savepoint holds. A final one may be the only way on, and its landmarks guard a
    /// restore.
    /// Neither is sealed with counts of fewer channels than its manifest would list.
    private Optional<String> whyUnsealable(SavepointRun run, SavepointBook.Attempt attempt) {
        if (!run.stops() && lanes.isAnyHalted()) {
            return Optional.ofNullable(obstacle());
        }
        return lanes.areReady()
                ? lanes.failureOf(attempt)
                        .map(LedgerRecord.Unsaved::reason)
                        .filter(reason -> !run.stops() || reason.equals(OutgrownException.REASON))
                : Optional.empty();
    }

    private @Nullable SavedJob result() {
        return lanes.resultOf(requireNonNull(book.attempt()), ledger.state().upgrades());
    }

    private void fail(SavepointRun run, String reason) {
        locating = null;
        backlogs = null;
        change(book.with(run.in(State.FAILED, reason)));
    }

    /// What the driver should do next, if anything. It answers with [#onDone].
    public Optional<Chore> chore() {
        SavepointRun run = book.current();
        if (!isRecorded() || !lanes.areReady()) {
            return Optional.empty();
        }
        if (run != null && run.state() == State.PREPARING && locating == null && backlogs == null) {
            return Optional.of(new Chore.Claim(run));
        }
        SavepointBook.Attempt attempt = book.attempt();
        List<Sighting> landmarks = attempt == null ? null : attempt.landmarks();
        if (run != null
                && run.state() == State.SEALING
                && landmarks != null
                && whyUnsealable(run, requireNonNull(attempt)).isEmpty()) {
            return Optional.ofNullable(result())
                    .filter(job -> !job.stopped() || recordStop.test(job.timeMs()))
                    .map(job -> new Chore.Seal(run, job, landmarks));
        }
        return book.expired().map(Chore.Delete::new);
    }

    /// Takes in the outcome of a chore. Any `failure` is in words for an operator.
    public void onDone(Chore chore, @Nullable String failure) {
        SavepointRun run = chore.run();
        switch (chore) {
            case Chore.Delete _ -> {
                undeleted =
                        failure == null ? null : "the old savepoint " + run.url() + " cannot be deleted: " + failure;
                if (failure == null) {
                    change(book.without(run.id()));
                }
            }
            case Chore.Claim _, Chore.Seal _ when !run.equals(book.current()) -> {}
            case Chore.Claim _ when failure != null -> fail(run, failure);
            case Chore.Claim _
            when run.stops() && book.stoppedMs() == 0 && lanes.stop() == null -> backlogs = lanes.backlogs();
            case Chore.Claim _ -> locating = lanes.locateBridges();
            case Chore.Seal _ when failure != null -> onUnsealed(run, failure);
            case Chore.Seal _ -> change(book.with(run.in(State.WHOLE, null)));
        }
    }

    /// A manifest that cannot be written is tried again for a while, since it would otherwise hold up all later
    /// savepoints.
    private void onUnsealed(SavepointRun run, String failure) {
        unsealedMs = run.reason() == null ? clock.nowMs() : Math.min(unsealedMs, clock.nowMs());
        if (clock.nowMs() - unsealedMs >= SEALING_MS) {
            fail(run, failure);
        } else if (run.reason() == null) {
            change(book.with(run.in(State.SEALING, failure)));
        }
    }

    public void close() {
        lanes.endSurvey();
    }

    /// As far as the ledger shows it.
    public SavepointsView view() {
        SavepointBook shown = ledger.state().savepoints();
        SaveOrder order = shown.current() == null || shown.attempt() == null
                ? null
                : shown.attempt().order();
        return new SavepointsView(
                shown.runs().stream()
                        .filter(run -> !run.url().startsWith(SaveOrder.RESIZE))
                        .toList(),
                shown.schedule(),
                shown.stoppedMs(),
                order == null ? 0 : lanes.binsLeft(order, Saving::unsaved),
                order == null ? 0 : lanes.binsLeft(order, Saving::unexported));
    }

    /// Whoever asked for a single savepoint has been told if it failed, but nobody waits for the schedule's.
    public Stream<String> problems() {
        List<String> problems = new ArrayList<>();
        SavepointRun last = book.runs().isEmpty() ? null : book.runs().getLast();
        if (last != null && last.state() == State.SEALING && last.reason() != null) {
            problems.add("the manifest of the savepoint " + last.url() + " cannot be written: " + last.reason());
        }
        if (last != null && last.state() == State.FAILED && book.isScheduled(last)) {
            problems.add("the scheduled savepoint " + last.url() + " has failed: " + last.reason());
        }
        if (last != null && backlogs != null && lanes.areReady() && clock.wallMs() - last.id() > PATIENCE_MS) {
            backlogs.left()
                    .forEach(topic -> problems.add("the final savepoint waits for the bridge of " + topic
                            + ", which has a backlog or an open transaction"));
        }
        if (last != null && last.stops() && last.state() == State.SAVING && book.stoppedMs() == 0) {
            long reachedMs = Math.min(last.timeMs(), clock.wallMs() - PATIENCE_MS);
            lanes.bridgeTimesMs().forEach((topic, timeMs) -> {
                if (timeMs > 0 && timeMs < reachedMs) {
                    problems.add(("the final savepoint waits for the bridge of %s, which is %d s short of its time;"
                                    + " output that gets there sooner stops, unless you give `tidewater savepoint cancel`")
                            .formatted(topic, Math.ceilDiv(last.timeMs() - timeMs, 1000)));
                }
            });
        }
        if (undeleted != null && book.expired().isPresent()) {
            problems.add(undeleted);
        }
        if (lanes.areStoppedUnknown(book)) {
            problems.add(
                    "lanes stand at a final savepoint that the cluster's ledger has lost; if no job has been started from it, take any savepoint to have them go on");
        }
        return problems.stream();
    }
}
