package dev.tidewater.core.coordinator.losses;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.lanes.ParkedBins;
import dev.tidewater.core.coordinator.lanes.Upgrader;
import dev.tidewater.core.coordinator.membership.Member;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.logbook.OutputCount;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.message.CoordinatorMessage.LossNotice;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.resize.Successor;
import dev.tidewater.core.table.FirstLoads;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// A leader's dealings with logs that go back. It reads the [Logbook], and then runs the [Lookout], passes it what
/// writers have found, and carries out any [Acceptance]. Until it has read, it holds every lane.
public final class Losses {
    /// A wait at the start of a term is no news before this.
    private static final long QUIET_MS = 3_000;

    private static final String STOPPED =
            "the job has stopped at a final savepoint, and could repeat a successor's output if it went on;"
                    + " if no job has been or will be started from that savepoint, delete logbook/stopped.1 in the store, and restart the coordinators";

    private static final String UNDONE = "the job is going back to its layout from before a resize; try again shortly";

    private static final String TO_BE_FINISHED =
            "the job is going back to its layout from before a resize; finish that with `tidewater accept-loss --yes`";

    private record Command(Acceptance acceptance, CompletableFuture<List<Loss>> answer) {}

    private final CoordinatorContext context;
    private final List<Lane> lanes;
    private final Consumer<Lane> onHoldChanged;
    private final Supplier<Upgrader> upgrader;
    private final CompletableFuture<List<Logbook.Entry>> entries;
    private final FirstLoadKeeper keeper;
    private final long startMs;
    private final Every termLooks = new Every(1_000);
    private Map<String, Long> compactedToMs = Map.of();
    private long exchangesTerm;
    private @Nullable AcceptanceCopies copies;
    private @Nullable Lookout lookout;
    private @Nullable Command command;
    private @Nullable CompletableFuture<?> stopWritten;
    private CompletableFuture<?> numberWritten = CompletableFuture.allOf();
    private boolean isUndone;

    /// @param onHoldChanged told of each lane that is halted, or in which decisions may be made from now on
    public Losses(
            CoordinatorContext context, List<Lane> lanes, Consumer<Lane> onHoldChanged, Supplier<Upgrader> upgrader) {
        this.context = context;
        this.lanes = lanes;
        this.onHoldChanged = onHoldChanged;
        this.upgrader = upgrader;
        this.entries = context.logbook().read();
        this.keeper = new FirstLoadKeeper(context);
        this.startMs = context.clock().nowMs();
        lanes.forEach(lane -> context.logbookCheckpoints().forget(lane.id()));
        lanes.forEach(lane -> lane.setHold(Lane.Hold.UNSEEN));
    }

    public boolean doWork() {
        if (lookout == null && entries.isDone()) {
            copies = new AcceptanceCopies(context, entries.join());
            lookout = new Lookout(context, lanes, copies.logbook(), entries.join(), onHoldChanged);

            lookout.logbook()
                    .accepted()
                    .forEach(each ->
                            context.roster().expectRestartsSince(context.clock().wallMs() - each.wallMs()));
        }
        if (lookout != null) {
            lookout.onCompactedTo(compactedToMs);
            keeper.advance(lookout);
            for (WorkerMessage.Witnessed loss :
                    context.board().losses.take(lookout.logbook().acceptances())) {
                lookout.onLoss(loss.lost(), loss.acceptances());
            }
        }
        if (command != null && isOver(command)) {
            command = null;
        }
        if (termLooks.isDue(context.clock().nowMs())) {
            lookAtExchanges();
        }
        if (copies != null) {
            copies.advance();
        }
        return lookout != null && lookout.doWork();
    }

    private boolean isOver(Command running) {
        try {
            isUndone = running.acceptance().hasHandedOver();
            if (isUndone || ready().logbook().stopped() != null) {
                running.acceptance().close();
                running.answer()
                        .completeExceptionally(new RefusedException(
                                RefusedException.Kind.NOT_LEADER, isUndone ? UNDONE : whyStopped()));
                return true;
            }
            if (!running.acceptance().advance()) {
                return false;
            }
            upgrader.get().announceAgain();
            running.answer().complete(ready().logbook().losses());
        } catch (CompletionException e) {
            running.acceptance().close();
            // A failure of Kafka may pass, and all bins are waiting by now.
            boolean isWorthRepeating = e.getCause() != null && hasBegun();
            running.answer()
                    .completeExceptionally(new RefusedException(
                            isWorthRepeating ? RefusedException.Kind.NOT_LEADER : RefusedException.Kind.INVALID,
                            "the job cannot go on yet: " + e.getMessage()));
        }
        return true;
    }

    /// An evicted writer may wake in a scan that its successor has finished, so what that finds expired is no loss.
    /// One that has only been halted is still heard, so that one acceptance covers all lanes.
    public void onHeartbeat(Member member) {
        boolean isReplaced = member.isEvicted() && !member.isExcused();
        for (WorkerMessage.Problem problem : member.heartbeat().problems()) {
            WorkerMessage.Witnessed loss = problem.loss();
            if (lookout != null && loss != null && !(loss.lost().expired() && isReplaced)) {
                lookout.onLoss(loss.lost(), loss.acceptances());
            }
        }
    }

    /// Takes in what this coordinator's own log has found, just before it starts afresh.
    public void onOwnLoss(Sighting lost) {
        if (lookout != null && !lost.partition().equals(context.layout().pulse())) {
            lookout.onLoss(lost, lookout.logbook().acceptances());
        }
    }

    /// See [Lookout#clear].
    public BooleanSupplier clear(Lane lane) {
        return lookout != null ? lookout.clear(lane) : () -> mayRecordFence(lane);
    }

    private boolean mayRecordFence(Lane lane) {
        return lookout != null && lookout.mayRecordFence(lane);
    }

    /// For a writer that reads these lanes, or null until the logbook has been read.
    public @Nullable LossNotice notice(Set<LaneId> read) {
        return lookout == null
                ? null
                : new LossNotice(
                        lookout.logbook().acceptances(),
                        lookout.halted().stream()
                                .map(Lane::id)
                                .filter(read::contains)
                                .toList(),
                        // Writers read old output only after an acceptance.
                        lookout.logbook().acceptances() == 0
                                ? List.of()
                                : lookout.logbook().givenUp(),
                        lookout.logbook().setBacks(),
                        lookout.hasLostNothing());
    }

    /// The highest term that an exchange's checkpoint names, or any lane if the cluster's ledger has gone back. They
    /// ignore lower ones.
    public long forgottenTerm() {
        if (lookout == null || lookout.logbook().lossIn(context.layout().clusterLedger()) == null) {
            return exchangesTerm;
        }
        return lanes.stream().mapToLong(lane -> lane.ledger().term()).reduce(exchangesTerm, Math::max);
    }

    /// A lane that is quiet has this leader's term, so a later one there is not that of a successor.
    private void lookAtExchanges() {
        exchangesTerm = lanes.stream()
                .filter(lane -> lane.isQuiet()
                        && context.layout().stage(lane.id().stage()).kind() == Stage.Kind.EXCHANGE)
                .flatMap(lane -> lane.ledger().groups().stream())
                .mapToLong(group -> group.status().current().term())
                .max()
                .orElse(0);
    }

    public List<Loss> list() {
        Logbook logbook = ready().logbook();
        List<Loss> all = Stream.concat(
                        ready().losses(),
                        divergences().stream()
                                .map(lost -> new Logbook.Found(
                                        logbook.acceptances(), context.clock().wallMs(), lost))
                                .map(found -> Loss.of(found, null)))
                .toList();
        if (all.stream().allMatch(loss -> loss.acceptedMs() != null)) {
            demandFirstLook();
        }
        return all;
    }

    public List<OutputCount> outputCounts() {
        if (ready().logbook().open().isEmpty()) {
            demandFirstLook();
        }
        List<OutputCount> own = OutputCounts.of(context.layout(), lanes, ready().logbook());
        List<OutputCount> others = ready().lineage().counts();
        if (others == null) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the store has not given the counts from before the last resize");
        }
        return Stream.concat(others.stream(), own.stream()).toList();
    }

    /// Comes before any answer that no loss is open.
    private void demandFirstLook() {
        if (!ready().hasLookedAtAll()) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER,
                    "the leader has not looked at every partition yet; try again shortly");
        }
    }

    /// A loss that nobody saw shows only as bins whose replay differs from what was sent. So does a job that is not
    /// deterministic, and that can be mended. They are therefore recorded only on an operator's word, and never
    /// along with another loss.
    private List<Sighting> divergences() {
        if (!ready().logbook().open().isEmpty()) {
            return List.of();
        }
        return lanes.stream()
                .flatMap(lane -> Stream.ofNullable(divergenceIn(lane)))
                .toList();
    }

    private @Nullable Sighting divergenceIn(Lane lane) {
        BinSet bins = context.roster().responsive().stream()
                .flatMap(member -> member.heartbeat().problems().stream())
                .filter(problem -> lane.id().equals(problem.lane()) && problem.needsRollback())
                .map(WorkerMessage.Problem::bins)
                .reduce(BinSet.EMPTY, BinSet::union);
        if (bins.isEmpty()) {
            return null;
        }
        return Sighting.divergedFrom(
                context.layout().stage(lane.id().stage()).partition(lane.id().index()),
                bins.stream()
                        .mapToLong(bin -> lane.ledger().status(bin).current().offset())
                        .min()
                        .orElseThrow(),
                bins);
    }

    /// Records that some bins' output no longer follows from their lane's records from an offset on. That halts the
    /// lane until [#accept] has taken the job back to before the offset.
    public void disown(LaneId lane, BinSet bins, long offset) {
        Partition input = inputOf(lane);
        ready().onLoss(
                        Sighting.divergedFrom(input, offset, bins),
                        ready().logbook().acceptances());
    }

    /// Gives up the output that counts on skipped inputs, and answers as [#accept] does. A refusal changes nothing.
    public CompletableFuture<List<Loss>> abandon(List<ParkedBins.Forced> inputs, Recovery recovery) {
        if (!ready().logbook().open().isEmpty() || command != null) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID, "a loss is open; first see `tidewater accept-loss`");
        }
        List<Sighting> divergences = inputs.stream()
                .map(input -> Sighting.divergedFrom(
                        inputOf(input.lane()), input.offset(), BinSet.of(IntStream.of(input.bin()))))
                .toList();
        boolean hasPoint = ready().points().candidatesAfter(divergences).stream()
                .map(RestorePoint::keepOffsets)
                .anyMatch(kept -> inputs.stream()
                        .allMatch(input -> kept.getOrDefault(inputOf(input.lane()), Long.MAX_VALUE) <= input.offset()));
        boolean hasFormerPoint = ready().lineage()
                .points()
                .map(RestorePoint::keepOffsets)
                .anyMatch(kept -> inputs.stream()
                        .allMatch(input -> kept.getOrDefault(inputOf(input.lane()), Long.MIN_VALUE) <= input.offset()));
        if (recovery.equals(Recovery.GO_BACK) && !hasPoint && !hasFormerPoint) {
            throw new RefusedException(
                    RefusedException.Kind.INVALID,
                    "no restore point is known to be from before the input; add --keep-state to go on from the newest checkpoints");
        }
        inputs.stream()
                .collect(Collectors.groupingBy(ParkedBins.Forced::lane, TreeMap::new, Collectors.toList()))
                .forEach((lane, own) -> disown(
                        lane,
                        BinSet.of(own.stream().mapToInt(ParkedBins.Forced::bin)),
                        own.stream().mapToLong(ParkedBins.Forced::offset).min().orElseThrow()));
        return acceptHere(recovery);
    }

    /// The same as [#accept], for a command that a former layout could not be given again.
    public CompletableFuture<List<Loss>> acceptHere(Recovery recovery) {
        CompletableFuture<List<Loss>> answer = new CompletableFuture<>();
        var _ = accept(recovery)
                .handle((losses, failure) -> failure == null
                        ? answer.complete(losses)
                        : answer.completeExceptionally(
                                isUndone
                                        ? new RefusedException(RefusedException.Kind.INVALID, TO_BE_FINISHED)
                                        : failure));
        return answer;
    }

    private Partition inputOf(LaneId lane) {
        return context.layout().stage(lane.stage()).partition(lane.index());
    }

    /// The same as the other, for a caller that may ask again. It accepts nothing once more losses have been accepted
    /// than that caller had seen.
    public CompletableFuture<List<Loss>> accept(Recovery recovery, long after) {
        List<Loss> all = ready().logbook().losses();
        return Loss.countAccepted(all) > after ? CompletableFuture.completedFuture(all) : accept(recovery);
    }

    /// Answers with every loss that there has been.
    public CompletableFuture<List<Loss>> accept(Recovery recovery) {
        if (isUndone) {
            throw new RefusedException(RefusedException.Kind.NOT_LEADER, UNDONE);
        }
        if (ready().logbook().stopped() != null) {
            throw new RefusedException(RefusedException.Kind.INVALID, whyStopped());
        }
        divergences().forEach(lost -> ready().onLoss(lost, ready().logbook().acceptances()));
        if (ready().logbook().open().isEmpty() && !hasBegun() && !(recovery instanceof Recovery.SetBack)) {
            demandFirstLook();
            throw new RefusedException(RefusedException.Kind.INVALID, "there is no loss to accept");
        }
        if (command != null && !command.acceptance().recovery().equals(recovery)) {
            throw new RefusedException(RefusedException.Kind.INVALID, "the losses are being accepted in another way");
        }
        if (command == null) {
            command = new Command(
                    new Acceptance(context, ready(), requireNonNull(copies), upgrader.get(), recovery),
                    new CompletableFuture<>());
        }
        return command.answer();
    }

    public FormerValues.Need needOfFormerValues() {
        return lookout == null ? FormerValues.Need.UNKNOWN : FormerValues.need(context.layout(), lookout);
    }

    /// Hears, for each compacted sink, the time after which Kafka has compacted none of its records.
    public void onCompactedTo(Map<String, Long> timesMs) {
        compactedToMs = timesMs;
    }

    /// Has the store note that the job has stopped for good, and returns whether that is durable.
    public boolean recordStop(Logbook.Stopped stop) {
        if (lookout != null && stopWritten == null) {
            lookout.logbook().add(stop);
            stopWritten = context.logbook().write(stop);
        }
        return stopWritten != null && stopWritten.isDone();
    }

    /// Takes in a loss that the leader has found since the last acceptance.
    public void onFound(Sighting lost) {
        ready().onLoss(lost, ready().logbook().acceptances());
    }

    /// See [SinkPatrol#withHoles].
    public Sighting withHoles(Sighting last) {
        return ready().patrol().withHoles(last);
    }

    /// See [Logbook#expected]. It must not be called while any lane is held.
    public List<Sighting> expected() {
        return ready().logbook().expected();
    }

    /// The same for a takeover that has been decided. A new leader may have to wait for the final counts, unless a loss
    /// keeps them from coming.
    public boolean recordTakeover(ResizeRun run) {
        if (lookout == null || lookout.logbook().isUndone(run)) {
            return false;
        }
        if (lookout.logbook().stopped() != null) {
            return stopWritten == null || stopWritten.isDone();
        }
        if (!lookout.lineage().isKnown()
                || lanes.stream()
                        .anyMatch(lane -> !lane.isOpen()
                                || (lane.ledger().lacksFinalCounts() && lane.hold() != Lane.Hold.HALTED))) {
            return false;
        }
        JobSpec spec = context.layout().spec();
        Takeover own = lanes.getFirst().ledger().takeover();
        Logbook.Estate estate = new Logbook.Estate(
                own == null ? spec : Successor.takingOver(spec, own),
                Stream.concat(
                                Stream.ofNullable(lookout.lineage().counts()).flatMap(List::stream),
                                OutputCounts.finalOf(context.layout(), lanes, lookout.logbook()))
                        .toList());
        return recordStop(new Logbook.Stopped(requireNonNull(run.pause()).wallMs(), run, estate));
    }

    /// Has the store note that a resize has an incarnation, and returns whether that is durable.
    public boolean recordIncarnation(int incarnation) {
        if (lookout == null) {
            return false;
        }
        if (lookout.logbook().lastIncarnation() < incarnation) {
            Logbook.Numbered entry = new Logbook.Numbered(incarnation);
            lookout.logbook().add(entry);
            numberWritten = context.logbook().write(entry);
        }
        return numberWritten.isDone();
    }

    /// See [Logbook#lastIncarnation].
    public int lastIncarnation() {
        return ready().logbook().lastIncarnation();
    }

    public FirstLoads firstLoads() {
        return keeper.loads;
    }

    public List<Logbook.Gaps> gaps() {
        return ready().logbook().gaps();
    }

    public List<Logbook.Accepted> accepted() {
        return ready().logbook().accepted();
    }

    /// Whether the driver has to make a former layout the job again.
    public boolean isUndone() {
        return isUndone;
    }

    /// Whether the store may know of such a stop, and the cluster's ledger not.
    public boolean mayHaveLostStop() {
        return lookout == null || lookout.hasLostStop();
    }

    private String whyStopped() {
        Logbook.Stopped stop = ready().logbook().stopped();
        return stop != null && stop.resize() != null
                ? "the job has been resized, and the coordinators are going over to its new layout; try again shortly"
                : STOPPED;
    }

    private boolean hasBegun() {
        return ready().logbook().begun() != null;
    }

    private Lookout ready() {
        if (lookout == null) {
            throw new RefusedException(
                    RefusedException.Kind.NOT_LEADER, "the leader has not read the store yet; try again shortly");
        }
        return lookout;
    }

    /// Whether something waits for it that no message will announce.
    public boolean isAwaited() {
        return command != null || (lookout == null && context.clock().nowMs() - startMs < QUIET_MS);
    }

    public Stream<String> problems() {
        boolean isLate = context.clock().nowMs() - startMs >= QUIET_MS;
        if (lookout == null) {
            return isLate ? Stream.of("no bin changes hands until the leader can read the store") : Stream.empty();
        }
        return Stream.of(
                        lookout.problems(),
                        Stream.of(lookout.logbook().stopMs())
                                .filter(stopMs -> stopMs != Long.MAX_VALUE
                                        && !context.ledger().state().hasStopped())
                                .map(Outcome::adviceAt),
                        Stream.of(whyStopped()).filter(_ -> mayHaveLostStop()),
                        Stream.of(
                                        "an acceptance was cut short, so all bins have stopped; give `tidewater accept-loss --yes` with the same options to end it")
                                .filter(_ -> hasBegun() && command == null && !isUndone),
                        Stream.of(UNDONE).filter(_ -> isUndone),
                        lookout.logbook().open().stream()
                                .map(found -> found.lost().lossText()
                                        + ", so the bins that use it have stopped; see `tidewater accept-loss`"),
                        lookout.unseen()
                                .filter(_ -> isLate)
                                .map(lane -> "no bin of lane %s changes hands until the leader can read its partitions"
                                        .formatted(lane.id())))
                .flatMap(Function.identity());
    }

    public void close() {
        keeper.close();
        entries.cancel(false);
        numberWritten.cancel(false);
        if (stopWritten != null) {
            stopWritten.cancel(false);
        }
        if (copies != null) {
            copies.close();
        }
        if (lookout != null) {
            lookout.close();
        }
        if (command != null) {
            command.acceptance().close();
            command.answer()
                    .completeExceptionally(new RefusedException(
                            RefusedException.Kind.NOT_LEADER,
                            "the coordinator stopped leading before the loss was accepted; check, and try again"));
        }
    }
}
