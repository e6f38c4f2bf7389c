package dev.tidewater.core.worker.combine;

import static dev.tidewater.core.worker.WorkerRig.OTHER;
import static dev.tidewater.core.worker.WorkerRig.SELF;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Measure;
import dev.tidewater.api.Measures;
import dev.tidewater.api.Params;
import dev.tidewater.api.Windows;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.model.Formats;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Total;
import dev.tidewater.core.worker.WorkerRig;
import dev.tidewater.internal.guard.Hang;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/// Five keys' windows close together. Each sends its own key to one key of a later window, which adds up the digits
/// that they end in.
class CombinerTest {
    private static final Aggregate<String, Measures> SUM =
            Aggregate.measuring(Measure.sum("digits", CombinerTest::digitOf));

    private record Closing(UnaryOperator<String> change, Aggregate<String, ?> aggregate) implements Job {
        @Override
        public String name() {
            return "closing";
        }

        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .window("each", Windows.tumbling(Duration.ofMillis(10)), Aggregate.count())
                    .mapWithKey((key, _) -> change.apply(key))
                    .keyBy("together", _ -> "all", Codecs.strings(), Codecs.strings())
                    .window("sum", Windows.tumbling(Duration.ofMillis(10)), aggregate)
                    .map(sum -> sum.value().toString())
                    .sink("out", Codecs.strings());
        }
    }

    @Test
    void aClosingLeavesAsOneTotal() {
        assertThat(sent(close(rigOf(SUM)))).containsExactly("total 10");
    }

    @Test
    void soItDoesFromMoreBinsThanAreJudgedAtOnce() {
        WorkerRig rig =
                new WorkerRig(new Closing(key -> key, SUM), SELF, new MemoryLog.Topics(), Formats.NEWEST, 2_048);
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.record(new LedgerRecord.Assign(1, BinSet.range(1, 2_048), new Tenure(2, SELF, Tenure.AT_ONCE), null));
        rig.pass(0);
        rig.append(1, 1_000);
        rig.append(11, 1);
        rig.pass(1_000);
        assertThat(sent(rig)).containsExactly("total 4500");
    }

    @Test
    void withoutAMergeItLeavesAsItIs() {
        assertThat(sent(close(rigOf(Aggregate.sum(CombinerTest::digitOf)))))
                .containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
    }

    /// Each passes a sender's trial, and may go wrong only when the receiver merges several senders' totals.
    @Test
    void withAJobsOwnMergeItLeavesAsItIs() {
        Codec<Double> doubles = Codecs.mapped(Codecs.longs(), Double::longBitsToDouble, Double::doubleToLongBits);
        Aggregate<String, Double> rounding = Aggregate.merging(doubles, key -> (double) digitOf(key), Double::sum);
        Aggregate<String, Long> overflowing =
                Aggregate.merging(Codecs.longs(), key -> Long.MAX_VALUE / 6, Math::addExact);
        for (Aggregate<String, ?> aggregate : List.of(rounding, overflowing)) {
            assertThat(sent(close(rigOf(aggregate)))).containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
        }
    }

    @Test
    void aCountLeavesAsOneTotal() {
        assertThat(sent(close(rigOf(Aggregate.count())))).containsExactly("total 5");
    }

    @Test
    void aValueThatItsStageWouldRejectTakesNoOtherWithIt() {
        WorkerRig rig = close(new WorkerRig(new Closing(key -> key.replace('3', 'x'), SUM)));

        assertThat(sent(rig)).containsExactly("1/0", "1/1", "1/2", "1/x", "1/4");
        assertThat(rig.problems()).isEmpty();
    }

    @Test
    void aBuiltInMergeProvesNothingForAnotherAggregate() {
        Aggregate<String, Long> greatest = Aggregate.merging(Codecs.longs(), CombinerTest::digitOf, Math::max);
        WorkerRig rig =
                close(rigOf(greatest.withMerge(requireNonNull(Aggregate.count().merge()))));

        assertThat(sent(rig)).containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
    }

    @Test
    void aWrongMergeInABuiltInAggregateIsNotUsed() {
        assertThat(sent(close(rigOf(Aggregate.<String>count().withMerge(Math::max)))))
                .containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
    }

    @Test
    void aSuccessorSendsTheSameTotalAgain() {
        WorkerRig successor = succeed(close(rigOf(SUM)), new Closing(key -> key, SUM));

        assertThat(sent(successor)).containsExactly("total 10", "total 10");
        assertThat(successor.problems()).isEmpty();
    }

    @Test
    void aSuccessorThatComputesOtherValuesThanATotalHadIsStopped() {
        WorkerRig successor = succeed(close(rigOf(SUM)), new Closing(key -> key.replace('3', '7'), SUM));

        assertThat(sent(successor)).containsExactly("total 10");
        assertThat(successor.problems()).singleElement().asString().contains("not deterministic");
    }

    @Test
    void whatHasHungASenderIsSentAsItIsByTheNext() {
        List<WorkerRig> hanging = new ArrayList<>();
        List<LedgerRecord> reported = new ArrayList<>();
        Aggregate<String, Measures> hangs = Aggregate.measuring(Measure.sum("digits", key -> {
            if (reported.isEmpty()) {
                Hang hang = new Hang("it waits", "");
                hanging.getFirst().worker.report(hang, (_, record) -> reported.add(record));
                hanging.getFirst().log.cutOff();
            }
            return digitOf(key);
        }));
        hanging.add(rigOf(hangs));
        WorkerRig owner = close(hanging.getFirst());
        assertThat(reported).hasSize(1);

        new WorkerRig(new Closing(key -> key, SUM), OTHER, owner.topics).record(reported.getFirst());
        WorkerRig successor = succeed(owner, new Closing(key -> key, SUM));

        assertThat(sent(successor)).containsExactly("1/0", "1/1", "1/2", "1/3", "1/4");
    }

    private static long digitOf(String key) {
        return Long.parseLong(key.substring(key.length() - 1));
    }

    private static WorkerRig rigOf(Aggregate<String, ?> aggregate) {
        return new WorkerRig(new Closing(key -> key, aggregate));
    }

    private static WorkerRig close(WorkerRig rig) {
        rig.assign(1, SELF, Tenure.AT_ONCE);
        rig.append(1, 5);
        rig.append(11, 1);
        rig.pass(1_000);
        return rig;
    }

    private static WorkerRig succeed(WorkerRig owner, Job job) {
        WorkerRig successor = new WorkerRig(job, OTHER, owner.topics);
        successor.assign(2, OTHER, Tenure.AT_ONCE);
        successor.record(new LedgerRecord.Evicted(1, SELF.id(), "silent"));
        successor.record(new LedgerRecord.Fenced(SELF.id(), List.of(0L)));
        successor.time.wallMs = owner.time.wallMs;
        successor.pass(1_000);
        return successor;
    }

    private static List<String> sent(WorkerRig rig) {
        return rig.topics.of(rig.layout.stage(1).partition(0)).stream()
                .map(record -> new ExchangeValue().read(record.value()))
                .map(value -> Block.isIn(value.cause)
                        ? "total "
                                + Codecs.decode(
                                        Codecs.longs(),
                                        Total.read(value.content).windows().get(10L))
                        : Codecs.decode(Codecs.strings(), value.content.toArray()))
                .toList();
    }
}
