package dev.tidewater.state.cache;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.files.Run;
import dev.tidewater.state.files.Storage;
import dev.tidewater.state.format.CellReader;
import dev.tidewater.state.format.Checksums;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.format.RunInfo;
import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.format.StorePlace;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.Scheduler.Pool;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/// After a large takeover, loads the bins' newest runs from the store straight into memory, in a few large reads. They
/// hold what the last checkpoints changed, which is what the replay is about to ask for, a cell and a read at a time.
///
/// Unlike the [Warmer] it pushes other cells out, and does not wait for the copy. It is right for the same reason:
/// a run is loaded only after all newer ones of its shard. So whatever goes wrong ends it for good.
public final class Preload {
    private static final int LEVELS = 3;
    /// A much larger run is a merge of cells that have mostly gone cold.
    private static final int MOST_TIMES_NEWEST = 5;

    private static final int READ_BYTES = 1 << 20;
    /// Output waits for all of them, and a store may take hundreds of milliseconds over each.
    private static final int READS_AT_ONCE = 16;

    private static final int CELLS_PER_SLICE = 256;

    private record Piece(CachedBin bin, Run run, StorePlace place) {
        int end() {
            return place.offset() + run.info.length();
        }
    }

    private final Storage storage;
    private final CellTable table;
    private final Runnable then;
    private final Deque<List<Piece>> reads = new ArrayDeque<>();
    /// In the order in which they have to be taken in. This and all else here is for the event thread.
    private final Deque<Intake> started = new ArrayDeque<>();

    /// Takes no more than `maxBytes` of the bins' runs, which must be as they were restored. It runs `then` when it
    /// ends, however that is.
    public Preload(Storage storage, CellTable table, List<CachedBin> bins, long maxBytes, Runnable then) {
        this.storage = storage;
        this.then = then;
        this.table = table;
        long shards =
                bins.stream().mapToLong(bin -> bin.files.tree().shards().size()).sum();
        for (int level = 0; level < LEVELS; level++) {
            List<Piece> pieces = new ArrayList<>();
            for (CachedBin bin : bins) {
                for (Shard<Run> shard : bin.files.tree().shards()) {
                    if (isWorthLoading(shard, level, maxBytes / shards)) {
                        Run run = shard.runs().get(level);
                        pieces.add(new Piece(bin, run, requireNonNull(run.stored)));
                    }
                }
            }
            Spans.byFile(pieces, Piece::place).forEach(this::plan);
        }
    }

    /// If it holds for a level, it holds for all newer ones. A run that two shards share has a level in each.
    private static boolean isWorthLoading(Shard<Run> shard, int level, long maxBytes) {
        if (level >= shard.runs().size()) {
            return false;
        }
        List<Run> runs = shard.runs().subList(0, level + 1);
        return runs.stream().mapToLong(run -> run.info.length()).sum()
                        <= Math.min(
                                maxBytes,
                                (long) MOST_TIMES_NEWEST * runs.getFirst().info.length())
                && runs.stream()
                        .allMatch(run -> !run.isLocal()
                                && run.info.length() <= 2 * READ_BYTES
                                && run.info.range().equals(shard.range()));
    }

    private void plan(List<Piece> inOneFile) {
        Spans.join(
                        inOneFile,
                        storage.remote.requestBytes(),
                        Piece::place,
                        piece -> piece.run().info.length())
                .forEach(
                        span -> span.split(READ_BYTES, Piece::place, Piece::end).forEach(reads::add));
    }

    /// Any thread may call it. If that thread went on itself, a read could be taken in twice and the next one skipped.
    public void start() {
        if (reads.isEmpty()) {
            then.run();
        } else {
            storage.jobs.post(this::advance);
        }
    }

    private void advance() {
        while (started.size() < READS_AT_ONCE && !reads.isEmpty()) {
            started.add(new Intake(reads.removeFirst()));
            storage.jobs.start(Pool.STORE_READ, started.getLast()::fetch);
        }
        if (started.isEmpty()) {
            then.run();
        } else if (started.getFirst().hasArrived) {
            storage.jobs.post(started.getFirst());
        }
    }

    private void giveUp() {
        started.clear();
        then.run();
    }

    /// Faults of the store are left for the copy to report.
    private boolean read(Piece first, byte[] into) {
        StorePlace place = first.place();
        try {
            return storage.remote.read(first.bin().files.lane, place.file(), place.offset(), into, into.length);
        } catch (IOException e) {
            return false;
        }
    }

    /// A sound run gets its index too, which spares the first cold read of it a trip to the store.
    private static boolean verify(Piece piece, byte[] bytes, int offset) {
        RunInfo info = piece.run().info;
        int at = piece.place().offset() - offset;
        RunIndex index = RunIndex.parse(Arrays.copyOfRange(bytes, at + info.indexOffset(), at + info.length()), info);
        if (index == null || Checksums.of(bytes, at, info.length()) != info.checksum()) {
            return false;
        }
        piece.run().setIndex(index);
        return true;
    }

    /// One read, whose cells the event thread takes in a slice at a time.
    private final class Intake implements Runnable {
        private final Deque<Piece> left;
        private final byte[] bytes;
        private final int offset;
        private final CellReader cell = new CellReader();
        private boolean hasArrived;
        private boolean isSound;

        Intake(List<Piece> pieces) {
            left = new ArrayDeque<>(pieces);
            offset = pieces.getFirst().place().offset();
            bytes = new byte[pieces.getLast().end() - offset];
            open(left.getFirst());
        }

        long fetch() {
            boolean sound =
                    read(left.getFirst(), bytes) && left.stream().allMatch(piece -> verify(piece, bytes, offset));
            storage.jobs.post(() -> {
                hasArrived = true;
                isSound = sound;
                if (equals(started.peekFirst())) {
                    run();
                }
            });
            return Jobs.DONE;
        }

        @Override
        public void run() {
            if (!isSound || table.memory.used() > table.limit()) {
                giveUp();
                return;
            }
            for (int cells = 0; cells < CELLS_PER_SLICE && !left.isEmpty(); cells++) {
                if (cell.next()) {
                    left.getFirst().bin().warm(cell.hash, cell.key, cell.value);
                } else {
                    left.removeFirst();
                    if (!left.isEmpty()) {
                        open(left.getFirst());
                    }
                }
            }
            if (left.isEmpty()) {
                started.removeFirst();
                advance();
            } else {
                storage.jobs.post(CELLS_PER_SLICE / 4, this);
            }
        }

        private void open(Piece piece) {
            cell.reset(bytes, piece.place().offset() - offset, piece.run().info.indexOffset());
        }
    }
}
