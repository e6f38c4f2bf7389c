package dev.tidewater.core.worker;

import static dev.tidewater.core.worker.WorkerRig.SELF;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Codecs;
import dev.tidewater.api.Flow;
import dev.tidewater.api.Job;
import dev.tidewater.api.Params;
import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.Cut;
import dev.tidewater.core.ledger.LedgerCodec;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.ledger.Tenure;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.message.WorkerMessage;
import dev.tidewater.core.model.Formats;
import dev.tidewater.testing.KnownBug;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyBinsTest {
    private static final int BINS = 2_000;

    private final WorkerRig rig = new WorkerRig(new Echo(), SELF, new MemoryLog.Topics(), Formats.NEWEST, BINS);

    @Test
    void binsThatNeedRoomAreFoundAFewAtATime() {
        BinSet all = BinSet.range(0, BINS);
        rig.record(new LedgerRecord.Assign(1, all, new Tenure(1, SELF, Tenure.AT_ONCE), null));
        rig.pass(1_000);
        AtomicInteger looks = new AtomicInteger();
        rig.state.needsRoom = () -> looks.incrementAndGet() > 0;

        for (int cycle = 0; cycle < 50; cycle++) {
            looks.set(0);
            rig.time.nowMs += 20;
            rig.worker.doWork();
            assertThat(looks.get()).as("bins looked at in one cycle").isLessThan(BINS / 10);
        }

        assertThat(rig.leader.heartbeats.getLast().problems())
                .singleElement()
                .satisfies(problem -> assertThat(problem.bins()).isEqualTo(all));

        rig.state.needsRoom = () -> false;
        IntStream.range(0, 12).forEach(_ -> rig.pass(80));
        assertThat(rig.problems()).isEmpty();
    }

    @Test
    void aThreadWithVeryManyBinsReportsEachFrontierWithoutVisitingThem() {
        int bins = 40_000;
        WorkerRig large = new WorkerRig(new Relay("relay"), SELF, new MemoryLog.Topics(), Formats.NEWEST, bins);
        large.record(new LedgerRecord.Assign(1, BinSet.range(0, bins), new Tenure(1, SELF, Tenure.AT_ONCE), null));
        IntStream.range(0, 10).forEach(_ -> large.pass(100));
        large.leader.frontiers.clear();
        long visits = large.worker.binVisits();

        for (int ms = 1; ms <= 200; ms++) {
            large.append(ms, 1);
            large.time.nowMs++;
            large.worker.doWork();
        }
        large.pass(200);

        assertThat(large.leader.frontiers.stream()
                        .map(WorkerMessage.Frontier::timeMs)
                        .distinct())
                .as("the frontiers of 200 ms")
                .hasSize(200)
                .endsWith(200L);
        assertThat(large.worker.binVisits() - visits).isLessThan(bins);
    }

    /// A thread neither answers events nor sends a heartbeat within a cycle, so no cycle may grow with its bins.
    @Test
    @KnownBug(id = "K2-24", failsWith = "the most bins that one cycle takes up")
    void aThreadTakesUpVeryManyBinsInSeveralCycles() {
        int bins = 100_000;
        WorkerRig large = new WorkerRig(new Echo(), SELF, new MemoryLog.Topics(), Formats.NEWEST, bins);
        BinSet all = BinSet.range(0, bins);
        large.record(new LedgerRecord.Assign(1, all, new Tenure(1, WorkerRig.OTHER, Tenure.AT_ONCE), null));
        large.pass(100);
        large.record(new LedgerRecord.Follow(1, all, SELF));

        int most = 0;
        for (int cycle = 0; cycle < 1_000 && large.state.opened < bins; cycle++) {
            int before = large.state.opened;
            large.time.nowMs += 20;
            large.worker.doWork();
            most = Math.max(most, large.state.opened - before);
        }

        assertThat(large.state.opened).as("bins taken up").isEqualTo(bins);
        assertThat(most).as("the most bins that one cycle takes up").isLessThan(bins / 10);
    }

    @Test
    void aLongRangeIsReleasedAtOneTimeInSeveralRecords() {
        BinSet all = BinSet.range(0, BINS);
        rig.record(new LedgerRecord.Assign(1, all, new Tenure(1, SELF, Tenure.AT_ONCE), null));
        rig.append(1, 10);
        rig.pass(100);
        BinSet moved = BinSet.range(0, 1_000);
        rig.record(new LedgerRecord.Assign(1, moved, new Tenure(2, WorkerRig.OTHER, 50), null));
        rig.pass(20);
        rig.append(60, 10);
        rig.pass(20);

        List<LedgerRecord.Released> releases = rig.topics.of(rig.layout.ledger(WorkerRig.LANE)).stream()
                .map(record -> LedgerCodec.decode(record, LedgerRecord.class))
                .filter(LedgerRecord.Released.class::isInstance)
                .map(LedgerRecord.Released.class::cast)
                .toList();
        assertThat(releases)
                .map(release -> release.bins().toString())
                .containsExactly("0-255", "256-511", "512-767", "768-999");
        assertThat(releases).flatMap(LedgerRecord.Released::cuts).hasSize(1_000).allMatch(cut -> cut.timeMs() == 50);
    }

    @Test
    void checksThatWaitForTheLaneAreLeftAloneUntilItsTimeComes() {
        BinSet all = BinSet.range(0, BINS);
        rig.record(new LedgerRecord.Assign(1, all, new Tenure(1, WorkerRig.OTHER, Tenure.AT_ONCE), null));
        rig.record(new LedgerRecord.Assign(1, all, new Tenure(2, SELF, Tenure.AT_ONCE), null));
        int channels = rig.layout.stage(0).channels().size();
        Cut afterOneOutput = new Cut(50, Collections.nCopies(channels, 1L), Collections.nCopies(channels, 7));
        rig.record(new LedgerRecord.Released(1, all, 50, Collections.nCopies(BINS, afterOneOutput)));
        IntStream.range(0, 20).forEach(_ -> rig.pass(100));

        long visits = rig.worker.binVisits();
        rig.pass(100);
        assertThat(rig.worker.binVisits() - visits).isLessThan(BINS);
        assertThat(rig.problems()).isEmpty();

        rig.append(60, 1);
        IntStream.range(0, 20).forEach(_ -> rig.pass(100));
        assertThat(rig.leader.heartbeats.getLast().problems())
                .containsExactly(new WorkerMessage.Problem(WorkerRig.LANE, all, WorkerMessage.Problem.DIVERGED));
    }

    private record Relay(String name) implements Job {
        @Override
        public void define(Flow flow, Params params) {
            flow.source("in", Codecs.strings(), Codecs.strings())
                    .keyBy("again", value -> value, Codecs.strings(), Codecs.strings())
                    .sink("out", Codecs.strings());
        }
    }
}
