package dev.tidewater.tools.chaos;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.planning.Start;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.plan.Plan;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.UserError;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;

/// A cluster's users, whoever causes its faults: they send, receive and move bins throughout, and at the end hold each
/// promise against what they saw.
final class Witness implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(100);
    /// How long output may take to resume, and moves to end, once every fault is repaired.
    private static final Duration RECOVERY = Duration.ofMinutes(2);

    private static final Duration PATIENCE = Duration.ofSeconds(30);
    /// In events a second.
    private static final int MOST_EXTRA = 256_000;

    private final Consumer<String> progress;
    private final Operator operator;
    private final Checker checker;
    private final Recording recording;
    private final Clients clients;
    private final Mover mover;
    private final BinSet half;

    /// @param dir holds the recording
    Witness(
            Subject subject,
            Cluster cluster,
            StockKafka kafka,
            List<String> workers,
            Path dir,
            long seed,
            int eventsPerSecond,
            Consumer<String> progress) {
        this.progress = progress;
        Layout layout = cluster.layout();
        operator = cluster.operator();
        checker = new Checker(
                layout, new KafkaLogs(kafka), ref -> cluster.versions().erasure(ref), dir, PATIENCE);
        recording = Recording.in(Unchecked.get(() -> Files.createDirectories(dir.resolve("recording"))), layout);
        clients = new Clients(kafka, subject, subject.feed(layout, seed), recording, eventsPerSecond);
        half = BinSet.range(
                0, Math.ceilDiv(layout.stage(0).lanes() * layout.stage(0).binsPerLane(), 2));
        mover = new Mover(operator, layout, workers, seed);
    }

    /// The longest wait for a score, among the events that were due in a span of time.
    long longestWaitMs(long fromMs, long toMs) {
        return clients.longestWaitMs(fromMs, toMs);
    }

    /// Gives a worker half of the first stage's bins, and doubles the input each second until the autopilot acts or
    /// any worker falls behind.
    void overload(String worker) {
        try {
            operator.move(0, half, worker, 0, Start.NOW);
            Waits.sleep(Duration.ofSeconds(3));
            operator.unpin(0, BinSet.EMPTY);
            long fromMs = System.currentTimeMillis();
            for (int extra = 4_000; extra <= MOST_EXTRA && !isStrained(fromMs); extra *= 2) {
                operator.autopilot(true);
                clients.setExtra(extra);
                Waits.sleep(Duration.ofSeconds(1));
            }
        } catch (UserError refused) {
            // Another fault has come between.
        } finally {
            clients.setExtra(0);
        }
    }

    private boolean isStrained(long sinceMs) {
        return operator.status().workers().stream().anyMatch(worker -> worker.lagMs() > 1_000)
                || operator.plans().stream()
                        .anyMatch(plan -> plan.kind() == Plan.Kind.AUTOPILOT && plan.createdMs() > sinceMs);
    }

    boolean awaitOutput() {
        long nowMs = System.currentTimeMillis();
        if (Waits.until(RECOVERY, POLL, () -> clients.haveOutputAfter(nowMs))) {
            progress.accept("Every stage has new output after " + (System.currentTimeMillis() - nowMs) + " ms");
            return true;
        }
        fail(Promise.RESUMES, "output did not resume within " + RECOVERY.toSeconds() + " s; status says " + status());
        return false;
    }

    private String status() {
        try {
            return operator.status().toString();
        } catch (UserError e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void settle() throws InterruptedException {
        try {
            mover.finish();
            Waits.until(RECOVERY, POLL, () -> {
                var status = operator.status();
                return status.running() && status.movesPending() == 0;
            });
            checker.checkMoves(operator.moves());
            checker.checkOwners(operator.owners(true));
        } catch (UserError e) {
            fail(Promise.MOVES_END, "the coordinators cannot say: " + e.getMessage());
        }
    }

    /// Ends the moves and the load. The faults must be over.
    Report judge(List<Report.Outage> outages) throws InterruptedException {
        settle();
        clients.stopSending();
        progress.accept("Checking");
        Verdict received = checker.checkRecords(recording);
        try {
            clients.stopReceiving();
        } catch (OffsetOutOfRangeException e) {
            fail(Promise.LIVE, "the log no longer holds what the consumer has received: " + e.getMessage());
        }
        return new Report(
                outages,
                clients.sent(),
                Recording.count(recording.acknowledged()),
                Recording.count(recording.doubtful()),
                received,
                checker.broken());
    }

    synchronized void fail(Promise promise, String why) {
        progress.accept("BROKEN: " + why);
        checker.fail(promise, why);
    }

    @Override
    public void close() {
        mover.close();
        clients.close();
        recording.close();
    }
}
