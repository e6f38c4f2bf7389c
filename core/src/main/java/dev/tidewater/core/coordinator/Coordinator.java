package dev.tidewater.core.coordinator;

import dev.tidewater.core.coordinator.view.KeyView;
import dev.tidewater.core.coordinator.view.LatencySample;
import dev.tidewater.core.coordinator.view.MoveView;
import dev.tidewater.core.coordinator.view.PlanView;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.BinSet;
import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.state.Retained;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/// One coordinator, leading or standing by. Every method is for the one thread that drives it.
///
/// Views and commands throw [RefusedException] unless it leads. A command's future is completed by [#doWork], once
/// the command has been read back from the ledger, and fails with the same exception if the term ends first.
@SuppressWarnings("DoNotCallSuggester")
public final class Coordinator implements AutoCloseable {
    public Coordinator(String name, Layout layout, CoordinatorSettings settings, Log log, Outbox outbox, Clock clock) {}

    /// Takes in a writer's message.
    public void onMessage(WorkerMessage message) {
        throw new UnsupportedOperationException();
    }

    /// One bounded duty cycle. Returns whether it did anything.
    public boolean doWork() {
        throw new UnsupportedOperationException();
    }

    /// How long the driver may wait for I/O or a message after [#doWork] returned false.
    public long idleNs() {
        throw new UnsupportedOperationException();
    }

    public boolean isLeader() {
        throw new UnsupportedOperationException();
    }

    /// The name of the coordinator that holds the newest term, if any is known.
    public @Nullable String leader() {
        throw new UnsupportedOperationException();
    }

    /// Why this coordinator cannot go on, or null. The driver then closes it, and starts another with a fresh log.
    public @Nullable String failure() {
        throw new UnsupportedOperationException();
    }

    /// What the store must keep for a lane, or null until its ledger has been read.
    public @Nullable Retained retained(LaneId lane) {
        throw new UnsupportedOperationException();
    }

    /// The first offset of a lane that recovery may need, or 0 until its ledger has been read.
    public long neededOffset(LaneId lane) {
        throw new UnsupportedOperationException();
    }

    public StatusView status() {
        throw new UnsupportedOperationException();
    }

    /// The last few minutes, oldest first.
    public List<LatencySample> latency() {
        throw new UnsupportedOperationException();
    }

    /// The plans that are still remembered, oldest first, without their steps.
    public List<PlanView> plans() {
        throw new UnsupportedOperationException();
    }

    public PlanView plan(long id) {
        throw new UnsupportedOperationException();
    }

    /// The steps of the plans that have been applied.
    public List<MoveView> moves() {
        throw new UnsupportedOperationException();
    }

    /// Finds a key's bin and owner, and asks the owner for its state.
    public CompletableFuture<KeyView> lookup(int stage, byte[] key) {
        throw new UnsupportedOperationException();
    }

    /// Evens out load.
    public CompletableFuture<PlanView> rebalance(Start start) {
        throw new UnsupportedOperationException();
    }

    /// Moves bins, given by their numbers within the stage, to a worker at a logical time, or at once if that is 0.
    public CompletableFuture<PlanView> move(int stage, BinSet bins, String worker, long plannedMs, Start start) {
        throw new UnsupportedOperationException();
    }

    /// Moves everything off a worker, and keeps it empty until [#undrain].
    public CompletableFuture<PlanView> drain(String worker) {
        throw new UnsupportedOperationException();
    }

    /// What [#drain] would do.
    public PlanView previewDrain(String worker) {
        throw new UnsupportedOperationException();
    }

    /// Lets a worker take bins again, and cancels what is left of its drain.
    public CompletableFuture<StatusView> undrain(String worker) {
        throw new UnsupportedOperationException();
    }

    /// Starts a saved plan at a wall-clock time, or now if that is 0.
    public CompletableFuture<PlanView> apply(long plan, long startAtMs) {
        throw new UnsupportedOperationException();
    }

    /// Lets the steps under way finish, and starts no more.
    public CompletableFuture<PlanView> pause(long plan) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<PlanView> resume(long plan) {
        throw new UnsupportedOperationException();
    }

    /// Rolls back the steps that have not been assigned. Cancelling a drain undrains its worker.
    public CompletableFuture<PlanView> cancel(long plan) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<StatusView> autopilot(boolean on) {
        throw new UnsupportedOperationException();
    }

    /// Fails the commands that are still waiting. The driver closes the log.
    @Override
    public void close() {
        throw new UnsupportedOperationException();
    }
}
