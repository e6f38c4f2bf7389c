package dev.tidewater.core.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.WorkerRig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/// In the sink, each output's value is one more than its ordinal. Each has a key of its own,
/// unless a test says otherwise.
class OutputInDoubtTest {
    private static final Stage STAGE = new Stage(
            0, Stage.Kind.SOURCE, "in", 0, 1, 2, 1, List.of(new Channel.Sink("out")), List.of(), false, null, 1);
    private static final long TIME_MS = 1_000;

    private final MemoryLog log = new MemoryLog(new MemoryLog.Topics(), 1, new WorkerRig.Time());
    private final Appender sink = log.appender(new Partition("out", 0));
    private final List<String> sent = new ArrayList<>();
    private long keys = Long.MAX_VALUE;

    @Test
    void behindAGapItRepeatsOnlyTheKeysThatTheGapHad() {
        keys = 2;
        LongStream.of(0, 1, 3, 4, 5).forEach(ordinal -> store(0, ordinal));
        OutputInDoubt doubt = doubtAll();
        LongStream.range(0, 6).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal + 1));
        assertThat(sent).containsExactly("0/2", "0/4");
    }

    @Test
    void aSecondReplayRepeatsOnlyWhatTheFirstHasLeftOutOfOrder() {
        keys = 2;
        LongStream.of(0, 1, 2, 3, 4, 5, 0, 2, 3, 4).forEach(ordinal -> store(0, ordinal));
        OutputInDoubt doubt = doubtAll();
        LongStream.range(0, 6).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal + 1));
        assertThat(sent).containsExactly("0/5");
    }

    @Test
    void itFillsAGapAndRepeatsNothing() {
        LongStream.of(0, 1, 4).forEach(ordinal -> store(0, ordinal));
        OutputInDoubt doubt = doubtAll();

        LongStream.range(0, 6).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal + 1));

        assertThat(sent).containsExactly("0/2", "0/3", "0/5");
    }

    @Test
    void aBinReplacesOnlyWhatDiffers() {
        LongStream.range(0, 6).forEach(count -> store((int) count % 2, count / 2));
        OutputInDoubt doubt = doubtAll();

        for (long ordinal = 0; ordinal < 3; ordinal++) {
            replay(doubt, 0, ordinal, ordinal == 1 ? -1 : ordinal + 1);
            replay(doubt, 1, ordinal, ordinal + 1);
        }

        assertThat(sent).containsExactly("0/1");
    }

    @Test
    void whatFollowsAGapIsComparedToo() {
        LongStream.of(0, 1, 3, 4).forEach(ordinal -> {
            store(0, ordinal);
            store(1, ordinal);
        });
        OutputInDoubt doubt = doubtAll();

        LongStream.range(0, 5).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal == 1 ? -1 : ordinal + 1));
        LongStream.range(0, 5).forEach(ordinal -> replay(doubt, 1, ordinal, ordinal >= 1 ? -1 : ordinal + 1));

        assertThat(sent).containsExactly("0/1", "0/2", "1/1", "1/2", "1/3", "1/4");
    }

    @Test
    void onlyTheLastRecordOfAnOrdinalCounts() {
        LongStream.of(0, 3, 1, 2).forEach(ordinal -> store(0, ordinal));
        store(0, 1, -1);
        store(0, 2, -1);
        OutputInDoubt doubt = doubtAll();

        LongStream.range(0, 4).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal == 1 ? -1 : ordinal + 1));

        assertThat(sent).containsExactly("0/2");
    }

    @Test
    void itFindsARecordBehindMoreChunksThanItKeeps() {
        store(0, 1);
        for (long offset = 0; offset < 10L * SinkPrints.CHUNK_OFFSETS; offset++) {
            store(1, offset);
            if (offset % (SinkPrints.CHUNK_OFFSETS / 2) == 0) {
                store(0, 0, offset == 0 ? 1 : -1);
                store(0, 2);
            }
        }
        OutputInDoubt doubt = doubtAll();

        LongStream.range(0, 3).forEach(ordinal -> replay(doubt, 0, ordinal, ordinal + 1));

        assertThat(sent).containsExactly("0/0");
    }

    @Test
    void itComparesMoreThanItKeepsInMemory() {
        long each = 5L * SinkPrints.CHUNK_OFFSETS;
        LongStream.range(0, 2 * each).forEach(count -> store((int) count % 2, count / 2));
        OutputInDoubt doubt = doubtAll();

        for (int bin = 0; bin < 2; bin++) {
            for (long ordinal = 0; ordinal <= each; ordinal++) {
                replay(doubt, bin, ordinal, ordinal + 1);
            }
        }

        assertThat(sent).containsExactly("0/" + each, "1/" + each);
    }

    @Test
    void noBarrierPassesOutputThatWaits() {
        store(1, 0);
        OutputInDoubt doubt = doubtAll();
        AckBarrier barrier = new AckBarrier(new Appender[0]);

        doubt.offer(0, 2, output(0, 0, 1));
        doubt.holdUp(barrier);

        assertThat(barrier.hasPassed()).isFalse();
        assertThat(doubt.advance(10)).isTrue();
        assertThat(barrier.hasPassed()).isTrue();
        assertThat(sent).containsExactly("0/0");
    }

    private void store(int bin, long ordinal) {
        store(bin, ordinal, ordinal + 1);
    }

    private void store(int bin, long ordinal, long value) {
        ByteWriter position = new ByteWriter();
        OutputPosition.write(position, 0, STAGE.binNumber(0, bin), 1, ordinal, TIME_MS, (int) ordinal + 1);
        sink.append(
                output(bin, ordinal, value).key,
                output(bin, ordinal, value).value,
                new Header(OutputPosition.HEADER, Slice.of(position.toArray())));
    }

    private OutputInDoubt doubtAll() {
        return doubt(log, sink.appended(), (bin, _, output) -> sent.add(bin + "/" + output.ordinal));
    }

    static OutputInDoubt doubt(MemoryLog log, long end, OutputInDoubt.Sender sender) {
        Rollback rollback = new Rollback(
                1, 1, null, List.of(new Offsets(0, end)), TIME_MS, null, List.of(), null, null, null, null);
        return new OutputInDoubt(log, STAGE, 0, 0, new OutputStart(0, 0, 0), rollback, _ -> 0, sender);
    }

    private void replay(OutputInDoubt doubt, int bin, long ordinal, long value) {
        doubt.offer(bin, 2, output(bin, ordinal, value));
        while (doubt.isWaiting()) {
            assertThat(doubt.advance(1_000)).isTrue();
        }
    }

    private Output output(int bin, long ordinal, long value) {
        Output output = new Output();
        ByteWriter key = new ByteWriter();
        key.putInt(bin);
        key.putLong(ordinal % keys);
        output.key.set(key);
        output.ordinal = ordinal;
        ByteWriter bytes = new ByteWriter();
        bytes.putLong(value);
        output.value.set(bytes);
        output.timeMs = TIME_MS;
        return output;
    }
}
