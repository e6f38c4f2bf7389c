package dev.tidewater.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.state.Driver;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class S3BodyTest {
    @Test
    void aLargeFileIsWrittenAgainForEachReaderRatherThanKept() throws IOException {
        byte[] file = Driver.value(1, 9 << 20);
        AtomicInteger writes = new AtomicInteger();
        try (S3Body body = new S3Body(out -> {
            writes.incrementAndGet();
            out.write(file);
        })) {
            var readers = body.toRequestBody().contentStreamProvider();

            assertThat(readers.newStream().readNBytes(10)).isEqualTo(Arrays.copyOf(file, 10));
            assertThat(Arrays.equals(readers.newStream().readAllBytes(), file)).isTrue();
        }
        assertThat(writes).hasValue(3);
    }
}
