package dev.tidewater.node.coordinator;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.coordinator.Coordinator;
import dev.tidewater.core.coordinator.cluster.RefusedException;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Sizes;
import dev.tidewater.core.model.Takeover;
import dev.tidewater.core.resize.ResizeRun;
import dev.tidewater.kafka.Causes;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Standing;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobResize;
import dev.tidewater.node.job.VersionStore;
import dev.tidewater.state.restore.Division;
import dev.tidewater.state.savepoint.SavepointException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Carries out what the cluster's ledger says of a resize, while its coordinator leads.
final class Resizer implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(Resizer.class);
    private static final Duration POLL = Duration.ofMillis(250);

    /// While output may be waiting.
    private static final Duration URGENT_POLL = Duration.ofMillis(10);

    private static final Duration RETRY = Duration.ofSeconds(30);

    private final CoordinatorNode node;
    private final Coordination own;
    private final VersionStore versions;
    private final Path scratch;
    private final JobResize steps;

    /// The incarnations whose leftovers it has deleted.
    private final Set<Integer> tidied = new HashSet<>();

    private @Nullable Coordination successor;
    private long nextTidyingNs = System.nanoTime();

    Resizer(CoordinatorNode node, Coordination own, VersionStore versions, Path scratch) {
        this.node = node;
        this.own = own;
        this.versions = versions;
        this.scratch = scratch;
        this.steps = new JobResize(own.cluster, own.topics);
    }

    @Override
    public void run() {
        while (true) {
            Duration rest = POLL;
            try {
                if (own.loop.standing() == Standing.STANDS_BY) {
                    dropSuccessor();
                } else if (own.loop.view(leader -> leader.resizes().isUndone())) {
                    steps.followStore();
                } else {
                    Optional<ResizeRun> run =
                            own.loop.view(leader -> leader.resizes().recorded());
                    run.ifPresent(this::act);
                    if (successor == null) {
                        tidy(run);
                    } else if (run.isEmpty() || run.get().pause() != null) {
                        rest = URGENT_POLL;
                    }
                }
            } catch (RefusedException _) {
                // It has just been deposed.
            } catch (IOException | RuntimeException e) {
                Waits.heedInterrupt();
                LOG.warn("A step of the resize is tried again: {}", e.toString());
            }
            Waits.sleep(rest);
        }
    }

    private void act(ResizeRun run) {
        if (successor != null && successor.incarnation() != run.incarnation()) {
            dropSuccessor();
        }
        switch (run.state()) {
            case DIVIDING -> {
                String failure = divide(run);
                var _ = own.loop.view(leader -> {
                    leader.resizes().onDivided(run, failure);
                    return true;
                });
            }
            case FOLLOWING -> {
                if (successor == null) {
                    steps.successorIn(run).ifPresent(this::follow);
                }
            }
            case DECIDED -> takeOver(run, requireNonNull(run.takeover()));
            case SAVING, DONE, FAILED -> dropSuccessor();
        }
    }

    /// A successor that runs need not wait for the job's record, since any later leader would amend that too.
    private void takeOver(ResizeRun run, Takeover takeover) {
        Optional<Coordination> running = Optional.ofNullable(successor);
        running.ifPresent(next -> next.board.resize.takeOver(takeover));
        running.map(next -> next.cluster.job())
                .or(() -> steps.successorIn(run))
                .ifPresent(next -> node.heed(steps.takeOver(next, takeover)));
    }

    /// Returns why it has failed, or null. The leader keeps half of its heap and cores for leading.
    private @Nullable String divide(ResizeRun run) {
        Division.Means all = Division.Means.ofProcess(scratch);
        try {
            LOG.info("Dividing the state among {}", run.sizes());
            steps.divide(
                    run,
                    own.loop.view(leader -> leader.resizes().bequest()),
                    versions,
                    new Division.Means(
                            scratch, Math.ceilDiv(all.threads(), 2), all.bufferBytes(), all.sizes(), all.random()));
            return null;
        } catch (KafkaException e) {
            if (Causes.mayPass(e)) {
                throw e;
            }
            return "Kafka refuses its topics or partitions: " + Causes.of(e);
        } catch (IOException | UncheckedIOException e) {
            return "the leader cannot divide the state: " + e;
        } catch (SavepointException | UserError | IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    private void follow(JobRecord next) {
        long workers = own.loop.view(Coordinator::status).workers().stream()
                .filter(StatusView.WorkerView::alive)
                .count();
        successor = node.follow(next, workers);
        own.board.resize.setSuccessor(successor.board.resize);
    }

    private void dropSuccessor() {
        if (successor != null) {
            own.board.resize.setSuccessor(null);
            node.drop(successor);
            successor = null;
        }
    }

    private void tidy(Optional<ResizeRun> last) {
        JobSpec spec = own.cluster.job().spec();
        for (int each : own.loop.view(leader -> leader.needs().spentLayouts(last.orElse(null), tidied))) {
            if (System.nanoTime() - nextTidyingNs < 0) {
                return;
            }
            try {
                if (each == spec.incarnation()) {
                    steps.removeSavepoint(each);
                } else {
                    steps.remove(each, last.map(ResizeRun::sizes).orElse(Sizes.of(spec)));
                }
                tidied.add(each);
            } catch (IOException | KafkaException e) {
                LOG.warn("What a resize has left behind is deleted later: {}", e.toString());
                nextTidyingNs = System.nanoTime() + RETRY.toNanos();
            }
        }
    }
}
