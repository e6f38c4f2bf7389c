package dev.tidewater.core.worker.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.bin.Output;
import dev.tidewater.core.ledger.Cut;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeldStrandsTest {
    private static final int SERIES = 4_000;
    private static final int RECORDS = 5 * SERIES;
    private static final int FIRST_STRAND = 3;

    /// Output waits while a new owner reads this, and every chunk has some strand's last record before the cut.
    @Test
    void aHandoffGetsAllBeyondItsCutAndLittleElse() {
        HeldOutput held = new HeldOutput(new HeldOutput.Budget(Long.MAX_VALUE));
        List<Long> ordinals = new ArrayList<>(Collections.nCopies(FIRST_STRAND + SERIES, 0L));
        int sent = RECORDS - 100;
        IntStream.range(0, RECORDS).forEach(place -> {
            Output output = new Output();
            output.channel = 1;
            output.strandSeries = FIRST_STRAND + place % SERIES;
            output.ordinal = place / SERIES;
            output.offset = place;
            held.add(output);
            ordinals.set(output.strandSeries, output.ordinal + (place < sent ? 1 : 0));
        });
        List<Long> drained = new ArrayList<>();

        held.drain(new Cut(0, ordinals, Collections.nCopies(ordinals.size(), 7)), output -> drained.add(output.offset));

        assertThat(drained)
                .containsSequence(LongStream.range(sent, RECORDS).boxed().toList())
                .hasSizeLessThan(300);
    }
}
