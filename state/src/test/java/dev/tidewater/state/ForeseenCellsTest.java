package dev.tidewater.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.bin.CellNames;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.Prefetcher;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A read that was foreseen compares a cell's name in parts. All of these cells share one habit, so most guesses are
/// of a cell whose name differs only a little.
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is a whole array.
class ForeseenCellsTest {
    private record Name(int bin, int state, ByteBuffer key, ByteBuffer entry) {
        Slice whole() {
            ByteWriter name = new ByteWriter();
            CellNames.write(name, state, Slice.of(key.array()));
            name.putBytes(entry.array());
            return Slice.of(name.toArray());
        }
    }

    private final Random random = new Random(1);

    @Test
    void onlyTheCellWithThatVeryNameIsFound(@TempDir Path folder) throws IOException {
        CheckpointStore store = CheckpointStore.open(folder.resolve("store").toString());
        try (Driver driver = Driver.onThreads(folder.resolve("disk"), store, 64 << 20, 1)) {
            List<BinState> bins = List.of(driver.backend.empty(Driver.LANE, 0), driver.backend.empty(Driver.LANE, 1));
            Prefetcher prefetcher = driver.backend.prefetcher();
            Map<Name, byte[]> cells = new HashMap<>();
            Name name = new Name(0, 1, bytes(), bytes());
            int foreseen = 0;
            for (int i = 0; i < 50_000; i++) {
                name = nearlyTheSame(name);
                BinState bin = bins.get(name.bin());
                ByteWriter entry = new ByteWriter();
                entry.putBytes(name.entry().array());
                ByteWriter value = new ByteWriter();

                prefetcher.beginKey(0);
                boolean wasForeseen =
                        bin.getForeseen(name.state(), Slice.of(name.key().array()), entry, value);
                boolean isFound = wasForeseen || bin.get(name.whole(), value) == BinState.Lookup.FOUND;

                assertThat(isFound ? value.toArray() : null).isEqualTo(cells.get(name));
                foreseen += wasForeseen ? 1 : 0;
                change(bin, name, cells);
                prefetcher.endKey();
            }
            assertThat(foreseen).isGreaterThan(5_000);
        }
    }

    private void change(BinState bin, Name name, Map<Name, byte[]> cells) {
        if (random.nextInt(10) == 0) {
            bin.remove(name.whole());
            cells.remove(name);
            return;
        }
        byte[] value = Driver.value(random.nextLong(), 8 * random.nextInt(3));
        if (!bin.overwrite(bin.lastPlace(), Slice.of(value))) {
            bin.put(name.whole(), Slice.of(value));
        }
        cells.put(name, value);
    }

    private Name nearlyTheSame(Name last) {
        return switch (random.nextInt(12)) {
            case 0 -> new Name(1 - last.bin(), last.state(), last.key(), last.entry());
            case 1 ->
                new Name(last.bin(), last.state() ^ (1 << random.nextInt(Integer.SIZE)), last.key(), last.entry());
            case 2 -> new Name(last.bin(), last.state(), flipped(last.key()), last.entry());
            case 3 -> new Name(last.bin(), last.state(), last.key(), flipped(last.entry()));
            case 4 -> new Name(last.bin(), last.state(), last.entry(), last.key());
            case 5 -> new Name(last.bin(), last.state(), bytes(), bytes());
            default -> last;
        };
    }

    private ByteBuffer bytes() {
        return ByteBuffer.allocate(random.nextInt(8) == 0 ? random.nextInt(124, 130) : random.nextInt(26));
    }

    private ByteBuffer flipped(ByteBuffer bytes) {
        byte[] copy = bytes.array().clone();
        if (copy.length > 0) {
            copy[random.nextInt(copy.length)] ^= (byte) 0x80;
        }
        return ByteBuffer.wrap(copy);
    }
}
