package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WriteSlotsTest {
    private final FakeTime time = new FakeTime(1);
    private final WriteSlots writes = new WriteSlots(4, time);

    @Test
    void writesGoOneAtATimeForAWhileAfterAFailure() throws IOException {
        writes.run(() -> assertThat(writes.available()).isEqualTo(3));
        assertThatThrownBy(() -> writes.run(() -> {
                    throw new IOException("timed out");
                }))
                .hasMessage("timed out");
        writes.run(() -> assertThat(writes.available()).isZero());

        time.step(WriteSlots.CAUTION_MS * 1_000_000);
        writes.run(() -> assertThat(writes.available()).isEqualTo(3));
        assertThat(writes.available()).isEqualTo(4);
    }
}
