package dev.tidewater.core.bin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Windows;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Block;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.core.wire.Total;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// A window that counts takes totals and single records, in the order that is worst for it. Every timer is bin 0's.
class CoverTest {
    private final OneBin bin = new OneBin(
            1,
            1 << 20,
            in -> in.keyBy("together", value -> value, Codecs.strings(), Codecs.strings())
                    .window("count", Windows.tumbling(Duration.ofMillis(10)), Aggregate.count())
                    .map(count -> count.value().toString())
                    .sink("out", Codecs.strings()));

    @Test
    void theWidestTotalCountsAndAllWithinItIsARepeat() {
        single(5, "a");
        total(5, "a", 2, 4, 20, 1);
        total(5, "a", 0, 2, 300, 1);
        total(5, "a", 0, 4, 4_000, 1);
        total(5, "a", 0, 4, 4_000, 1);
        total(5, "a", 4, 8, 50_000, 1);

        assertThat(counts()).containsExactly("10 a=54000");
    }

    @Test
    void aTotalCoversNoOtherKeyTimeOrBin() {
        total(5, "a", 0, 4, 20, 1);
        single(5, "b");
        single(6, "a");
        total(5, "c", 2, 4, 300, 1);
        single(5, "c");

        assertThat(counts()).containsExactly("10 a=21", "10 b=1", "10 c=301");
    }

    @Test
    void totalsCoverTheLaterPortionsOfACrowd() {
        for (int key = 0; key < 20_000; key++) {
            single(5, "" + key);
            total(5, "" + key, 0, 4, 20, 1);
        }

        assertThat(counts()).hasSize(20_000).allMatch(count -> count.endsWith("=20"));
    }

    @Test
    void totalsBeyondTheBudgetCoverFromColdCellsAndLeaveNone() {
        for (int key = 0; key < 20_000; key++) {
            single(5, "" + key);
            single(6, "" + key);
            total(5, "" + key, key % 2, 4, 20, 1);
            total(5, "" + key, 2, 4, 300, 1);
        }
        bin.cells.isCold = new Random(1)::nextBoolean;

        assertThat(counts().stream().sorted().toList())
                .isEqualTo(IntStream.range(0, 20_000)
                        .mapToObj(key -> "10 " + key + "=" + (21 + key % 2))
                        .sorted()
                        .toList());
        assertThat(bin.cells.cells).isEmpty();
        assertThat(bin.heapBytes()).isZero();
    }

    @Test
    void theKeysOfACrowdOfTotalsCountAgainstTheBudgetOrAreStored() {
        for (int key = 0; key < 1_000; key++) {
            total(5, "%05000d".formatted(key), 0, 4, 20, 2);
        }
        while (bin.outputs.get(Stage.REJECTS).size() < 999) {
            bin.runner.applyDue(bin.bin, 0, bin.bin.nextDueMs(), 1, () -> true);
        }

        long storedBytes = bin.cells.cells.entrySet().stream()
                .mapToLong(cell -> cell.getKey().remaining() + cell.getValue().length)
                .sum();
        assertThat(bin.heapBytes() + storedBytes)
                .as("the bytes that are counted or stored")
                .isGreaterThan(999 * 5_000);
        assertThat(bin.heapBytes()).isLessThan(2 << 20);
    }

    @Test
    void aTotalOfAnotherVersionIsRejected() {
        total(5, "a", 0, 4, 20, 2);

        assertThat(counts()).isEmpty();
        assertThat(bin.outputs.get(Stage.REJECTS)).hasSize(1);
    }

    private void single(long timeMs, String key) {
        ByteWriter cause = new ByteWriter();
        Entries.writeTimerCause(cause, 0, text("sender"), 1, 0);
        cause.putInt(key.hashCode()); // Equal causes would be repeats.
        ByteWriter value = new ByteWriter();
        ExchangeValue.writeHead(value, ExchangeValue.SINGLE, timeMs, new Slice().set(cause));
        text(key).copyTo(value);
        receive(key, value);
    }

    private void total(long timeMs, String key, int first, int end, long count, int version) {
        ByteWriter cause = new ByteWriter();
        new Block(0, first, end).writeCause(cause, text(key));
        ByteWriter value = new ByteWriter();
        ExchangeValue.writeHead(value, ExchangeValue.TOTAL, timeMs, new Slice().set(cause));
        new Total(version, new TreeMap<>(Map.of(0L, Codecs.encode(Codecs.longs(), count)))).write(value);
        receive(key, value);
    }

    private void receive(String key, ByteWriter value) {
        bin.applyInTurn(new OneBin.Event(0, 0, text(key), new Slice().set(value)));
    }

    private List<String> counts() {
        bin.workOff(10);
        return bin.outputs.getLast();
    }

    private static Slice text(String text) {
        return Slice.of(text.getBytes(UTF_8));
    }
}
