package dev.tidewater.core.coordinator.view;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.tidewater.core.message.Account;
import dev.tidewater.core.model.JobVersion;
import dev.tidewater.core.resize.ResizeRun;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The cluster at a glance.
///
/// @param running whether every bin is known to have a living owner that has started
/// @param bins of all stages
/// @param binsWaiting how many of them have no such owner
/// @param binsWithoutStandby how many have no warm standby, so that a takeover would load them from the store
/// @param movesPending the steps of applied plans that have neither completed nor rolled back
/// @param handoffs how many steps have completed since the job was created
/// @param handoffsFellBack how many of them did not cut at the agreed time
/// @param store null from a leader that does not check the store
/// @param rejected the inputs that it took a decision to reject
/// @param counts all rejects, and the job's own counters, of each stage whose bins this leader has all heard of
/// @param stuck the inputs at which bins stand because their calls have hung, earliest first
/// @param problems in words for an operator
/// @param suggestions what an operator could improve, although nothing is wrong
/// @param resize the last one that was asked of the present layout, if any
/// @param resizedMs when the present layout took over from another, or 0
public record StatusView(
        String job,
        String leader,
        long term,
        boolean running,
        int bins,
        int binsWaiting,
        int binsWithoutStandby,
        List<WorkerView> workers,
        int movesPending,
        long handoffs,
        long handoffsFellBack,
        boolean autopilot,
        ControlView control,
        List<ExchangeView> exchanges,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<BridgeView> bridges,
        UpgradesView upgrades,
        RejectedView rejected,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<CountsView> counts,
        List<StuckView> stuck,
        @Nullable StoreView store,
        List<String> problems,
        List<String> suggestions,
        SavepointsView savepoints,
        @Nullable ResizeRun resize,
        long resizedMs) {
    /// Releases before 0.5.0 list no stuck inputs, suggestions or savepoints, and those before 0.7.0 no control.
    public StatusView {
        control = Objects.requireNonNullElse(control, ControlView.UNKNOWN);
        stuck = Objects.requireNonNullElse(stuck, List.of());
        suggestions = Objects.requireNonNullElse(suggestions, List.of());
        savepoints = Objects.requireNonNullElse(savepoints, SavepointsView.NONE);
    }

    /// See [PointsView].
    public @Nullable Integer formerLanes() {
        return store == null || store.restorePoints() == null
                ? null
                : store.restorePoints().formerLanes();
    }

    /// The same figures, from a leader that cannot vouch for them.
    public StatusView doubted(String why) {
        return with(false, List.of(why));
    }

    /// The same, with more problems before its own.
    public StatusView with(List<String> more) {
        return with(running, more);
    }

    private StatusView with(boolean isRunning, List<String> more) {
        return new StatusView(
                job,
                leader,
                term,
                isRunning,
                bins,
                binsWaiting,
                binsWithoutStandby,
                workers,
                movesPending,
                handoffs,
                handoffsFellBack,
                autopilot,
                control,
                exchanges,
                bridges,
                upgrades,
                rejected,
                counts,
                stuck,
                store,
                Stream.concat(more.stream(), problems.stream()).toList(),
                suggestions,
                savepoints,
                resize,
                resizedMs);
    }

    /// One worker, over all its threads. A drain is done when `bins` is 0 while the job is `running`.
    ///
    /// @param bins those that it owns, until it has released them
    /// @param followedBins those that it holds as a standby or for a move
    /// @param busy the mean share of the time that its threads work
    /// @param p50Us of its slowest thread, as are `p99Us` and `lagMs`
    /// @param lagUnknown whether it has yet to report, or to start some of its bins
    /// @param demoted why it is taken to be slow, so that it gets no bins; otherwise null
    /// @param copyBytesPerSecond how fast pacing lets it copy
    /// @param account of its slowest thread's last second, or null if it has not reported one
    /// @param evicted the last eviction of one of its writers by this leader, for about an hour
    /// @param writers the ids of its living writers, which are new after a restart
    public record WorkerView(
            String name,
            boolean alive,
            int bins,
            long stateBytes,
            double eventsPerSecond,
            int threads,
            int followedBins,
            double busy,
            long p50Us,
            long p99Us,
            long lagMs,
            boolean lagUnknown,
            boolean draining,
            boolean leaving,
            @Nullable String demoted,
            long copyBytesPerSecond,
            @Nullable Account account,
            @Nullable EvictionView evicted,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> writers) {}

    public record EvictionView(long timeMs, String reason) {}

    /// The job's later versions.
    ///
    /// @param versions oldest first, with the times that were asked for
    /// @param lanesPending how many lanes have no checkpoint yet that shows the newest
    /// @param latestMs the latest time from which any other lane runs the newest
    public record UpgradesView(List<JobVersion> versions, int lanesPending, long latestMs) {}

    /// Live files of the checkpoint store that are corrupt or gone, and its restore points.
    ///
    /// @param damagedFiles how many are now
    /// @param foundFiles how many have been in this term; those not repaired were replaced by later checkpoints
    /// @param lastFoundMs when the last of them was found, or 0
    /// @param restorePoints null while there is none
    public record StoreView(
            int damagedFiles,
            long foundFiles,
            long repairedFiles,
            long lastFoundMs,
            @Nullable PointsView restorePoints) {}

    /// When the restore points were taken to which the job could go back after a loss.
    ///
    /// @param formerLanes the fewest lanes that it could then have if that undid a resize, or 0 if none can be
    ///     undone. It is null while the leader does not know.
    public record PointsView(
            long newestMs, long oldestMs, @Nullable Integer formerLanes) {}

    /// How far a later stage's time has got.
    ///
    /// @param frontierMs 0 until every bin that feeds it has reported
    public record ExchangeView(int stage, String topic, long frontierMs) {}
}
