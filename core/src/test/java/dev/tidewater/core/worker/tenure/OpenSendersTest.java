package dev.tidewater.core.worker.tenure;

import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Signer;
import dev.tidewater.core.worker.WorkerRig;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An owner answers five events, and is evicted without hearing of it. It is fenced on the sinks long before it is on
/// the exchange.
class OpenSendersTest {
    private record Both(String name, UnaryOperator<String> newKey) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            var in = flow.source("in", Codecs.strings(), Codecs.strings());
            in.filter(value -> value.startsWith("1/")).sink("out", Codecs.strings());
            in.keyBy("again", newKey, Codecs.strings(), Codecs.strings()).sink("later", Codecs.strings());
        }
    }

    private final WorkerRig owner = new WorkerRig(new Both("job", _ -> "a"));
    private final Partition ledger = owner.layout.ledger(WorkerRig.LANE);

    /// What it has sent to the sinks is then lacking its last two answers.
    private WorkerRig succeed(UnaryOperator<String> newKey) {
        owner.assign(1, SELF, Tenure.AT_ONCE);
        owner.append(1, 5);
        owner.work();
        owner.topics.of(new Partition("out", 0)).subList(3, 5).clear();
        owner.log.hideFromNow(ledger);
        owner.record(new LedgerRecord.Evicted(1, SELF.id(), "silent"));
        owner.assign(2, OTHER, Tenure.AT_ONCE);
        owner.record(fence(true));
        WorkerRig successor = new WorkerRig(new Both("job", newKey), OTHER, owner.topics);
        successor.pass(1_000);
        return successor;
    }

    private LedgerRecord.Fenced fence(boolean sinksOnly) {
        List<Long> ends = owner.layout.stage(0).sinks(0).stream()
                .map(sink -> (long) owner.topics.of(sink).size())
                .toList();
        return new LedgerRecord.Fenced(SELF.id(), ends, null, sinksOnly);
    }

    private int inExchange() {
        return owner.topics.of(owner.layout.stage(1).partition(0)).size();
    }

    private List<LedgerRecord> records() {
        return owner.topics.of(ledger).stream()
                .map(raw -> LedgerCodec.decode(raw, LedgerRecord.class))
                .toList();
    }

    @Test
    void theSinksGoOnAtOnceAndTheExchangeAfterTheWholeFence() {
        WorkerRig successor = succeed(_ -> "a");
        successor.pass(60_000);

        assertThat(successor.values("out")).containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
        assertThat(inExchange()).isEqualTo(5);
        assertThat(successor.log.reads).doesNotContain(owner.layout.stage(1).partition(0));
        assertThat(records()).noneMatch(LedgerRecord.Marked.class::isInstance);
        assertThat(successor.state.checkpoints).isZero();

        owner.record(fence(false));
        successor.pass(60_000);

        assertThat(inExchange()).isEqualTo(10);
        assertThat(records()).anyMatch(LedgerRecord.Marked.class::isInstance);
        assertThat(successor.problems()).isEmpty();
    }

    @Test
    void aDifferenceInWhatTheOpenSenderAddedLaterStopsTheBin() {
        WorkerRig successor = succeed(value -> value.startsWith("2/") ? "b" : "a");
        owner.append(2, 1);
        owner.work();
        successor.pass(1_000);
        assertThat(successor.problems()).isEmpty();

        owner.record(fence(false));
        successor.pass(1_000);

        assertThat(inExchange()).isEqualTo(6);
        assertThat(successor.problems()).singleElement().asString().contains("not deterministic");
    }

    /// The input comes long after the successor's tenure has begun.
    @ParameterizedTest
    @ValueSource(strings = {"its record", "a later frontier", "neither"})
    void anInputThatFailsOnlyOnTheSuccessorIsRejectedUnlessTheOpenSenderGotThroughIt(String inExchange) {
        WorkerRig successor = succeed(value -> {
            if (value.startsWith("9000/")) {
                throw new NoClassDefFoundError("Rare");
            }
            return "a";
        });
        successor.append(9_000, 1);
        successor.pass(10_000);
        assertThat(successor.decisions()).isEmpty();

        owner.time.wallMs = 9_000;
        if (inExchange.equals("its record")) {
            owner.work();
        } else if (inExchange.equals("a later frontier")) {
            new Control.Frontier(9_001)
                    .appendTo(
                            owner.log.appender(owner.layout.stage(1).partition(0)),
                            new Signer(owner.layout.spec()),
                            new LaneId(1, 0));
        }
        owner.record(fence(false));
        successor.pass(10_000);

        assertThat(successor.decisions()).hasSize(inExchange.equals("neither") ? 1 : 0);
    }

    @Test
    void theLedgerIgnoresARejectionUntilTheExchangesAreWitnessed() {
        var _ = succeed(_ -> "a");
        LaneLedger judge = new LaneLedger(owner.layout, WorkerRig.LANE);
        records().forEach(judge::apply);
        WorkerRig failing = new WorkerRig(new Both("job", _ -> {
            throw new NoClassDefFoundError("Rare");
        }));
        failing.assign(1, SELF, Tenure.AT_ONCE);
        failing.append(1, 1);
        failing.pass(1_000);
        LedgerRecord rejected = new LedgerRecord.Rejected(2, failing.decisions().getFirst());
        LedgerRecord witnessed = new LedgerRecord.Witnessed(2, WorkerRig.BIN, List.of(judge.lastCut(0)));

        assertThat(Stream.of(rejected, witnessed, fence(false), rejected, witnessed, rejected)
                        .map(record -> judge.apply(record).valid()))
                .containsExactly(false, false, true, false, true, true);
    }
}
