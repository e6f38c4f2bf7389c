package dev.tidewater.core.worker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyFilterTest {
    /// Each key that is taken for another costs repeats of its output.
    @Test
    void tellsSomeThousandKeysFromAsManyOthers() {
        KeyFilter filter = new KeyFilter();
        IntStream.range(0, 10_000).forEach(number -> filter.add(key(number)));

        assertThat(IntStream.range(0, 10_000)).allMatch(number -> filter.mayHold(key(number)));
        assertThat(IntStream.range(10_000, 20_000).filter(number -> filter.mayHold(key(number))))
                .isEmpty();
    }

    private static Slice key(int number) {
        return Slice.of(("vehicle-" + number).getBytes(UTF_8));
    }
}
