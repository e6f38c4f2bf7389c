package dev.tidewater.core.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeldOutputTest {
    @Test
    void handoffReadsLittleBesidesWhatFollowsTheCutAndTheLastRecordsBeforeIt() {
        HeldOutput held = new HeldOutput(new HeldOutput.Budget(Long.MAX_VALUE));
        for (int ordinal = 0; ordinal < 100_000; ordinal++) {
            held.add(output(1, ordinal));
            if (ordinal == 500) {
                held.add(output(0, 0));
            }
        }
        List<List<Long>> read = List.of(new ArrayList<>(), new ArrayList<>());
        held.drain(
                new Cut(0, List.of(1L, 99_000L), List.of(0, 0)),
                output -> read.get(output.channel).add(output.ordinal));

        assertThat(read.get(0)).containsExactly(0L);
        assertThat(read.get(1))
                .containsSequence(LongStream.range(98_999, 100_000).boxed().toList())
                .hasSizeLessThan(1_400);
    }

    private static Output output(int channel, long ordinal) {
        Output output = new Output();
        output.channel = channel;
        output.ordinal = ordinal;
        return output;
    }
}
