package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState.Lookup;
import dev.tidewater.internal.guard.Guard;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FrameCellsTest {
    private static final int VALUE_BYTES = 1000;
    private static final int STATE = 7;

    private final MapCells stored = new MapCells();
    private final FrameCells cells = new FrameCells(Guard.ofThisThread(), Slice.of(new byte[] {42}));

    @BeforeEach
    void begin() {
        cells.begin(stored);
    }

    @Test
    void aCellIsNamedByItsStateItsKeyAndItsEntry() {
        put(3, 1);
        cells.commit();
        assertThat(stored.cells).containsOnlyKeys(ByteBuffer.wrap(new byte[] {0, 0, 0, STATE, 2, 42, 0, 0, 0, 3}));
    }

    @Test
    void borrowedValuesLastAsLongAsTheInputHoweverManyItReads() {
        IntStream.range(0, 5000).forEach(entry -> put(entry, entry));
        cells.commit();
        begin();
        List<ByteBuffer> values = IntStream.range(0, 5000).mapToObj(this::read).toList();
        assertThat(values.stream().map(value -> value.getInt(0)))
                .containsExactlyElementsOf(IntStream.range(0, 5000).boxed().toList());
    }

    @Test
    void changingABorrowedValueCountsOnlyOnceItIsPut() {
        put(0, 7);
        cells.commit();
        begin();
        read(0).putInt(0, 8);
        assertThat(read(0).getInt(0)).isEqualTo(7);

        put(0, 8);
        read(0).putInt(0, 10);
        assertThat(read(0).getInt(0)).isEqualTo(8);
    }

    @Test
    void anInputSeesItsOwnWritesAndTheBinDoesNotUntilTheyAreCommitted() {
        put(0, 1);
        put(1, 2);
        int at = cells.written.length();
        cells.written.putInt(0);
        cells.write(STATE, at, cells.written.length(), true);
        assertThat(lookUp(0)).isEqualTo(Lookup.ABSENT);
        assertThat(read(1).getInt(0)).isEqualTo(2);
        assertThat(stored.cells).isEmpty();
        cells.commit();
        assertThat(stored.cells).hasSize(1);
    }

    private void put(int entry, int number) {
        int at = cells.written.length();
        cells.written.putInt(entry);
        int valueAt = cells.written.reserve(VALUE_BYTES);
        cells.written.setInt(valueAt, number);
        cells.write(STATE, at, valueAt, false);
    }

    private Lookup lookUp(int entry) {
        cells.name(STATE).putInt(entry);
        return cells.read();
    }

    private ByteBuffer read(int entry) {
        assertThat(lookUp(entry)).isEqualTo(Lookup.FOUND);
        return ByteBuffer.wrap(cells.value.array()).slice(cells.value.offset(), cells.value.length());
    }
}
