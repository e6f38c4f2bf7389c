package dev.tidewater.state.files;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.Driver;
import dev.tidewater.state.OnFakeTime;
import dev.tidewater.state.format.CellReader;
import dev.tidewater.state.format.Range;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.format.RunWriter;
import dev.tidewater.state.memory.Memory;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexPoolTest extends OnFakeTime {
    private final Memory memory = new Memory(MIB);
    private final IndexPool pool = new IndexPool(memory, MIB);

    @Test
    void aKeptIndexAnswersAsTheStoredOneDoes() throws IOException {
        RunIndex index = indexOf(20_000, 7);
        IndexPool.Kept kept = pool.keep(index);
        for (int hash = -100; hash < 150_000; hash++) {
            assertThat(kept.mayContain(hash)).isEqualTo(index.mayContain(hash));
            assertThat(kept.blockFor(hash)).isEqualTo(index.blockFor(hash));
        }
        assertThat(kept.copy().toArray()).isEqualTo(index.toArray());
    }

    @Test
    void releasedRoomIsUsedAgainAndNoOtherIndexMakesWay() throws IOException {
        IndexPool.Kept lasting = pool.keep(indexOf(20_000, 3));
        RunIndex passing = indexOf(50_000, 5);
        for (int i = 0; i < 100; i++) {
            pool.keep(passing).release();
        }
        assertThat(lasting.isGone()).isFalse();
        assertThat(memory.used()).isZero();
    }

    @Test
    void indexesTakeHalfOfTheBudgetAtMostAndOneThatIsGoneRulesNothingOut() throws IOException {
        IndexPool.Kept first = pool.keep(indexOf(20_000, 2));
        RunIndex other = indexOf(50_000, 5);
        for (int i = 0; i < 100; i++) {
            assertThat(pool.keep(other).isGone()).isFalse();
        }
        assertThat(memory.used()).isEqualTo(MIB / 2);
        assertThat(memory.open().limit()).isEqualTo(MIB / 2);
        assertThat(IntStream.range(0, 1_000).allMatch(first::mayContain)).isTrue();
        assertThat(first.blockFor(0)).isNull();
        assertThat(first.copy()).isNull();
        assertThat(pool.keep(indexOf(500_000, 1))).isNull();
    }

    @Test
    void readersNeverSeeTheBytesOfAnIndexThatTakesTheirPlace() throws Exception {
        List<RunIndex> indexes = List.of(indexOf(200_000, 2), indexOf(200_000, 3), indexOf(200_000, 5));
        AtomicReferenceArray<IndexPool.Kept> kept = new AtomicReferenceArray<>(indexes.size());
        CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
            for (int i = 0; i < 3_000; i++) {
                kept.set(i % 3, pool.keep(indexes.get(i % 3)));
            }
        });
        for (int i = 0; !writer.isDone(); i++) {
            IndexPool.Kept each = kept.get(i % 3);
            int hash = i % 10_000 * 30;
            if (each != null) {
                assertThat(each.mayContain(hash)).isTrue();
                assertThat(each.blockFor(hash)).isIn(null, indexes.get(i % 3).blockFor(hash));
            }
        }
        writer.join();
    }

    @Test
    void aBinWhoseIndexesDoNotFitIsStillReadWhole() throws IOException {
        int cells = 600_000;
        Driver owner = boot(disk, 64 * MIB);
        CheckpointId id = owner.checkpoint(List.of(owner.filled(0, cells, 1)));
        Driver small = boot(otherDisk, MIB);
        BinState bin = small.restore(id, 0, Urgency.NOW);
        small.await(bin::isWarm);
        long readBefore = otherDisk.bytesRead;
        for (int cell = 0; cell < cells; cell += 100) {
            assertThat(small.get(bin, cell)).isEqualTo(Driver.value(cell, 1));
            assertThat(small.get(bin, cells + cell)).isNull();
        }
        assertThat(otherDisk.bytesRead - readBefore)
                .as("more than a block for each cell, since indexes were read again")
                .isGreaterThan(cells / 100 * 4_096L);
    }

    /// Of cells whose hashes are the multiples of `step`.
    private static RunIndex indexOf(int cells, int step) throws IOException {
        RunWriter writer = new RunWriter();
        writer.start(OutputStream.nullOutputStream());
        CellReader cell = new CellReader();
        cell.key.set(new byte[1], 0, 1);
        cell.value.set(new byte[8], 0, 8);
        for (int i = 0; i < cells; i++) {
            cell.hash = i * step;
            writer.add(cell);
        }
        return writer.finish(1, Range.ALL).index();
    }
}
