package dev.tidewater.core.worker.reject;

import static dev.tidewater.core.worker.WorkerRig.BIN;
import static dev.tidewater.core.worker.WorkerRig.LANE;
import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Context;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.Params;
import dev.tidewater.api.State;
import dev.tidewater.api.ValueState;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Rejection;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.worker.WorkerRig;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/// Two events or two timers of one key fall in one millisecond. The first sets a trap, and the second fails only then.
@ParameterizedClass
@ValueSource(booleans = {false, true})
class DecisionOrderTest {
    private final Trap job = new Trap();
    private final WorkerRig rig = new WorkerRig(job);

    @Parameter
    boolean byTimers;

    @Test
    void theSecondRunsAgainOnceTheFirstIsRejected() {
        follow();
        sendBoth(rig);
        rig.record(new LedgerRecord.Rejected(1, decisionsOfOwner("set").getFirst()));
        rig.work();
        succeed();
        assertThat(rig.decisions()).extracting(Rejection::reason).containsExactly("java.lang.Error: set");
        assertThat(rig.values("out")).containsExactly("passed");
    }

    @Test
    void theFirstIsNotRejectedAfterTheSecond() {
        job.broken.add("set");
        follow();
        rig.record(new LedgerRecord.Rejected(1, decisionsOfOwner().getFirst()));
        sendBoth(rig);
        succeed();
        assertThat(rig.decisions()).hasSize(1);
        assertOnlyTheSecondIsRejectedOnceTheFirstSucceeds();
    }

    @Test
    void norWhileTheDecisionOnTheSecondIsOnItsWay() {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.work();
        appendBoth(rig);
        while (rig.decisions().isEmpty()) {
            rig.worker.doWork();
        }
        List<MemoryLog.Stored> ledger = rig.topics.of(rig.layout.ledger(LANE));
        Rejection second = rig.decisions().getFirst();
        ledger.removeLast();

        job.broken.add("set");
        rig.record(new LedgerRecord.Rejected(1, decisionsOfOwner("rest").getFirst()));
        rig.work();
        assertThat(job.failures).as("the bin has been loaded again").contains("set");
        assertThat(rig.decisions()).extracting(Rejection::key).containsExactly("a");

        rig.record(new LedgerRecord.Rejected(1, second));
        assertOnlyTheSecondIsRejectedOnceTheFirstSucceeds();
    }

    @Test
    void bothAreRejectedIfEachFailsByItself() {
        assertThat(decisionsOfOwner("set", "step"))
                .extracting(Rejection::reason)
                .containsExactly("java.lang.Error: set", "java.lang.Error: step");
    }

    private void assertOnlyTheSecondIsRejectedOnceTheFirstSucceeds() {
        rig.pass(10_000);
        assertThat(rig.problems()).singleElement().asString().contains("a later input was rejected on that state");
        job.broken.clear();
        rig.pass(60_000);
        assertThat(rig.problems()).isEmpty();
        assertThat(rig.decisions())
                .filteredOn(decision -> decision.key().equals("key"))
                .extracting(Rejection::reason)
                .containsExactly("java.lang.Error: trapped");
        assertThat(rig.values("trap.rejects")).hasSameSizeAs(rig.decisions());
    }

    private void follow() {
        rig.assign(1, OTHER, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Follow(1, BIN, SELF));
    }

    private void succeed() {
        int channels = rig.layout.stage(0).channels().size();
        Cut nothingSent = new Cut(0, Collections.nCopies(channels, 0L), Collections.nCopies(channels, 0));
        rig.assign(2, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Released(1, BIN, 0, List.of(nothingSent)));
        rig.work();
    }

    private List<Rejection> decisionsOfOwner(String... broken) {
        Trap other = new Trap();
        other.broken.addAll(List.of(broken));
        WorkerRig owner = new WorkerRig(other);
        owner.assign(1, SELF, Tenure.AT_ONCE);
        sendBoth(owner);
        return owner.decisions();
    }

    private void sendBoth(WorkerRig to) {
        appendBoth(to);
        to.work();
    }

    private void appendBoth(WorkerRig to) {
        if (byTimers) {
            append(to, 10, "a", "rest later");
            append(to, 10, "key", "set later");
            append(to, 10, "key", "step later");
            append(to, Trap.TIMERS_MS, "last", "none");
        } else {
            append(to, 10, "a", "rest");
            append(to, 10, "key", "set");
            append(to, 10, "key", "step");
        }
    }

    private static void append(WorkerRig to, long timeMs, String key, String value) {
        to.time.wallMs = timeMs;
        to.log
                .appender(to.layout.stage(0).partition(0))
                .append(Slice.of(key.getBytes(UTF_8)), Slice.of(value.getBytes(UTF_8)));
    }

    /// An event names an act, which is done at once or by a timer.
    private static final class Trap implements Job, KeyedFunction<String, String, String> {
        static final long TIMERS_MS = 20;
        private static final List<String> ACTS = List.of("rest", "set", "step");
        private static final ValueState<String> TRAP = new ValueState<>("trap", Codecs.strings());

        /// The acts that fail on this worker.
        final Set<String> broken = new HashSet<>();

        final Set<String> failures = new HashSet<>();

        @Override
        public String name() {
            return "trap";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .process("trap", this)
                    .sink("out", Codecs.strings());
        }

        @Override
        public List<State> states() {
            return List.of(TRAP);
        }

        @Override
        public void onEvent(String act, Context<String, String> context) {
            if (act.endsWith(" later")) {
                context.setTimer(TIMERS_MS, ACTS.indexOf(act.replace(" later", "")));
            } else if (broken.contains(act)) {
                failures.add(act);
                throw new Error(act);
            } else if (act.equals("set")) {
                context.put(TRAP, "set");
            } else if (act.equals("step") && context.get(TRAP) != null) {
                throw new Error("trapped");
            } else if (act.equals("step")) {
                context.emit("passed");
            }
        }

        @Override
        public void onTimer(long tag, Context<String, String> context) {
            onEvent(ACTS.get((int) tag), context);
        }
    }
}
