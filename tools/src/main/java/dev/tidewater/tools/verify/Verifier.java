package dev.tidewater.tools.verify;

import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.ledger.Footing;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.Erasure;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.store.CheckpointStore;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.Tasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;

/// Checks a job's logs, or one shard of them, from the job's start up to a moment. It is used once.
///
/// The first pass runs each input lane through the reference. The second checks the forwards and the later stages,
/// from what the first passes of all shards have spooled.
public final class Verifier {
    private final Scope scope;
    private final Shard shard;

    /// For a job whose code and parameters never change.
    public Verifier(Layout layout, Logs logs, Spool spool, Shard shard, Duration patience) {
        this(layout, version -> firstCode(layout, version), logs, spool, shard, patience);
    }

    private static Graph firstCode(Layout layout, JobVersion version) {
        if (version.id().equals(JobVersion.FIRST_ID)) {
            return layout.graph();
        }
        throw new IllegalStateException(
                "the job has been upgraded, and this check lacks its version " + version.number());
    }

    /// @param versions gives the job's later versions' operators
    /// @param patience how long to wait for a further output while some are due
    public Verifier(
            Layout layout,
            Function<JobVersion, Graph> versions,
            Logs logs,
            Spool spool,
            Shard shard,
            Duration patience) {
        this.shard = shard;
        scope = new Scope(
                layout,
                versions,
                new LaneErasures(layout),
                logs,
                new Notes(layout),
                spool,
                patience,
                new HashMap<>(),
                new AtomicReference<>(Optional.empty()),
                new ArrayList<>(),
                new HashSet<>(),
                new AtomicLong(Long.MAX_VALUE),
                new AtomicReference<>(Compaction.ANYWHERE),
                new ConcurrentHashMap<>(),
                new ConcurrentHashMap<>(),
                new CompletableFuture<>(),
                new AtomicInteger(),
                new AtomicReference<>(Optional.empty()),
                new Verdict.Builder());
    }

    /// Says where it finds the erasures of the job's versions.
    public Verifier erasingBy(Function<Erasure.Ref, Erasure> stored) {
        scope.erasures().readFrom(stored);
        return this;
    }

    /// Has the lanes whose ledgers begin with checkpoints start from those. The store is asked for only if any does.
    public Verifier startingFrom(Supplier<CheckpointStore> store) {
        Ledgers ledgers = new Ledgers(scope.layout(), scope.logs());
        CheckpointStore opened = null;
        for (LaneId lane : scope.notes().inputLanes()) {
            List<Footing.Start> starts = shard.has(lane.index()) ? ledgers.firstCheckpoints(lane) : List.of();
            if (!starts.isEmpty()) {
                opened = opened == null ? store.get() : opened;
                scope.starts().put(lane, new LaneStart(scope.layout(), lane, starts, opened));
            }
        }
        return this;
    }

    /// Has it start from the savepoint that the job was started from, or from one that the job has taken.
    public Verifier startingAt(Savepoint savepoint) {
        scope.saved().set(Optional.of(new SavedStart(savepoint, scope.layout(), scope::graphOf)));
        return this;
    }

    /// Has it compare the output that stands with a run over the input that these losses have left.
    Verifier after(List<Logbook.Accepted> accepted) {
        scope.accepted().addAll(accepted);
        return this;
    }

    /// Has it take all output of the layouts with these incarnations for abandoned.
    Verifier without(Set<Integer> undone) {
        scope.undone().addAll(undone);
        return this;
    }

    /// Has it expect all output from before a final savepoint's time, and none from then on.
    Verifier stoppingAt(long timeMs) {
        scope.stoppedMs().set(timeMs);
        return this;
    }

    /// Has it excuse only those gaps in compacted sinks that this explains.
    Verifier excusing(Compaction compaction) {
        scope.compaction().set(compaction);
        return this;
    }

    /// Checks all that the logs hold now.
    public Verdict check() throws InterruptedException {
        endHere();
        return run(Runtime.getRuntime().availableProcessors());
    }

    /// Keeps up with a running job until another thread calls [#endHere].
    public Verdict follow() throws InterruptedException {
        return run(scope.layout().lanes().size());
    }

    /// Fixes the end of the check at what the logs hold now.
    public void endHere() {
        try {
            scope.ends().complete(Ends.fix(scope.layout(), scope.logs()));
        } catch (RuntimeException e) {
            scope.ends().completeExceptionally(e);
            throw e;
        }
    }

    /// Why a finished check's findings may be the reference's fault and not the job's, if they may.
    Optional<String> doubt() {
        if (!Logbook.setBacks(scope.accepted()).isEmpty()) {
            return scope.verdict().build().findings().stream()
                    .findFirst()
                    .map(
                            "the check has a finding (%s), but the job's time was set back, and the reference does not know the new times of bridged records, tables' changes, upgrades and handoffs"
                                    ::formatted);
        }
        if (!scope.verdict().hasOnlyDifferences()) {
            return Optional.empty();
        }
        if (RecordedDecisions.haveGrown(scope)) {
            return Optional.of(
                    "the output differs from the reference's (%s), but the cluster rejected an input during the check, which the reference may have run by then. Run it again"
                            .formatted(scope.verdict().build().findings().getFirst()));
        }
        if (scope.layout().spec().format() != Formats.FIRST
                || scope.saved().get().isPresent()) {
            return Optional.empty();
        }
        return Optional.of(
                "the output differs from the reference's (%s), but the job's past was computed with the codecs of 0.1.0, which the reference lacks. Take a savepoint, and check from there on with --from"
                        .formatted(scope.verdict().build().findings().getFirst()));
    }

    /// The verdict of a check that broke off, if it had found a fault by then.
    Optional<Verdict> failureBefore(String obstacle) {
        scope.verdict().unjudged("all that was left when the check broke off, since " + obstacle);
        return Optional.of(scope.verdict().build()).filter(verdict -> !verdict.passed());
    }

    private Verdict run(int firstPassThreads) throws InterruptedException {
        try (RecordedTables tables = new RecordedTables(scope)) {
            scope.tables()
                    .set(Optional.of(tables)
                            .filter(_ -> !scope.layout().tableLogs().isEmpty()));
            return runPasses(firstPassThreads);
        }
    }

    private Verdict runPasses(int firstPassThreads) throws InterruptedException {
        List<Optional<ForwardCheck>> forwards;
        Map<Integer, Map<LaneId, ExchangeControls>> groups = new TreeMap<>();
        shard.lanes(scope.notes().groups()).forEach(group -> groups.put(group, controlsOf(group)));
        try (Tasks<Optional<ForwardCheck>> first = new Tasks<>("verify", firstPassThreads)) {
            for (LaneId lane : scope.notes().inputLanes()) {
                if (shard.has(lane.index())) {
                    first.start(() -> InputLaneCheck.run(scope, lane));
                }
            }
            groups.values().stream()
                    .flatMap(group -> group.values().stream())
                    .forEach(controls -> first.start(() -> {
                        controls.read();
                        return Optional.empty();
                    }));
            forwards = first.join();
        }
        try (Tasks<Boolean> second = new Tasks<>("verify", Runtime.getRuntime().availableProcessors())) {
            groups.forEach((group, controls) -> second.start(() -> {
                controls.values().forEach(ExchangeControls::awaitNewestVersion);
                new LaterStagesCheck(scope, group, controls).run(shard.count() == 1);
                return true;
            }));
            forwards.stream()
                    .flatMap(Optional::stream)
                    .forEach(check -> second.start(() -> {
                        check.run();
                        return true;
                    }));
            if (shard.has(0)) {
                second.start(() -> {
                    TableRowsCheck.run(scope);
                    return true;
                });
            }
            second.join();
        }
        if (shard.has(0)) {
            AdoptedCheck.run(scope);
        }
        return scope.verdict().build();
    }

    private Map<LaneId, ExchangeControls> controlsOf(int group) {
        Layout layout = scope.layout();
        return layout.lanes().stream()
                .filter(lane -> layout.stage(lane.stage()).kind() == Stage.Kind.EXCHANGE
                        && scope.notes().groupOf(lane.index()) == group)
                .collect(toMap(lane -> lane, lane -> new ExchangeControls(scope, lane)));
    }
}
