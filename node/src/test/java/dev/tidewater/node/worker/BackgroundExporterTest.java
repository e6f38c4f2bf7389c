package dev.tidewater.node.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.savepoint.BinCounts;
import dev.tidewater.core.savepoint.Exporter;
import dev.tidewater.core.savepoint.Item;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each export computes for 5 ms until its first pause, and then ends as it opens the savepoint's place.
class BackgroundExporterTest {
    private static final class Unreached implements Exporter.Translator {
        @Override
        public void readCell(Slice name, Slice value, Item.Sink sink) {
            throw new AssertionError();
        }

        @Override
        public BinCounts readExtra(int bin, ByteBuffer extra, Item.Sink sink) {
            throw new AssertionError();
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 1, 5", "true, 5, 0"})
    void onlyASavepointBesideRunningOutputGivesWay(boolean isUrgent, int priority, long restMs, @TempDir Path dir)
            throws IOException {
        AtomicLong threadNs = new AtomicLong();
        AtomicLong restedMs = new AtomicLong();
        AtomicInteger seenPriority = new AtomicInteger();
        try (CheckpointStore store = CheckpointStore.open(dir.toString())) {
            Exporter exporter = new BackgroundExporter(
                    store,
                    _ -> {
                        seenPriority.set(Thread.currentThread().getPriority());
                        throw new IllegalStateException("far enough");
                    },
                    () -> threadNs.addAndGet(5_000_000),
                    rest -> restedMs.addAndGet(rest.toMillis()));
            var task = new Exporter.Task(
                    "url", "share", new LaneId(0, 0), CheckpointId.ORIGIN, BinSet.of(0), new Unreached(), isUrgent);

            assertThatThrownBy(() -> exporter.export(task).join()).hasRootCauseMessage("far enough");
        }
        assertThat(seenPriority).hasValue(priority);
        assertThat(restedMs).hasValue(restMs);
    }
}
