package dev.tidewater.core.coordinator.resizing;

import dev.tidewater.core.coordinator.cluster.ClusterLedger;
import dev.tidewater.core.coordinator.cluster.ClusterRecord;
import dev.tidewater.core.coordinator.cluster.ClusterState;
import dev.tidewater.core.coordinator.cluster.SavepointBook;
import dev.tidewater.core.coordinator.context.CoordinatorContext;
import dev.tidewater.core.coordinator.lanes.Lane;
import dev.tidewater.core.coordinator.runtime.Every;
import dev.tidewater.core.coordinator.savepoints.Savepoints;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.coordinator.view.StuckView;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.Pause;
import dev.tidewater.core.resize.ResizeBoard;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.core.savepoint.SavepointRun;
import java.util.Collection;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// What the leader of a resized job does until its lanes have taken over. It follows the orders of the former layout's
/// [Resizes], and reports to that.
public final class Succeeding {
    private final CoordinatorContext context;
    private final ResizeBoard board;
    private final Collection<Lane> all;
    private final PausingLanes lanes;
    private final Savepoints savepoints;
    private final Supplier<StatusView> status;
    private final Every looks = new Every(1_000);
    private @Nullable StatusView seen;

    public Succeeding(
            CoordinatorContext context, Collection<Lane> all, Savepoints savepoints, Supplier<StatusView> status) {
        this.context = context;
        this.board = context.board().resize;
        this.all = all;
        this.lanes = PausingLanes.of(context.layout(), all);
        this.savepoints = savepoints;
        this.status = status;
    }

    /// Whether every lane has its output, as in a job that was never resized.
    public boolean isOver() {
        return all.stream().noneMatch(lane -> lane.ledger().awaitsTakeover());
    }

    public void review() {
        if (context.layout().spec().resizing() == null) {
            return;
        }
        all.stream()
                .flatMap(lane -> Stream.ofNullable(lane.ledger().takeover()))
                .findAny()
                .ifPresent(board::takeOver);
        Takeover takeover = board.takeover();
        ResizeBoard.Orders orders = board.orders();
        if (takeover != null) {
            all.stream()
                    .filter(lane -> lane.isQuiet() && lane.ledger().awaitsTakeover())
                    .forEach(lane -> lane.takeOver(takeover));
        } else if (orders != null
                && orders.run().incarnation() == context.layout().spec().incarnation()) {
            follow(orders.run(), adopt(orders.choices()));
        }
    }

    private void follow(ResizeRun run, boolean hasChoices) {
        Pause pause = run.pause();
        lanes.order(pause, run.lastPause());
        if (looks.isDue(context.clock().nowMs()) || seen == null) {
            seen = status.get();
        }
        long lagMs = seen.workers().stream()
                .filter(StatusView.WorkerView::alive)
                .mapToLong(StatusView.WorkerView::lagMs)
                .max()
                .orElse(0);
        // No command reaches this layout, and the two would differ after a skip.
        Optional<String> stuck = seen.stuck().stream()
                .filter(StuckView::awaitsOperator)
                .map(input -> "the input " + input.id() + " hangs in the new layout")
                .findFirst();
        board.post(new ResizeBoard.Report(
                run.incarnation(),
                seen.running() ? lagMs : Long.MAX_VALUE,
                pause != null && hasChoices && lanes.haveReached(pause) ? pause.id() : 0,
                pause == null ? null : lanes.lateFor(pause).orElse(null),
                seen.problems(),
                lanes.whyApartSince(run.savedMs()).or(() -> stuck).orElse(null)));
    }

    static ResizeBoard.Choices choicesIn(ClusterState state) {
        SavepointBook book = state.savepoints();
        return new ResizeBoard.Choices(
                state.format(),
                new TreeSet<>(state.drained()),
                state.autopilot(),
                new TreeMap<>(state.schedules()),
                book.schedule(),
                book.runs().stream()
                        .filter(run -> run.state().isOver() || run.state() == SavepointRun.State.PREPARING)
                        .toList());
    }

    /// Returns whether its own ledger has them.
    private boolean adopt(ResizeBoard.Choices wanted) {
        ClusterLedger ledger = context.ledger();
        ResizeBoard.Choices own = choicesIn(ledger.state());
        if (!own.equals(wanted) && !ledger.hasUnread(ClusterRecord.Decision.class)) {
            if (own.format() < wanted.format()) {
                ledger.decide(new ClusterRecord.FormatRaised(wanted.format()));
            }
            Stream.concat(own.drained().stream(), wanted.drained().stream())
                    .forEach(worker -> ledger.decide(
                            new ClusterRecord.Drained(worker, wanted.drained().contains(worker))));
            context.roster().drained().retainAll(wanted.drained());
            context.roster().drained().addAll(wanted.drained());
            ledger.decide(new ClusterRecord.AutopilotSwitched(wanted.autopilot()));
            own.rebalances().keySet().forEach(daily -> ledger.decide(new ClusterRecord.Unscheduled(daily)));
            wanted.rebalances().forEach((daily, fromMs) -> ledger.decide(new ClusterRecord.Scheduled(daily, fromMs)));
            savepoints.inherit(wanted.savepoints(), wanted.schedule());
        }
        return own.equals(wanted);
    }
}
