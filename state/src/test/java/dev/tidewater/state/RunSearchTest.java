package dev.tidewater.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.state.files.Run;
import org.junit.jupiter.api.Test;

class RunSearchTest {
    private static final byte[] BLOCK = {0, 0, 0, 1, 1, 3, 'a', 'x', 'y', 0, 0, 0, 2, 1, 0, 'b'};

    @Test
    void aValueDoesNotKeepItsBlockAlive() {
        assertThat(search(1, 'a').array()).containsExactly('x', 'y');
        assertThat(search(2, 'b').isNull()).isTrue();
    }

    private static Slice search(int hash, char key) {
        return requireNonNull(Run.search(BLOCK, hash, Slice.of(new byte[] {(byte) key})));
    }
}
