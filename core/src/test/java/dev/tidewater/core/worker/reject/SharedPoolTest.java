package dev.tidewater.core.worker.reject;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Hang;
import dev.tidewater.internal.guard.InputId;
import dev.tidewater.internal.guard.JobProcess;
import dev.tidewater.internal.guard.ShortLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// One worker with a thread for each lane, under the real watchdog. A hang replaces its job, pool and threads.
@Tag("slow")
class SharedPoolTest {
    private static final int MOST_PROCESSES = 12;

    private final List<String> output = new CopyOnWriteArrayList<>();
    private final List<String> rejects = new CopyOnWriteArrayList<>();
    private long writers;

    private final List<String> parked = new CopyOnWriteArrayList<>();
    /// Those of them that `stuck-inputs = skip` leaves to an operator.
    private final List<String> excused = new CopyOnWriteArrayList<>();

    private record Lane(List<String> inputs, List<LedgerRecord> records) {}

    @Test
    void onlyTheInputsThatLoopAreParkedThoughGoodOnesWaitBesideThem() throws Exception {
        run(false, "good-1", "good-2", "bad-1", "bad-2");

        assertThat(parked).containsExactlyInAnyOrder("bad-1", "bad-2");
        assertThat(excused).isEmpty();
        assertThat(output).containsExactlyInAnyOrder("good-1", "good-2");
    }

    @Test
    void norIsALaterOneThatPollsWithoutSleeping() throws Exception {
        run(true, "bad good");

        assertThat(parked).containsExactly("bad");
        assertThat(output).containsExactly("good");
    }

    @Test
    void aCallThatRunsTooLongLeavesNothingInTheJobsFields() throws Exception {
        run(false, "spins good");

        assertThat(parked).containsExactly("spins");
        assertThat(output).containsExactly("good");
    }

    @Test
    void norDoesOneThatRunsOutOfHeap() throws Exception {
        run(false, "fills good");

        assertThat(parked).containsExactly("fills");
        assertThat(output).containsExactly("good");
    }

    @ParameterizedTest
    @ValueSource(strings = {"forgets", "idles", "locks"})
    void anInputIsNotRejectedForWhatAnEarlierCallHasLeftBehind(String earlier) throws Exception {
        run(false, earlier + " good");

        assertThat(parked).containsExactly("good");
        assertThat(excused).containsExactly("good");
        assertThat(rejects).isEmpty();
    }

    /// The other lane's event comes once the try has begun. The slow input is still in its first part when that runs.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norForATaskThatAnotherLanesCallStartsDuringItsTry(boolean isSlow) throws Exception {
        Lane tried = new Lane(List.of(isSlow ? "good-slow" : "good"), new CopyOnWriteArrayList<>());
        try (Pooled job = new Pooled(false)) {
            var _ = job.pass("forgets");
            runTogether(job, Map.of(tried, () -> {}));
        }
        excused.clear();

        try (Pooled job = new Pooled(false)) {
            Lane other = new Lane(List.of("forgets"), new CopyOnWriteArrayList<>());
            runTogether(job, Map.of(tried, () -> {}, other, job.hasBegun::join));
        }

        assertThat(excused)
                .as("a good input is answered, or left to an operator")
                .isEqualTo(parked);
        assertThat(output.containsAll(tried.inputs)).isEqualTo(parked.isEmpty());
    }

    /// Each lane has a thread, which first waits for its cue.
    private void runTogether(Pooled job, Map<Lane, Runnable> cues) throws Exception {
        JobProcess shared = new JobProcess();
        List<FutureTask<Boolean>> threads = new ArrayList<>();
        cues.forEach((lane, cue) -> {
            Writer writer = new Writer(++writers, "only", threads.size());
            threads.add(new FutureTask<>(() -> {
                shared.join();
                return decide(lane, job, writer, cue);
            }));
        });
        threads.forEach(Thread.ofPlatform().daemon()::start);
        for (FutureTask<Boolean> thread : threads) {
            thread.get();
        }
    }

    /// An operator skips each parked input that is not a good one.
    ///
    /// @param inputs those of each lane, with spaces between them
    private void run(boolean polls, String... inputs) throws Exception {
        List<Lane> open = new CopyOnWriteArrayList<>(Stream.of(inputs)
                .map(text -> new Lane(List.of(text.split(" ")), new CopyOnWriteArrayList<>()))
                .toList());
        for (int process = 0; process < MOST_PROCESSES && !open.isEmpty(); process++) {
            try (Pooled job = new Pooled(polls)) {
                JobProcess shared = new JobProcess();
                List<FutureTask<Boolean>> threads = new ArrayList<>();
                for (Lane lane : open) {
                    Writer writer = new Writer(++writers, "only", threads.size());
                    threads.add(new FutureTask<>(() -> {
                        shared.join();
                        return decide(lane, job, writer, () -> {}) && open.remove(lane);
                    }));
                }
                threads.forEach(Thread.ofPlatform().daemon()::start);
                for (FutureTask<Boolean> thread : threads) {
                    thread.get();
                }
            }
        }
        assertThat(open).as("the undecided lanes").isEmpty();
        assertThat(rejects)
                .containsExactlyInAnyOrderElementsOf(
                        parked.stream().filter(SharedPoolTest::isBad).toList());
    }

    /// Returns false if the process has ended first.
    private boolean decide(Lane lane, Pooled job, Writer writer, Runnable cue) {
        WorkerRig rig = new WorkerRig(job, writer, new MemoryLog.Topics());
        ShortLimits.applyToThisThread();
        Guard.ofThisThread()
                .onHang(hang -> rig.worker.report(hang, (_, record) -> {
                    lane.records.add(record);
                    onHung(lane, record.call());
                    job.end.completeOnTimeout(true, 100, MILLISECONDS);
                }));
        int known = lane.records.size();
        lane.records.forEach(rig::record);
        rig.assign(1, writer, Tenure.AT_ONCE);
        rig.time.wallMs = 10;
        cue.run();
        for (String input : lane.inputs) {
            Slice text = Slice.of(input.getBytes(UTF_8));
            rig.log.appender(rig.layout.stage(0).partition(0)).append(text, text);
        }
        if (lane.inputs.getFirst().startsWith("bad")) {
            pause(200); // The good calls begin first, and so are the first to pass their limit.
        }
        rig.work();
        if (lane.records.size() == known && !job.end.isDone()) {
            rig.pass(4_000);
        }
        if (lane.records.size() > known
                || job.end.isDone()
                || rig.stuck().open().anyMatch(input -> !input.phase().parks())) {
            return false;
        }
        output.addAll(rig.values("out"));
        rejects.addAll(rig.values("pooled.rejects"));
        return true;
    }

    /// The first order only spares the test the wait for the generous limit.
    private void onHung(Lane lane, HungCall call) {
        InputId input = requireNonNull(call.input());
        String key = requireNonNull(call.name()).key();
        if (Hang.mayBeHeldUp(call.hang().why())) {
            excused.add(key);
        }
        if (call.attempt() == 0) {
            lane.records.add(new LedgerRecord.Retry(1, input, 1_000));
        } else if (parked.add(key) && isBad(key)) {
            lane.records.add(new LedgerRecord.Skip(1, input, false));
        }
    }

    private static boolean isBad(String input) {
        return !input.startsWith("good");
    }

    private static void pause(long ms) {
        new CompletableFuture<>().completeOnTimeout(true, ms, MILLISECONDS).join();
    }

    /// Passes each value through a pool of one thread, and through a buffer that is empty after every call that ends.
    private static final class Pooled implements Job, AutoCloseable {
        /// Of the process, which ends every loop.
        final CompletableFuture<Boolean> end = new CompletableFuture<>();

        final CompletableFuture<Boolean> hasBegun = new CompletableFuture<>();

        private final ExecutorService pool = Executors.newSingleThreadExecutor();
        private final ThreadLocal<StringBuilder> buffers = ThreadLocal.withInitial(StringBuilder::new);
        private final Semaphore permit = new Semaphore(1);
        private final boolean polls;

        Pooled(boolean polls) {
            this.polls = polls;
        }

        @Override
        public String name() {
            return "pooled";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .map(this::pass)
                    .sink("out", Codecs.strings());
        }

        private String pass(String value) {
            StringBuilder buffer = buffers.get().append(value);
            switch (value.split("-", -1)[0]) {
                case "bad" -> await(CompletableFuture.runAsync(InJar.task(() -> spinUntil(end)), pool));
                case "forgets" -> {
                    CompletableFuture<Boolean> begun = new CompletableFuture<>();
                    pool.execute(InJar.task(() -> {
                        begun.complete(true);
                        spinUntil(end);
                    }));
                    begun.join();
                }
                case "idles" -> {
                    CompletableFuture<Boolean> begun = new CompletableFuture<>();
                    Thread.ofPlatform().daemon().start(InJar.task(() -> {
                        synchronized (this) {
                            begun.complete(true);
                            end.join();
                        }
                    }));
                    begun.join();
                }
                case "locks" -> {
                    permit.acquireUninterruptibly();
                    var _ = end.thenRun(permit::release);
                }
                case "fills" -> throw new OutOfMemoryError("Java heap space");
                case "spins" -> spinUntil(end);
                default -> {
                    hasBegun.complete(true);
                    pause(value.endsWith("slow") ? 1_000 : 400);
                    synchronized (this) {
                        permit.acquireUninterruptibly();
                        permit.release();
                    }
                    await(CompletableFuture.runAsync(() -> {}, pool));
                }
            }
            String result = buffer.toString();
            buffer.setLength(0);
            return result;
        }

        private void await(CompletableFuture<?> task) {
            if (polls) {
                spinUntil(task);
            }
            task.join();
        }

        /// No frame of a future is on its stack, to show that it waits.
        private static void spinUntil(CompletableFuture<?> task) {
            AtomicBoolean isDone = new AtomicBoolean();
            var _ = task.thenRun(() -> isDone.set(true));
            while (!isDone.get()) {
                Thread.onSpinWait();
            }
        }

        @Override
        public void close() {
            end.complete(true);
            pool.close();
        }
    }
}
