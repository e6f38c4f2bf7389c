package dev.tidewater.node.worker;

import dev.tidewater.core.worker.Drill;
import dev.tidewater.node.local.Directory;
import dev.tidewater.state.Backend;
import dev.tidewater.state.StateHost;
import dev.tidewater.state.disk.DirectoryDisk;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.Scheduler;
import dev.tidewater.state.store.CheckpointStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Gives a [Drill] a cache and a store of its own, in a folder that lasts only as long as the drill.
public final class DrillGround {
    private static final Logger LOG = LoggerFactory.getLogger(DrillGround.class);
    private static final long MEMORY_BYTES = 8 << 20;

    /// Does the state's background work on the drill's thread, with no delays.
    private record Chores(Queue<Runnable> tasks) implements Scheduler, Runnable {
        @Override
        public void schedule(Pool pool, long delayNs, Runnable task) {
            tasks.add(task);
        }

        @Override
        public void run() {
            for (int left = tasks.size(); left > 0; left--) {
                tasks.remove().run();
            }
        }

        @Override
        public void close() {
            run();
        }
    }

    private DrillGround() {}

    /// Returns whether the drill came to its end. A worker can do without it, as it has to if its disk is full.
    public static boolean run(Path folder) {
        try {
            Directory.delete(folder);
            boolean hasEnded = runInEmpty(folder);
            Directory.delete(folder);
            return hasEnded;
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot practise a move in {}, so the first real one will take longer: {}", folder, e.toString());
            return false;
        }
    }

    private static boolean runInEmpty(Path folder) throws IOException {
        Chores chores = new Chores(new ArrayDeque<>());
        Drill drill = new Drill(chores);
        DirectoryDisk disk = new DirectoryDisk(folder.resolve("cache"), Long.MAX_VALUE);
        try (CheckpointStore store =
                        CheckpointStore.open(folder.resolve("store").toUri().toString());
                StateHost host = new StateHost("drill", disk, store, MEMORY_BYTES, chores, drill, Sizes.DEFAULT, 0);
                Backend first = host.backend(1, () -> {});
                Backend second = host.backend(2, () -> {})) {
            return drill.run(first, second);
        }
    }
}
