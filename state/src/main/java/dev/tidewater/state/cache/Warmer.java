package dev.tidewater.state.cache;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.files.RunCursor;
import dev.tidewater.state.files.Tree;
import dev.tidewater.state.format.CellReader;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.ReleasedException;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.io.SerialJob;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/// Loads restored bins into memory while there is room: every shard's newest run, then its next, and so on. A cell is
/// added only if memory lacks it, so passes over one bin may overlap, as long as each skips nothing newer.
///
/// A background job reads one batch of cells, the event thread takes them in, and only then is the next one read.
final class Warmer extends SerialJob {
    private static final int BATCH_BYTES = 256 << 10;
    private static final int BATCH_CELLS = 1024;
    /// Events wait for a slice of a batch to be taken in. A cell counts as at least 256 bytes.
    private static final int SLICE_BYTES = 48 << 10;
    private static final int LEAST_CELL_BYTES = BATCH_BYTES / BATCH_CELLS;

    /// How far one bin has got.
    private static final class Progress {
        final CachedBin bin;
        final List<Shard<Run>> shards;
        /// Null if it is for the newest runs only.
        final @Nullable Tree held;

        final int levels;
        int level;
        int shard;

        @Nullable
        RunCursor cursor;

        Progress(CachedBin bin, List<Shard<Run>> shards, @Nullable Tree held) {
            this.bin = bin;
            this.shards = shards;
            this.held = held;
            levels = shards.stream().mapToInt(each -> each.runs().size()).max().orElse(0);
        }
    }

    private enum Outcome {
        MORE,
        LOADED_ALL,
        GAVE_UP
    }

    /// One bin's cells in the batch, which end at the offset `end`.
    private record Section(CachedBin bin, boolean isNewest, int end, Outcome outcome) {}

    private final Jobs jobs;
    private final CellTable table;
    private final PageCleaner cleaner;
    private final Deque<Progress> queue = new ConcurrentLinkedDeque<>();
    private final ByteWriter batch = new ByteWriter();
    private final Deque<Section> sections = new ArrayDeque<>();
    private final CellReader cell = new CellReader();
    private byte[] spare = {};
    private int cells;
    /// Where in the batch the first section starts, and whether the reader has begun it.
    private int start;
    private boolean isMidSection;
    /// Whether the batch belongs to the event thread.
    private volatile boolean ready;

    Warmer(Jobs jobs, CellTable table, PageCleaner cleaner) {
        super(jobs, Pool.DISK_READ);
        this.jobs = jobs;
        this.table = table;
        this.cleaner = cleaner;
    }

    /// Loads a bin whose files are all on the disk. Any thread may call it.
    void warm(CachedBin bin) {
        if (bin.isWarming()) {
            Tree tree = bin.files.heldTree();
            queue.addLast(new Progress(bin, tree.shards(), tree));
            signal();
        }
    }

    /// Loads the newest of the runs that a bin was restored with. Output waits for their cells, so they go first, and
    /// may push others out. Any thread may call it.
    void warmNewest(CachedBin bin, List<Shard<Run>> newest) {
        queue.addFirst(new Progress(bin, newest, null));
        signal();
    }

    /// Takes in some of a batch on the event thread, and returns whether it did.
    boolean doWork() {
        if (!ready) {
            return false;
        }
        for (int left = SLICE_BYTES; !sections.isEmpty(); left -= LEAST_CELL_BYTES) {
            Section section = sections.getFirst();
            boolean room = table.memory.used() < table.limit() - (section.isNewest() ? 0 : table.limit() / 4);
            if (!room && cleaner.isSweeping()) {
                return false;
            }
            if (!isMidSection) {
                cell.reset(batch.array(), start, section.end() - start);
                isMidSection = true;
            }
            for (; room && left > 0 && cell.next(); left -= Math.max(cell.value.length(), LEAST_CELL_BYTES)) {
                section.bin().warm(cell.hash, cell.key, cell.value);
            }
            if (room && left <= 0) {
                return true;
            }
            if (!room || (section.outcome() != Outcome.MORE && !section.isNewest())) {
                section.bin().endWarming(room && section.outcome() == Outcome.LOADED_ALL);
            }
            start = sections.removeFirst().end();
            isMidSection = false;
        }
        batch.truncate(0);
        start = 0;
        cells = 0;
        ready = false;
        signal();
        return true;
    }

    @Override
    public long work() throws IOException {
        if (ready) {
            return Jobs.DONE;
        }
        for (Progress progress; !isFull() && (progress = queue.pollFirst()) != null; cells++) {
            Outcome outcome = Outcome.MORE;
            int level = progress.level;
            try {
                outcome = read(progress);
            } catch (DamagedCheckpointException | ReleasedException e) {
                outcome = Outcome.GAVE_UP;
            } finally {
                sections.add(new Section(progress.bin, progress.held == null, batch.length(), outcome));
                if (outcome != Outcome.MORE) {
                    if (progress.held != null) {
                        progress.held.unhold();
                    }
                } else if (progress.level == level || progress.held == null) {
                    queue.addFirst(progress);
                } else {
                    queue.addLast(progress);
                }
            }
        }
        if (!sections.isEmpty()) {
            table.memory.prepare();
            ready = true;
            jobs.wake();
        }
        return Jobs.DONE;
    }

    private boolean isFull() {
        return batch.length() >= BATCH_BYTES || cells >= BATCH_CELLS;
    }

    /// Reads until the batch is full or the level is done.
    private Outcome read(Progress progress) throws IOException {
        if (!progress.bin.isWarming()) {
            return Outcome.GAVE_UP;
        }
        for (; progress.shard < progress.shards.size(); progress.shard++) {
            Shard<Run> shard = progress.shards.get(progress.shard);
            if (progress.level < shard.runs().size()) {
                RunCursor cursor = progress.cursor;
                if (cursor == null) {
                    cursor = new RunCursor(shard.runs().get(progress.level), shard.range(), spare);
                    spare = new byte[0];
                    progress.cursor = cursor;
                }
                for (; !isFull() && cursor.next(); cells++) {
                    cursor.cell.copyTo(batch);
                }
                if (isFull()) {
                    return Outcome.MORE;
                }
                spare = cursor.spare();
                progress.cursor = null;
            }
        }
        progress.shard = 0;
        return ++progress.level < progress.levels ? Outcome.MORE : Outcome.LOADED_ALL;
    }
}
