package dev.tidewater.state.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tidewater.core.log.Slice;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CellSorterTest {
    private static final int LARGE_BYTES = 1 << 20;

    @Test
    void aMergeHoldsOneLargeCellHoweverManySegmentsHaveOne(@TempDir Path scratch) throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        List<Integer> hashes = new ArrayList<>();
        List<List<Integer>> sent = new ArrayList<>();
        List<List<Integer>> found = new ArrayList<>();
        try (CellSorter sorter = new CellSorter(scratch, LARGE_BYTES, 1, 1, bin -> bin)) {
            CellSorter.Intake intake = sorter.intake();
            for (int number = 0; number < 100; number++) {
                byte[] value = new byte[number % 2 == 0 ? LARGE_BYTES : number];
                Arrays.fill(value, (byte) number);
                intake.put(0, Slice.of(new byte[] {(byte) number}), Slice.of(value));
                sent.add(List.of(number, value.length, number));
            }
            intake.flush();

            long before = threads.getCurrentThreadAllocatedBytes();
            sorter.merge(0, (_, cell) -> {
                hashes.add(cell.hash);
                found.add(List.of(lastOf(cell.key), cell.value.length(), lastOf(cell.value)));
            });

            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(10L * LARGE_BYTES);
        }
        assertThat(hashes).isSorted();
        assertThat(found).containsExactlyInAnyOrderElementsOf(sent);
    }

    private static int lastOf(Slice bytes) {
        return bytes.array()[bytes.offset() + bytes.length() - 1];
    }
}
