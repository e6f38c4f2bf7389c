package dev.tidewater.core.worker.tenure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.ledger.OutputStart;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.MemoryLog;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.core.worker.WorkerRig;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WithdrawalTest {
    private static final Partition SINK = new Partition("out", 0);

    private final MemoryLog.Topics topics = new MemoryLog.Topics();
    private final MemoryLog log = new MemoryLog(topics, 1, new WorkerRig.Time());

    @ParameterizedTest
    @ValueSource(longs = {1, 500, 1 << 20})
    void eachKeyGetsItsValueAtTheCountOnceHoweverLittleMemoryThereIs(long bytes) {
        write(0, 99, "inherited", "of the former job");
        write(0, 0, "a", "0");
        write(0, 1, "a", "1");
        write(1, 7, "other bin's", "7");
        write(0, 2, "a", "2");
        write(0, 3, "new", "3");
        write(0, 4, "inherited", "4");

        assertThat(withdrawTo(2, bytes)).containsExactlyInAnyOrder("a=1", "new=null", "inherited=of the former job");
        assertThat(withdrawTo(2, bytes)).isEmpty();
        assertThat(withdrawTo(1, bytes)).containsExactlyInAnyOrder("a=0", "new=null", "inherited=of the former job");
    }

    private void write(int bin, long ordinal, String key, String value) {
        ByteWriter position = new ByteWriter();
        OutputPosition.write(position, 0, bin, 1, ordinal, 0, 0);
        log.appender(SINK)
                .append(
                        Slice.of(key.getBytes(UTF_8)),
                        Slice.of(value.getBytes(UTF_8)),
                        new Header(OutputPosition.HEADER, new Slice().set(position)));
    }

    private List<String> withdrawTo(long count, long bytes) {
        int before = topics.of(SINK).size();
        var nexts = Map.of(0, new OutputPosition(0, 0, 2, count, 0, 0));
        try (Withdrawal withdrawal =
                new Withdrawal(log, SINK, new OutputStart(0, 1, 0), _ -> 0, 1, nexts, _ -> true, bytes)) {
            while (!withdrawal.isDone()) {
                assertThat(withdrawal.advance(3)).isTrue();
            }
        }
        return topics.of(SINK).stream()
                .skip(before)
                .map(record -> text(record.key()) + "=" + text(record.value()))
                .toList();
    }

    private static String text(Slice bytes) {
        return bytes.isNull() ? "null" : new String(bytes.toArray(), UTF_8);
    }
}
