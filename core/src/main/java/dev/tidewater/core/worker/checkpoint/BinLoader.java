package dev.tidewater.core.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.Bin;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.schedule.Share;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Loads a lane's bins from checkpoints, going back to an earlier one when a checkpoint is damaged. A bin that has had
/// to go back to the lane's start keeps trying its checkpoints meanwhile, since they may be repaired.
///
/// A bin does not go back across an accepted loss, but waits for the repair. Its checkpoint may count the output of
/// lost input, and with a lower count it would take new output for repeats.
///
/// Nor does it go back to before a rejection that the ledger has forgotten. That input might succeed this time.
///
/// A bridge's bin has no state, so it needs no files.
public final class BinLoader implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BinLoader.class);
    private static final long FIRST_RETRY_MS = 500;
    private static final long LAST_RETRY_MS = 5_000;
    /// Reading so much of a bin's timers and windows costs about what an event does.
    private static final int STORED_BYTES_PER_ITEM = 256;

    /// @param isStored whether the bins come from the store; otherwise the ledger says all that they have
    /// @param apart the one bin that it is for, if that is to share no cursor
    private record Source(
            Checkpoint checkpoint,
            boolean isStored,
            StateBackend.Urgency urgency,
            @Nullable Holding apart) {}

    /// @param opened the first of the result's bins, with their timers and windows read
    private record Load(
            Source source,
            List<Holding> holdings,
            CompletableFuture<List<StateBackend.Restored>> result,
            List<Bin> opened) {
        boolean isOpening() {
            return result.state() == Future.State.SUCCESS && opened.size() < holdings.size();
        }
    }

    /// How often each checkpoint has failed a bin. Damage to a local file alone is cured by loading it again.
    private static final class Failures {
        final Map<CheckpointId, Integer> counts = new HashMap<>();
        /// Whether a copy was open when its damage showed, so that its counts may be in use.
        boolean wasOpen;
        /// Whether it has been without anything to load since it last had a copy. That outlasts a retry.
        boolean isStranded;

        long lastMs;
        long waitMs = FIRST_RETRY_MS;
    }

    private final WriterContext context;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final Function<Checkpoint, Cursor> newCursor;
    private final Set<Holding> wanted = new LinkedHashSet<>();
    /// Those that have nothing to load until a checkpoint is repaired.
    private final Set<Holding> stranded = new LinkedHashSet<>();
    /// For each holding that is being loaded, the load that counts. Any other has been overtaken.
    private final Map<Holding, Load> awaited = new HashMap<>();

    private final List<Load> loads = new ArrayList<>();
    private final Map<Holding, Failures> failures = new HashMap<>();

    public BinLoader(WriterContext context, LaneId lane, LaneLedger ledger, Function<Checkpoint, Cursor> newCursor) {
        this.context = context;
        this.lane = lane;
        this.ledger = ledger;
        this.newCursor = newCursor;
    }

    /// Discards whatever copy the holding has, and loads another.
    public void load(Holding holding) {
        holding.unload();
        awaited.remove(holding);
        wanted.add(holding);
    }

    /// The same, unless the copy that it has or awaits builds on this checkpoint.
    public void loadUnlessFrom(Holding holding, CheckpointId checkpoint) {
        Holding.Copy copy = holding.copy();
        Load load = awaited.get(holding);
        boolean isFromIt = copy != null
                ? copy.base.equals(checkpoint)
                : load != null && load.source().checkpoint().id().equals(checkpoint);
        if (!isFromIt) {
            load(holding);
        }
    }

    public void forget(Holding holding) {
        holding.unload();
        awaited.remove(holding);
        wanted.remove(holding);
        stranded.remove(holding);
        failures.remove(holding);
    }

    /// Loads a bin again if its copy reports damage, or if it is time to see whether its checkpoints are repaired.
    public void checkDamage(Holding holding) {
        Holding.Copy copy = holding.copy();
        if (copy == null) {
            return;
        }
        String damage = copy.bin.cells().damage();
        if (damage != null) {
            LOG.warn("Loading bin {} of lane {} again: {}", holding.number, lane, damage);
            fail(holding, copy.base, 1).wasOpen = true;
            load(holding);
        } else if (copy.base.equals(CheckpointId.ORIGIN) || copy.cursor.gap() != null) {
            retryIfDue(holding);
        }
    }

    /// Those that a checkpoint has failed, and for which [#checkDamage] therefore has to be called now and then.
    public Set<Holding> failed() {
        return failures.keySet();
    }

    /// The bin keeps its copy until a better one is open.
    private void retryIfDue(Holding holding) {
        Failures failed = failures.get(holding);
        if (failed != null
                && context.clock().nowMs() - failed.lastMs >= failed.waitMs
                && !awaited.containsKey(holding)
                && gainsFrom(holding, ledger.status(holding.number).current())) {
            failed.counts.clear();
            failed.waitMs = Math.min(2 * failed.waitMs, LAST_RETRY_MS);
            wanted.add(holding);
        }
    }

    private static boolean gainsFrom(Holding holding, Checkpoint checkpoint) {
        return holding.copy() == null || holding.copy().cursor.position() < checkpoint.offset();
    }

    /// Has a follower start again from the current checkpoint instead of its own. Returns false if it cannot.
    public boolean skipToCurrent(Holding holding) {
        BinStatus status = ledger.status(holding.number);
        long me = context.writer().id();
        Checkpoint pin = status.pins().get(me);
        if (pin != null && !pin.equals(status.current()) && !status.isHeadedBy(me)) {
            fail(holding, pin.id(), 2); // Otherwise it is the first choice again, once the copy is gone.
        }
        Source source = sourceOf(holding);
        if (source != null && source.checkpoint().equals(status.current())) {
            load(holding);
        }
        return holding.copy() == null;
    }

    private Failures fail(Holding holding, CheckpointId checkpoint, int weight) {
        Failures failed = failures.computeIfAbsent(holding, _ -> new Failures());
        failed.counts.merge(checkpoint, weight, Integer::sum);
        failed.lastMs = context.clock().nowMs();
        return failed;
    }

    public boolean doWork() {
        stranded.forEach(this::retryIfDue);
        boolean worked = !wanted.isEmpty();
        if (worked) {
            Map<Source, List<Holding>> groups = new LinkedHashMap<>();
            for (Holding holding : wanted) {
                Source source = sourceOf(holding);
                stranded.remove(holding);
                if (source == null) {
                    stranded.add(holding);
                    failures.computeIfAbsent(holding, _ -> new Failures()).isStranded = true;
                } else if (gainsFrom(holding, source.checkpoint())) {
                    groups.computeIfAbsent(source, _ -> new ArrayList<>()).add(holding);
                }
            }
            wanted.clear();
            groups.forEach(this::start);
        }
        for (int i = loads.size() - 1; i >= 0; i--) {
            Load load = loads.get(i);
            boolean isDone = load.result().isDone();
            if (isDone && load.isOpening()) {
                context.scheduler().submit(Share.LOADS, items -> openSome(load, items));
            } else if (isDone) {
                finish(loads.remove(i));
                worked = true;
            }
        }
        return worked;
    }

    /// One load may bring a hundred thousand timers and windows. Its bins join their cursor only once all are open.
    private boolean openSome(Load load, int items) {
        boolean hasWork = load.isOpening();
        for (int left = items; left > 0 && load.isOpening(); ) {
            int index = load.opened().size();
            StateBackend.Restored restored = load.result().resultNow().get(index);
            Bin bin = newBin(load.holdings().get(index), restored.state());
            load.opened().add(bin);
            bin.restore(restored.extra());
            left -= 1 + restored.extra().remaining() / STORED_BYTES_PER_ITEM;
        }
        return hasWork;
    }

    /// Only a head tenure can rely on the current checkpoint staying current. Any other holder starts from its pin.
    /// Returns null if the bin has to wait for a repair.
    private @Nullable Source sourceOf(Holding holding) {
        BinStatus status = ledger.status(holding.number);
        long me = context.writer().id();
        Checkpoint first = status.isHeadedBy(me)
                ? status.current()
                : requireNonNull(status.pins().get(me));
        if (context.layout().stage(lane.stage()).kind() == Stage.Kind.BRIDGE) {
            return new Source(status.current(), false, StateBackend.Urgency.NOW, null);
        }
        Stream<Checkpoint> candidates =
                Stream.concat(Stream.of(first, status.current(), status.previous()), status.recalled().stream());
        Failures failed = failures.get(holding);
        Optional<Checkpoint> usable = candidates
                .filter(candidate -> ledger.rejections().suffice(holding.number, candidate))
                .filter(candidate -> failed == null || failed.counts.getOrDefault(candidate.id(), 0) < 2)
                .filter(candidate -> gainsFrom(holding, candidate))
                .filter(candidate -> candidate.equals(first) || canStandIn(candidate, status, failed))
                .findFirst();
        if (usable.isEmpty()
                && (!startsEmpty()
                        || hasForgottenRejections(holding)
                        || !canStandIn(ledger.origin(), status, failed))) {
            return null;
        }
        return new Source(
                usable.orElse(ledger.origin()),
                usable.isPresent() && !usable.get().id().equals(CheckpointId.ORIGIN),
                holding.isAssigned() ? StateBackend.Urgency.NOW : StateBackend.Urgency.PACED,
                holding.isApart() ? holding : null);
    }

    /// The first checkpoint of a restored job has files, which are kept only as any other checkpoint's are.
    private boolean startsEmpty() {
        return ledger.origin().id().equals(CheckpointId.ORIGIN);
    }

    private boolean hasForgottenRejections(Holding holding) {
        return !ledger.rejections().suffice(holding.number, ledger.origin());
    }

    /// The assigned bins that wait for a repair, and whose replay would have to decide on rejected inputs again.
    public BinSet unreplayable() {
        return BinSet.of(failures.entrySet().stream()
                .filter(each -> each.getValue().isStranded)
                .map(Map.Entry::getKey)
                .filter(holding -> holding.isAssigned() && holding.copy() == null && hasForgottenRejections(holding))
                .mapToInt(holding -> holding.number));
    }

    private boolean canStandIn(Checkpoint standIn, BinStatus status, @Nullable Failures failed) {
        return !skipsLostInput(standIn, status, failed)
                && (standIn.equals(status.current()) || !predatesCodecs(standIn));
    }

    /// Today's codecs may compute another past from there. `migrate` has tried only the checkpoint that was current.
    private boolean predatesCodecs(Checkpoint checkpoint) {
        JobSpec spec = context.layout().spec();
        return spec.hadOtherCodecs()
                && Math.max(checkpoint.takenMs(), checkpoint.timeMs())
                        <= spec.migrationOrNone().atMs();
    }

    /// Whether a stand-in for the damaged current checkpoint may lack lost input which that has. The leader has judged
    /// a recalled one, but cannot know that the bin had opened a later one.
    private boolean skipsLostInput(Checkpoint standIn, BinStatus status, @Nullable Failures failed) {
        Checkpoint current = status.current();
        return failed != null
                && failed.counts.getOrDefault(current.id(), 0) >= 2
                && (failed.wasOpen || !status.recalled().contains(standIn))
                && ledger.rewinds().liesBetween(lane.index(), standIn.offset(), current.offset());
    }

    private void start(Source source, List<Holding> holdings) {
        holdings.sort(Comparator.comparingInt(holding -> holding.number));
        if (!source.isStored()) {
            startEmpty(source.checkpoint(), holdings);
            return;
        }
        CheckpointId id = source.checkpoint().id();
        BinSet bins = BinSet.of(holdings.stream().mapToInt(holding -> holding.number));
        Load load = new Load(
                source, holdings, context.state().restore(lane, id, bins, source.urgency()), new ArrayList<>());
        loads.add(load);
        holdings.forEach(holding -> awaited.put(holding, load));
    }

    /// Such copies build on no files, wherever they start.
    private void startEmpty(Checkpoint checkpoint, List<Holding> holdings) {
        Cursor cursor = newCursor.apply(checkpoint);
        for (Holding holding : holdings) {
            holding.unload();
            Bin bin = newBin(holding, context.state().empty(lane, holding.number));

            install(holding, bin, cursor, CheckpointId.ORIGIN, 0);
        }
        cursor.checkWarmth();
    }

    private void finish(Load load) {
        Checkpoint checkpoint = load.source().checkpoint();
        if (load.result().isCompletedExceptionally()) {
            if (!(load.result().exceptionNow() instanceof DamagedCheckpointException damage)) {
                throw new IllegalStateException(
                        "could not load lane " + lane, load.result().exceptionNow());
            }
            if (load.holdings().getFirst().copy() == null) {
                LOG.warn("Going back past checkpoint {} of lane {}: {}", checkpoint.id(), lane, damage.getMessage());
            }
            for (Holding holding : load.holdings()) {
                if (awaited.remove(holding, load)) {
                    fail(holding, checkpoint.id(), damage.spared().contains(holding.number) ? 0 : 2);
                    wanted.add(holding);
                }
            }
            return;
        }
        Cursor cursor = newCursor.apply(checkpoint);
        Iterator<Holding> holdings = load.holdings().iterator();
        for (Bin bin : load.opened()) {
            Holding holding = holdings.next();
            if (awaited.remove(holding, load) && gainsFrom(holding, checkpoint)) {
                holding.unload();
                install(holding, bin, cursor, checkpoint.id(), checkpoint.purgedThrough());
            } else {
                bin.close();
            }
        }
    }

    private Bin newBin(Holding holding, BinState cells) {
        Stage stage = context.layout().stage(lane.stage());
        return new Bin(cells, stage, context.agendas(), holding);
    }

    private void install(Holding holding, Bin bin, Cursor cursor, CheckpointId base, int purgedThrough) {
        bin.erasing.inherit(Resizing.erasedBefore(context.layout().spec()));
        bin.erasing.onPurged(purgedThrough);
        holding.install(new Holding.Copy(bin, cursor, base));
        cursor.add(holding);
        Optional.ofNullable(failures.get(holding)).ifPresent(failed -> failed.isStranded = false);

        if (holding.isAssigned()) {
            context.state().hurry(bin.cells());
        }
    }

    public boolean isIdle() {
        return loads.isEmpty() && wanted.isEmpty();
    }

    @Override
    public void close() {
        for (Load load : loads) {
            if (!load.result().cancel(false) && !load.result().isCompletedExceptionally()) {
                load.opened().forEach(Bin::close);
                load.result().resultNow().stream()
                        .skip(load.opened().size())
                        .forEach(restored -> restored.state().close());
            }
        }
        loads.clear();
    }
}
