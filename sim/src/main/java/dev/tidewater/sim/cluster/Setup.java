package dev.tidewater.sim.cluster;

import dev.tidewater.core.coordinator.runtime.CoordinatorSettings;
import dev.tidewater.core.coordinator.runtime.StuckPolicy;
import dev.tidewater.core.plan.PaceLimits;
import dev.tidewater.core.worker.context.WorkerSettings;
import dev.tidewater.sim.state.StateHabits;
import dev.tidewater.sim.world.Dice;

/// A cluster's size, settings and surroundings.
///
/// @param threads of each worker
/// @param delayUs about how long a packet takes
/// @param batchRecords the most records in one append or fetch
public record Setup(
        int workers,
        int threads,
        int coordinators,
        WorkerSettings worker,
        CoordinatorSettings coordinator,
        StateHabits state,
        int delayUs,
        int batchRecords) {

    /// The product's defaults on a good network, except that only recent restore points stay, so that input is trimmed.
    public static Setup standard(int workers, int threads) {
        return new Setup(
                workers,
                threads,
                2,
                WorkerSettings.DEFAULT,
                CoordinatorSettings.DEFAULT.withExpectedWorkers(workers).withPointReach(0),
                StateHabits.BRISK,
                1_000,
                500);
    }

    /// The same, with one checkpoint straight after another.
    public Setup withRestlessCheckpoints() {
        WorkerSettings restless = withCheckpointInterval(2).worker;
        return new Setup(workers, threads, coordinators, restless, coordinator, StateHabits.BRISK, 500, batchRecords);
    }

    public Setup withCheckpointInterval(long intervalMs) {
        return withCheckpoints(intervalMs, worker.pinCheckpoints());
    }

    /// The same, with a standby's pin moved after so many rare checkpoints.
    public Setup withCheckpoints(long intervalMs, int pinCheckpoints) {
        WorkerSettings changed = new WorkerSettings(
                worker.heartbeatMs(),
                intervalMs,
                worker.heldBytes(),
                worker.backlogBytes(),
                worker.agendaBytes(),
                worker.handoffBoundMs(),
                worker.sliceItems(),
                pinCheckpoints);
        return new Setup(workers, threads, coordinators, changed, coordinator, state, delayUs, batchRecords);
    }

    /// The same, with so few records between summaries that the ledgers are trimmed within a run.
    public Setup withSummaryInterval(int records) {
        return new Setup(
                workers,
                threads,
                coordinators,
                worker,
                coordinator.withSummaryInterval(records),
                state,
                delayUs,
                batchRecords);
    }

    /// The same, with restore points kept within this time. A janitor trims whatever they do not need.
    public Setup withInputRetention(long retentionMs) {
        return new Setup(
                workers,
                threads,
                coordinators,
                worker,
                coordinator.withInputRetention(retentionMs),
                state,
                delayUs,
                batchRecords);
    }

    public Setup withPointReach(long reachMs) {
        return new Setup(
                workers,
                threads,
                coordinators,
                worker,
                coordinator.withPointReach(reachMs),
                state,
                delayUs,
                batchRecords);
    }

    /// The same, with a leader that waits for absent workers' disks however little they hold.
    public Setup withDearState() {
        PaceLimits usual = coordinator.pace();
        PaceLimits pace = new PaceLimits(
                usual.workerBytesPerSecond(),
                usual.clusterBytesPerSecond(),
                usual.workerSteps(),
                usual.clusterSteps(),
                0);
        return new Setup(
                workers, threads, coordinators, worker, coordinator.withPace(pace), state, delayUs, batchRecords);
    }

    /// The same, with forecasts that go by so short a day.
    public Setup withDay(long dayMs) {
        return new Setup(
                workers, threads, coordinators, worker, coordinator.withDay(dayMs), state, delayUs, batchRecords);
    }

    public Setup withStandbys(int standbys) {
        return new Setup(
                workers,
                threads,
                coordinators,
                worker,
                coordinator.withStandbys(standbys),
                state,
                delayUs,
                batchRecords);
    }

    /// The same, with this share of the model's reads missing memory.
    public Setup withColdShare(double share) {
        return withState(
                new StateHabits(state.real(), state.storeNs(), share, state.mergeAtFiles(), state.flushEvery()));
    }

    public Setup withState(StateHabits habits) {
        return new Setup(workers, threads, coordinators, worker, coordinator, habits, delayUs, batchRecords);
    }

    /// Any setup, down to limits so small that every input meets them.
    public static Setup draw(Dice dice) {
        int workers = dice.between(2, 4);
        WorkerSettings usual = WorkerSettings.DEFAULT;
        WorkerSettings worker = new WorkerSettings(
                dice.oneOf(100, 200),
                dice.scale(50, usual.checkpointMs()),
                dice.chance(0.3) ? dice.scale(1, 20_000) : usual.heldBytes(),
                dice.chance(0.3) ? dice.scale(1, 5_000) : usual.backlogBytes(),
                dice.chance(0.4) ? (int) dice.scale(1, 5_000) : usual.agendaBytes(),
                dice.chance(0.4) ? dice.scale(1, 500) : usual.handoffBoundMs(),
                dice.oneOf(1, 3, 20, usual.sliceItems()),
                // Few runs last for twenty.
                workers == 2 ? usual.pinCheckpoints() : 1);
        PaceLimits pace = dice.chance(0.7)
                ? PaceLimits.DEFAULT
                : new PaceLimits(dice.scale(1 << 20, 1 << 25), 1 << 27, dice.between(1, 2), dice.between(2, 8), 0);
        CoordinatorSettings coordinator = new CoordinatorSettings(
                dice.between(1, workers),
                dice.scale(200, 2_000),
                dice.oneOf(0, 0, 1, 2),
                dice.oneOf(500, 800, 1_500),
                dice.oneOf(700, 2_000),
                CoordinatorSettings.DEFAULT.summaryInterval(),
                // So short that restore points come and go, and input is trimmed, within a run.
                2 * worker.checkpointMs(),
                0,
                pace,
                StuckPolicy.SKIP);
        return new Setup(
                workers,
                dice.oneOf(1, 1, 2),
                dice.between(1, 3),
                worker,
                coordinator,
                StateHabits.draw(dice),
                (int) dice.scale(200, 8_000),
                dice.oneOf(3, 20, 500));
    }

    /// The same, with the production state backend.
    public Setup withRealState() {
        return withState(
                new StateHabits(true, state.storeNs(), state.coldShare(), state.mergeAtFiles(), state.flushEvery()));
    }
}
