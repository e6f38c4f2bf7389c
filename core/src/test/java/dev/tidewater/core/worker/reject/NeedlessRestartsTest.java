package dev.tidewater.core.worker.reject;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.api.guard.Guard;
import dev.tidewater.api.guard.Hang;
import dev.tidewater.api.guard.InputId;
import dev.tidewater.api.guard.ShortLimits;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.HungCall;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.model.Writer;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A call that runs too long costs its process only where the record of that helps to decide its input.
class NeedlessRestartsTest {
    private static final long TIME_MS = 10;
    private static final Hang WAIT = new Hang("it slept", "pass", "", false, true, false);
    private static final Hang BYSTANDER = new Hang("it was under way", "pass", "", false, true, true);

    private final List<Hang> restarts = new CopyOnWriteArrayList<>();
    private final List<String> calls = new CopyOnWriteArrayList<>();
    /// Of the process, which ends every call.
    private final CompletableFuture<Boolean> end = new CompletableFuture<>();

    /// What the next call is reported as, in place of the watchdog's finding.
    private Hang offered = BYSTANDER;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void aLoopIsStoppedAndRejectedInEveryFormat(int format) throws Exception {
        WorkerRig rig = onOwnThread(format, own -> {
            own.assign(1, SELF, Tenure.AT_ONCE);
            send(own, "loops", "good");
        });

        assertThat(restarts).isEmpty();
        assertThat(rig.values("slow.rejects")).containsExactly("loops");
        assertThat(rig.values("out")).containsExactly("good");
    }

    @Test
    void olderNodesReadOfNoBystander() throws Exception {
        onOwnThread(Formats.THIRD, rig -> {
            rig.assign(1, SELF, Tenure.AT_ONCE);
            send(rig, "offers");
        });

        assertThat(calls).contains("offers");
        assertThat(restarts).isEmpty();
    }

    @Test
    void aCallThatIsStoppedInAWaitIsLeftUndecidedUntilItsHangCanBeRecorded() throws Exception {
        onOwnThread(Formats.THIRD, rig -> {
            rig.assign(1, SELF, Tenure.AT_ONCE);
            send(rig, "waits");
            assertThat(restarts).isEmpty();

            offered = WAIT;
            rig.record(new LedgerRecord.FormatRaised(Formats.FOURTH));
            rig.pass(60_000);
            assertThat(restarts).containsExactly(WAIT);
            assertThat(rig.decisions()).isEmpty();
        });
    }

    /// Each try holds the writer's thread, and with it the other bins of that thread.
    @Test
    @KnownBug(id = "wake-4", failsWith = "the further tries of a wait that cannot be decided yet")
    void aWaitThatIsStoppedBelowFormatFourDoesNotHoldItsThreadAgain() throws Exception {
        onOwnThread(Formats.THIRD, rig -> {
            rig.assign(1, SELF, Tenure.AT_ONCE);
            send(rig, "waits");
            assertThat(calls).contains("waits");
            calls.clear();

            // A further try returns at once, which spares the test the wait for its limit.
            end.complete(true);
            rig.pass(60_000);
            assertThat(restarts).isEmpty();
            assertThat(calls)
                    .as("the further tries of a wait that cannot be decided yet")
                    .isEmpty();
        });
    }

    @Test
    @KnownBug(id = "loops-1", failsWith = "the restarts for an input that is proven to hang")
    void aWaitThatMayNotBeRejectedIsTriedAgainWithoutARestart() throws Exception {
        retryAfterItsOutputWasSent(WAIT);

        assertThat(restarts)
                .as("the restarts for an input that is proven to hang")
                .isEmpty();
    }

    private void retryAfterItsOutputWasSent(Hang hang) throws Exception {
        offered = hang;
        onOwnThread(Formats.NEWEST, rig -> {
            byte[] cause = ByteBuffer.allocate(1 + 2 * Integer.BYTES + Long.BYTES)
                    .put((byte) 1)
                    .array();
            for (long process : List.of(10L, 11L)) {
                Writer writer = new Writer(process, "earlier", 0);
                rig.record(new LedgerRecord.Hung(
                        new HungCall(writer, TIME_MS, 0, TIME_MS, InputId.of(TIME_MS, cause), 0, null, hang)));
            }
            Stage stage = rig.layout.stage(0);
            int channels = stage.channels().size();
            List<Long> sent = IntStream.range(0, channels)
                    .mapToObj(channel -> channel == Stage.REJECTS + 1 ? 1L : 0L)
                    .toList();
            rig.assign(1, OTHER, Tenure.AT_ONCE);
            rig.record(new LedgerRecord.Follow(1, BIN, SELF));
            rig.record(new LedgerRecord.Evicted(1, OTHER.id(), "silent"));
            rig.assign(2, SELF, Tenure.AT_ONCE);
            rig.record(new LedgerRecord.Fenced(
                    OTHER.id(), Collections.nCopies(stage.sinks(0).size(), 0L)));
            rig.record(new LedgerRecord.Scanned(
                    2, BIN, List.of(new Cut(0, sent, Collections.nCopies(channels, 0))), true));
            send(rig, "offers");
            assertThat(calls).isEmpty();
            rig.pass(120_000);
            assertThat(calls).contains("offers");
        });
    }

    private interface Steps {
        void take(WorkerRig rig);
    }

    /// The thread's limits and listener end with it.
    private WorkerRig onOwnThread(int format, Steps steps) throws Exception {
        FutureTask<WorkerRig> task = new FutureTask<>(() -> {
            WorkerRig rig = new WorkerRig(new Slow(), format);
            ShortLimits.applyToThisThread();
            Guard.ofThisThread()
                    .onHang(hang -> rig.worker.report(hang, (_, _) -> {
                        restarts.add(hang);
                        end.complete(true);
                    }));
            steps.take(rig);
            return rig;
        });
        Thread.ofPlatform().daemon().start(task);
        return task.get();
    }

    private static void send(WorkerRig rig, String... values) {
        rig.time.wallMs = TIME_MS;
        for (String value : values) {
            rig.log
                    .appender(rig.layout.stage(0).partition(0))
                    .append(Slice.of("key".getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
        }
        rig.work();
    }

    private final class Slow implements Job {
        /// Of the writer's thread, for which a retry runs on another.
        private final Guard guard = Guard.ofThisThread();

        @Override
        public String name() {
            return "slow";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .map(this::pass)
                    .sink("out", Codecs.strings());
        }

        private String pass(String value) {
            calls.add(value);
            if (value.equals("loops")) {
                AtomicBoolean isOver = new AtomicBoolean();
                var _ = end.thenRun(() -> isOver.set(true));
                while (!isOver.get()) {
                    Thread.onSpinWait();
                }
            } else if (value.equals("waits") && !offered.equals(WAIT)) {
                end.join();
            } else if (!value.equals("good")) {
                guard.giveUp(offered);
            }
            return value;
        }
    }
}
