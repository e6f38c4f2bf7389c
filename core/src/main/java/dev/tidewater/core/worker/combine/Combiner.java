package dev.tidewater.core.worker.combine;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.bin.BinRunner;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.message.Account.Activity;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.VersionSpan;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.worker.context.WriterContext;
import dev.tidewater.core.worker.cursor.Cursor;
import dev.tidewater.core.worker.cursor.Cursors;
import dev.tidewater.core.worker.holding.Holding;
import dev.tidewater.core.worker.holding.HoldingSet;
import dev.tidewater.core.worker.output.AckBarrier;
import dev.tidewater.core.worker.output.Interceptor;
import dev.tidewater.core.worker.output.Outlet;
import dev.tidewater.core.worker.output.OutputBudget;
import dev.tidewater.core.worker.schedule.Share;
import dev.tidewater.internal.graph.Combination;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.guard.Hang;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Gathers what a lane's timers send to exchanges at one time, and sends totals in its place.
///
/// A total is a function of the lane alone, as the records are, and its receiver drops whatever it covers. So sending
/// a record as it is, or sending it both ways, is always right. The one rule is that a total leaves out nothing: it
/// may name only bins that are whole. See `journal/combining.md`.
public final class Combiner implements Interceptor {
    /// Grouping a record, adding it up or sending it costs about this much less than running an event.
    private static final int STEPS_PER_ITEM = 4;
    /// Finding the whole bins takes a look at each, which a crowd with fewer records than this share is not worth.
    private static final int BINS_PER_RECORD = 16;
    /// A bin that is stuck holds up the others' checkpoints for no longer.
    private static final long LONGEST_IDLE_MS = 1_000;

    /// One exchange that the lane sends to.
    private static final class Feed {
        /// That of the last record.
        int version = JobVersion.FIRST - 1;
        /// Null if that version's values cannot be added up.
        @Nullable
        Recipe recipe;
        /// For each bin, the latest time of which a timer's record has left, so that no later crowd has them all.
        long[] leftMs = {};
    }

    private final WriterContext context;
    private final OutputBudget budget;
    private final LaneId lane;
    private final Stage stage;
    private final LaneLedger ledger;
    private final BinRunner runner;
    private final Cursors cursors;
    private final HoldingSet holdings;
    private final Outlet outlet;
    private final List<Feed> feeds;
    private final List<Crowd> gathering = new ArrayList<>();
    private final Queue<Crowd> unsent = new ArrayDeque<>();
    private final ExchangeValue value = new ExchangeValue();
    private List<VersionSpan> allowed = List.of();

    public Combiner(
            WriterContext context,
            LaneId lane,
            LaneLedger ledger,
            BinRunner runner,
            Cursors cursors,
            HoldingSet holdings,
            Outlet outlet) {
        this.context = context;
        this.budget = context.unacknowledged();
        this.lane = lane;
        this.stage = context.layout().stage(lane.stage());
        this.ledger = ledger;
        this.runner = runner;
        this.cursors = cursors;
        this.holdings = holdings;
        this.outlet = outlet;
        this.feeds = stage.channels().stream().map(_ -> new Feed()).toList();
    }

    /// See [dev.tidewater.core.message.CoordinatorMessage.Directions#combinable].
    public void allow(List<VersionSpan> combinable) {
        allowed = combinable;
    }

    @Override
    public boolean take(int bin, int generation, Output output) {
        Recipe recipe = recipeFor(output);
        if (recipe == null || !Block.isOfTimer(value.read(output.value).cause)) {
            return false;
        }
        if (!isAllowed(recipe.version, output.timeMs) || !budget.mayKeepMore()) {
            noteLeft(output.channel, bin, output.timeMs);
            return false;
        }
        crowdOf(output, recipe).add(bin, generation, output);
        return true;
    }

    private @Nullable Recipe recipeFor(Output output) {
        int version = runner.versionAt(output.timeMs);
        Feed feed = feeds.get(output.channel);
        if (feed.version != version) {
            feed.version = version;
            feed.recipe = newRecipe(version, runner.layoutAt(output.timeMs), output.channel);
        }
        return feed.recipe;
    }

    private @Nullable Recipe newRecipe(int version, Layout layout, int channel) {
        Graph graph = layout.graph();
        int to = ((Channel.Exchange) stage.channels().get(channel)).stage();
        Combination combination = Combination.provenAt(graph, layout.stage(to).root());
        return combination == null ? null : new Recipe(version, combination, graph.loader());
    }

    private boolean isAllowed(int version, long timeMs) {
        for (int i = 0; i < allowed.size(); i++) {
            if (allowed.get(i).includes(version, timeMs)) {
                return true;
            }
        }
        return false;
    }

    private Crowd crowdOf(Output output, Recipe recipe) {
        for (int i = gathering.size() - 1; i >= 0; i--) {
            if (gathering.get(i).timeMs == output.timeMs && gathering.get(i).channel == output.channel) {
                return gathering.get(i);
            }
        }
        gathering.add(
                new Crowd(output.channel, output.timeMs, recipe, Block.ofLane(stage, lane.index()), outlet, budget));
        return gathering.getLast();
    }

    private void noteLeft(int channel, int bin, long timeMs) {
        Feed feed = feeds.get(channel);
        feed.leftMs = feed.leftMs.length > 0 ? feed.leftMs : new long[stage.binsPerLane()];
        feed.leftMs[bin] = Math.max(feed.leftMs[bin], timeMs);
    }

    /// Stops gathering for the times whose timers have all fired, or for all if room is short. Then submits the adding
    /// up, unless the log is congested.
    public void submit() {
        if (isIdle()) {
            return;
        }
        long nowMs = context.clock().nowMs();
        gathering.removeIf(crowd -> closeIfDue(crowd, nowMs));
        if (!unsent.isEmpty() && !outlet.isLogCongested()) {
            context.scheduler().submit(Share.TIMERS, this::send);
        }
    }

    private boolean isGrowing(Crowd crowd) {
        for (Cursor cursor : cursors.all()) {
            if (cursor.timeMs() >= crowd.timeMs
                    && cursor.frontierMs(crowd.channel) <= crowd.timeMs
                    && !cursor.sending().isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /// Returns whether it has closed it.
    private boolean closeIfDue(Crowd crowd, long nowMs) {
        if (isGrowing(crowd) && !budget.isKeepingMuch() && crowd.idleMs(nowMs) < LONGEST_IDLE_MS) {
            return false;
        }
        boolean isWorthwhile = crowd.records() > Math.max(1, holdings.size() / BINS_PER_RECORD);
        if (mayHang(crowd.timeMs)) {
            crowd.addNothingUp();
        } else if (isWorthwhile) {
            if (crowd.judgedBins() == 0) {
                var _ = judge(crowd, context.settings().sliceItems());
            }
            if (crowd.judgedBins() < stage.binsPerLane()) {
                context.scheduler().submit(Share.TIMERS, items -> judge(crowd, items));
                return false;
            }
        }
        crowd.bins().forEach(bin -> noteLeft(crowd.channel, bin, crowd.timeMs));
        unsent.add(crowd);
        return true;
    }

    /// Only the stage that a value is sent to can reject it, so one that hangs a sender has to get there.
    private boolean mayHang(long timeMs) {
        return ledger.stuck().withoutInput().stream().anyMatch(call -> call.timeMs() >= timeMs);
    }

    /// Finds out for some more bins whether the crowd has every record that their timers produce for its time, and
    /// returns whether there were any. Nothing of that time may have been left to a later tenure, a timer that has
    /// yet to fire, an earlier tenure or an earlier crowd. A bin that is whole stays so until it is flushed.
    private boolean judge(Crowd crowd, int bins) {
        long[] leftMs = feeds.get(crowd.channel).leftMs;
        int first = crowd.judgedBins();
        for (int bin = first; bin < Math.min(first + bins, stage.binsPerLane()); bin++) {
            Holding holding = holdings.get(bin);
            crowd.judgeNext(holding != null
                    && holding.sendsAllOutputOf(crowd.timeMs)
                    && holding.frontierMs() > crowd.timeMs
                    && (leftMs.length == 0 || leftMs[bin] < crowd.timeMs));
        }
        return crowd.judgedBins() > first;
    }

    private boolean send(int items) {
        Activity before = context.account().turnTo(Activity.TIMERS);
        boolean worked = !unsent.isEmpty();
        for (int steps = items * STEPS_PER_ITEM; steps > 0 && !unsent.isEmpty(); steps--) {
            if (!unsent.element().step()) {
                unsent.remove();
            }
        }
        context.account().turnTo(before);
        return worked;
    }

    @Override
    public void holdUp(AckBarrier barrier, IntPredicate channels, long beforeMs) {
        if (!isIdle()) {
            crowds().filter(crowd -> channels.test(crowd.channel) && crowd.timeMs < beforeMs)
                    .forEach(crowd -> crowd.holdUp(barrier));
        }
    }

    @Override
    public void flush(BinSet bins) {
        crowds().forEach(crowd -> crowd.flush(bins));
    }

    private Stream<Crowd> crowds() {
        return Stream.concat(unsent.stream(), gathering.stream());
    }

    @Override
    public boolean isCongested() {
        return !isIdle() && budget.isKeepingMuch();
    }

    public boolean isIdle() {
        return gathering.isEmpty() && unsent.isEmpty();
    }

    /// The record of a hang, if that is in the adding up. It only reads, since another thread calls it.
    public LedgerRecord.@Nullable Hung recordOf(Hang hang) {
        Crowd crowd = unsent.peek();
        if (crowd == null || !crowd.recipe.isInCall()) {
            return null;
        }
        return new LedgerRecord.Hung(HungCall.withoutInput(
                context.writer(), context.presentMs(), Stage.HOUSEKEEPING_BIN, crowd.timeMs, hang));
    }
}
