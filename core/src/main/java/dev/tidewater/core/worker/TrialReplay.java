package dev.tidewater.core.worker;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.base.Clock;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.migration.SandboxLog;
import dev.tidewater.core.migration.SentOutput;
import dev.tidewater.core.migration.SentOutput.Comparison;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.VersionLoader;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.savepoint.LaneEnd;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend;
import dev.tidewater.core.worker.holding.Holding;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Replays one lane of a stopped job from its checkpoints, to no effect, and compares that with what the sinks hold.
///
/// A real [Worker] does the replay, in a [SandboxLog] whose ledger says that nothing has been sent since the
/// checkpoints.
public final class TrialReplay implements AutoCloseable {
    private final SentOutput sent;
    private final Worker worker;
    private final int bins;
    private final LaneId lane;
    private final LaneLedger ledger;
    private final StateBackend state;
    private final CheckpointId endId;
    private @Nullable CompletableFuture<LaneEnd> end;

    /// @param state of the writer with the log's producer id. Only [#savedEnd] needs a store that takes files.
    public TrialReplay(
            Log log,
            Layout layout,
            VersionLoader versions,
            LaneId lane,
            LaneLedger ledger,
            Logbook logbook,
            StateBackend state,
            Clock clock) {
        Stage stage = layout.stage(lane.stage());
        bins = stage.binsPerLane();
        this.lane = lane;
        this.ledger = ledger;
        this.state = state;
        endId = new CheckpointId(log.producerId(), 1);
        sent = new SentOutput(log, stage, lane, ledger);
        Log sandbox = new SandboxLog(log, stage, layout.ledger(lane), sent::compare);
        Writer writer = new Writer(log.producerId(), "trial", 0);
        long term = LedgerRecord.NO_TERM;
        Stream.of(
                        new LedgerRecord.FormatRaised(ledger.format()),
                        new LedgerRecord.Resumed(
                                term, ledger.footing(), new LaneLedger(layout, lane).fenceOffsets(), List.of(), null),
                        new LedgerRecord.Assign(
                                term, ledger.all(), new Tenure(ledger.generation() + 1, writer, Tenure.AT_ONCE), null))
                .forEach(record -> LedgerCodec.append(sandbox.appender(layout.ledger(lane)), record));
        worker = new LoneWorker(writer, layout, versions, lane, sandbox, state, clock, logbook).worker;
    }

    /// Does a bounded amount of work, and returns whether there may be more to do at once.
    public boolean doWork() {
        return sent.read() && worker.doWork();
    }

    /// A number that changes as long as the replay gets anywhere.
    public long progress() {
        return sent.progress()
                + sent.comparison().same()
                + worker.holdings()
                        .map(Holding::copy)
                        .filter(Objects::nonNull)
                        .mapToLong(copy -> 1 + copy.cursor.position())
                        .sum();
    }

    /// What holds it up, in words for an operator.
    public List<String> problems() {
        return worker.problems().map(WorkerMessage.Problem::text).toList();
    }

    /// Null until each bin has produced as much as it had sent, or has no input left.
    public @Nullable Comparison result() {
        List<Holding> holdings = worker.holdings().toList();
        Comparison all = sent.comparison();
        for (Holding holding : holdings) {
            Holding.Copy copy = holding.copy();
            if (copy == null || !holding.isSending()) {
                return null;
            }
            Comparison lacked = sent.lackedBy(holding.number, copy.bin);
            if (lacked.unmatched() > 0 && !isAtEnd(holding)) {
                return null;
            }
            all = all.plus(lacked);
        }
        return holdings.size() == bins ? all : null;
    }

    /// Null until every bin has reached the lane's end, and has been written to the store as it is there.
    public @Nullable LaneEnd savedEnd() {
        if (worker.hasMetUnsettledStamp() || awaitsUnsettledTables()) {
            return LaneEnd.UNREACHED;
        }
        List<Holding> holdings = worker.holdings()
                .sorted(Comparator.comparingInt(holding -> holding.number))
                .toList();
        if (end == null && holdings.size() == bins && holdings.stream().allMatch(TrialReplay::isAtEnd)) {
            var cursor = requireNonNull(holdings.getFirst().copy()).cursor;
            Map<Integer, Cut> ceased = requireNonNull(ledger.snapshot().ceased());
            boolean hasSentAll = holdings.stream()
                    .allMatch(holding -> requireNonNull(holding.copy()).cursor.position() == cursor.position()
                            && hasProduced(
                                    holding, ceased.getOrDefault(holding.number, ledger.lastCut(holding.number))));
            int version = cursor.versions().stream()
                    .filter(each -> each.fromMs() < cursor.untouchedMs())
                    .mapToInt(JobVersion::number)
                    .max()
                    .orElse(JobVersion.FIRST);
            LaneEnd reached = new LaneEnd(
                    endId, cursor.position(), cursor.untouchedMs(), cursor.nextDueMs(), version, hasSentAll);
            List<StateBackend.Snapshot> snapshots =
                    state.snapshot(holdings.stream().map(Holding::capture).toList());
            end = state.save(lane, endId, snapshots).thenApply(_ -> reached);
            snapshots.forEach(StateBackend.Snapshot::close);
        }
        return end != null && end.isDone() ? end.join() : null;
    }

    /// Whether an input needs shared tables of a later time than any leader has settled, and so had not been answered.
    private boolean awaitsUnsettledTables() {
        long wantedMs = worker.unsettledTablesMs();
        return wantedMs < Long.MAX_VALUE
                && worker.holdings()
                        .map(Holding::copy)
                        .anyMatch(copy -> copy != null && wantedMs < copy.cursor.untouchedMs());
    }

    private static boolean isAtEnd(Holding holding) {
        Holding.Copy copy = holding.copy();
        return copy != null && holding.isSending() && copy.cursor.isAtEnd() && copy.cursor.isSettled();
    }

    private static boolean hasProduced(Holding holding, Cut cut) {
        return IntStream.range(0, cut.ordinals().size())
                .allMatch(channel -> requireNonNull(holding.copy()).bin.produced(channel)
                        == cut.ordinals().get(channel));
    }

    @Override
    public void close() {
        worker.close();
        sent.close();
    }
}
