package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StepTest {
    private static final int VALUE_BYTES = 1000;

    private final Step step = new Step();

    @BeforeEach
    void begin() {
        step.begin(new NumberedCells(), 0, Slice.of(new byte[1]));
    }

    @Test
    void borrowedValuesLastAsLongAsTheInputHoweverManyItReads() {
        List<ByteBuffer> values = IntStream.range(0, 5000).mapToObj(this::read).toList();
        assertThat(values.stream().map(value -> value.getInt(0)))
                .containsExactlyElementsOf(IntStream.range(0, 5000).boxed().toList());
    }

    @Test
    void changingABorrowedValueCountsOnlyOnceItIsPut() {
        ByteBuffer value = read(7).putInt(0, 8);
        assertThat(read(7).getInt(0)).isEqualTo(7);
        int cellAt = step.startCell(7);
        int valueAt = step.effects.bytes.length();
        step.effects.bytes.putInt(value.getInt(0));
        step.write(cellAt, valueAt);
        value.putInt(0, 9);
        read(7).putInt(0, 10);
        assertThat(read(7).getInt(0)).isEqualTo(8);
    }

    private ByteBuffer read(int state) {
        Slice stored = requireNonNull(step.read(step.startCell(state)));
        return ByteBuffer.wrap(stored.array()).slice(stored.offset(), stored.length());
    }

    /// Every cell exists, and starts with the number of its state.
    private static final class NumberedCells implements BinState {
        @Override
        public Lookup get(Slice cell, ByteWriter into) {
            into.putBytes(Arrays.copyOf(cell.toArray(), VALUE_BYTES));
            return Lookup.FOUND;
        }

        @Override
        public void put(Slice cell, Slice value) {
            throw new AssertionError("a step changes no cell");
        }

        @Override
        public void remove(Slice cell) {
            throw new AssertionError("a step changes no cell");
        }

        @Override
        public long sizeBytes() {
            return 0;
        }

        @Override
        public long missingBytes() {
            return 0;
        }

        @Override
        public boolean isWarm() {
            return true;
        }

        @Override
        public @Nullable String damage() {
            return null;
        }

        @Override
        public void close() {}
    }
}
