package dev.tidewater.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SearchTest {
    private static final int PAIRS_AT = 5;

    /// Values at the ends of their range give the greatest distances, and many ties.
    @Test
    void bothSearchesFindTheSamePrototype() {
        assertThat(Search.FASTEST).isInstanceOf(VectorSearch.class);
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 3_000; round++) {
            int step = round % 2 == 0 ? 1 : Codebook.MAX_SIGNAL;
            int choices = round % 100 == 1 ? 1 : Codebook.MAX_SIGNAL / step + 1;
            ByteBuffer book = ByteBuffer.allocate(PAIRS_AT + Codebook.PROTOTYPES * Codebook.SIGNALS * Short.BYTES)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .position(PAIRS_AT);
            while (book.hasRemaining()) {
                book.putShort((short) (random.nextInt(choices) * step));
            }
            int[] signals = random.ints(Codebook.SIGNALS, 0, choices)
                    .map(choice -> Codebook.MAX_SIGNAL - choice * step)
                    .toArray();
            assertThat(Search.FASTEST.nearest(book.array(), PAIRS_AT, signals))
                    .isEqualTo(new PlainSearch().nearest(book.array(), PAIRS_AT, signals));
        }
    }
}
