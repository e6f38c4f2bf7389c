package dev.tidewater.state.cache;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.state.disk.Disk;
import dev.tidewater.state.files.Run;
import dev.tidewater.state.format.RunIndex;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.io.ReleasedException;
import dev.tidewater.state.io.Scheduler.Pool;
import dev.tidewater.state.transfer.RestoreCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/// Fetches cells that are not in memory. Local reads gather for a duty cycle and go to the disk in batches, since
/// waking a thread costs more than a read; a read that needs the store gets a thread to itself.
///
/// Half of its heap is for reads that wait, beyond which none should be started ahead of its turn. The other half is
/// for blocks and for answers that the event thread has yet to take, beyond which the readers rest. A block is
/// charged before it is read. Those that come from the store have an account of their own, of the same size, so that
/// a store that hangs does not stop local reads.
final class ColdReads {
    /// @param copy the one that was bringing the bin to the disk when the read began
    private record Read(
            CachedBin bin,
            int hash,
            Slice key,
            int ticket,
            @Nullable RestoreCopy copy) {
        /// With the objects that carry it.
        int bytes() {
            return key.length() + 128;
        }
    }

    /// A read's way through the runs of one tree, newest first.
    private record Search(Read read, Iterator<Run> runs) {
        Search(Read read) {
            this(read, read.bin().files.tree().runsFor(read.hash()).iterator());
        }

        /// The next whose filter does not rule the cell out.
        @Nullable
        Run nextRun() {
            while (runs.hasNext()) {
                Run run = runs.next();
                if (run.mayContain(read.hash())) {
                    return run;
                }
            }
            return null;
        }
    }

    /// The block in which a read's cell most likely is.
    private record Guess(Search search, Run.Located located) {
        Disk.Read block() {
            return located.read();
        }
    }

    private record Answer(Read read, Slice value) {}

    private enum Outcome {
        SERVED,
        AGAIN,
        NO_ROOM
    }

    private static final int MAX_READERS = 16;
    private static final long REST_NS = 1_000_000;

    private final Jobs jobs;
    private final Disk disk;
    private final CellTable table;
    private final AtomicLong askedBytes = new AtomicLong();
    private final AtomicLong fetchedBytes = new AtomicLong();
    private final AtomicLong awaitedBytes = new AtomicLong();

    private final Queue<Read> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger readers = new AtomicInteger();
    private final AtomicInteger storeReads = new AtomicInteger();
    /// Reads that wait for a restore's copy, or for its first part.
    private final Map<RestoreCopy, List<Read>> heldBack = new LinkedHashMap<>();

    private int lastTicket;
    private boolean gathered;

    ColdReads(Jobs jobs, Disk disk, CellTable table) {
        this.disk = disk;
        this.jobs = jobs;
        this.table = table;
    }

    long heapBytes() {
        return askedBytes.get() + fetchedBytes.get() + awaitedBytes.get();
    }

    private long halfOfLimit() {
        return Math.clamp(table.limit() / 16, 256 << 10, 16 << 20);
    }

    boolean hasRoom() {
        return askedBytes.get() < halfOfLimit();
    }

    private boolean mustRest() {
        return fetchedBytes.get() > halfOfLimit();
    }

    /// Charges an account for a block and for the copy of its cell, unless that account is spent.
    private boolean reserve(AtomicLong account, RunIndex.Block block) {
        long limit = halfOfLimit();
        return account.getAndUpdate(used -> used > limit ? used : used + 2L * block.length()) <= limit;
    }

    private static void refund(AtomicLong account, RunIndex.Block block) {
        account.addAndGet(-2L * block.length());
    }

    /// Returns the ticket with which the answer comes to [CachedBin#onFetched].
    int start(CachedBin bin, int hash, byte[] key) {
        RestoreCopy copy = bin.copy();
        Read read = new Read(bin, hash, Slice.of(key), ++lastTicket, copy);
        askedBytes.addAndGet(read.bytes());
        if (copy != null && copy.holdsReadsBack()) {
            holdBack(read, copy);
        } else {
            enqueue(read);
        }
        jobs.wake();
        return lastTicket;
    }

    private void holdBack(Read read, RestoreCopy copy) {
        heldBack.computeIfAbsent(copy, _ -> new ArrayList<>()).add(read);
    }

    private void enqueue(Read read) {
        addToQueue(read);
        gathered = true;
    }

    private void addToQueue(Read read) {
        queue.add(read);
        waiting.incrementAndGet();
    }

    private void releaseHeldBack() {
        for (RestoreCopy copy : List.copyOf(heldBack.keySet())) {
            if (!copy.holdsReadsBack()) {
                for (Read read : requireNonNull(heldBack.remove(copy))) {
                    if (read.bin().awaits(read.hash(), read.key(), read.ticket())) {
                        enqueue(read);
                    } else {
                        askedBytes.addAndGet(-read.bytes());
                    }
                }
            }
        }
    }

    /// Starts enough readers for the reads that have gathered.
    void dispatch() {
        if (!heldBack.isEmpty()) {
            releaseHeldBack();
        }
        if (gathered) {
            gathered = false;
            int wanted = Math.ceilDiv(waiting.get(), Disk.MAX_READS);
            // Readers that are at work will not come back until the disk has answered.
            for (int started = 0; started < wanted && readers.get() < MAX_READERS; started++) {
                readers.incrementAndGet();
                jobs.start(Pool.DISK_READ, this::drain);
            }
        }
    }

    private long drain() {
        if (mustRest()) {
            return REST_NS;
        }
        List<Read> batch = new ArrayList<>();
        for (Read read; batch.size() < Disk.MAX_READS && (read = queue.poll()) != null; ) {
            batch.add(read);
        }
        waiting.addAndGet(-batch.size());
        serveTogether(batch).forEach(this::serve);
        readers.decrementAndGet();
        // A read that was queued just now may have counted on this reader.
        if (queue.isEmpty()) {
            return Jobs.DONE;
        }
        readers.incrementAndGet();
        return 0;
    }

    /// Answers the reads that local runs settle, which is nearly all, and returns the others. Those that a filter has
    /// misled go on to their next runs together, since the reads behind them would wait for each one's trip.
    private List<Read> serveTogether(List<Read> batch) {
        List<Read> others = new ArrayList<>();
        List<Search> open = batch.stream().map(Search::new).toList();
        while (!open.isEmpty()) {
            open = searchNextRuns(open, others);
        }
        return others;
    }

    /// Makes one trip to the disk, and returns the searches that have to go on.
    private List<Search> searchNextRuns(List<Search> searches, List<Read> others) {
        List<Answer> answers = new ArrayList<>(searches.size());
        List<Guess> guesses = new ArrayList<>(searches.size());
        for (Search search : searches) {
            Read read = search.read();
            Run run = search.nextRun();
            RunIndex.Block block = run == null ? null : run.keptBlock(read.hash());
            if (run == null) {
                answers.add(new Answer(read, new Slice()));
            } else if (block == null || !run.isLocal()) {
                others.add(read);
            } else if (!reserve(fetchedBytes, block)) {
                addToQueue(read);
            } else {
                Run.Located located = run.locate(block);
                if (located != null) {
                    guesses.add(new Guess(search, located));
                } else {
                    refund(fetchedBytes, block);
                    others.add(read);
                }
            }
        }
        disk.readAll(guesses.stream().map(Guess::block).toList());
        List<Search> misled = new ArrayList<>();
        for (Guess guess : guesses) {
            Read read = guess.search().read();
            if (!guess.located().isIntact()) {
                others.add(read);
                continue;
            }
            Slice value = Run.search(guess.block().into, read.hash(), read.key());
            if (value == null) {
                misled.add(guess.search());
            } else {
                answers.add(new Answer(read, value));
            }
        }
        post(answers);
        guesses.forEach(guess -> refund(fetchedBytes, guess.located().block()));
        return misled;
    }

    private void post(List<Answer> answers) {
        if (!answers.isEmpty()) {
            long bytes = answers.stream()
                    .mapToLong(answer -> Math.max(answer.value().length(), 0))
                    .sum();
            fetchedBytes.addAndGet(bytes);
            jobs.post(answers.size(), () -> {
                fetchedBytes.addAndGet(-bytes);
                int nowMs = (int) jobs.clock.nowMs();
                for (Answer answer : answers) {
                    Read read = answer.read();
                    askedBytes.addAndGet(-read.bytes());
                    read.bin().onFetched(read.hash(), read.key(), answer.value(), read.ticket(), nowMs);
                }
            });
        }
    }

    private void serve(Read read) {
        Outcome outcome;
        try {
            outcome = tryRead(read, false);
        } catch (IOException e) {
            outcome = Outcome.AGAIN;
        }
        if (outcome != Outcome.SERVED) {
            long sinceMs = jobs.clock.nowMs();
            storeReads.incrementAndGet();
            jobs.start(StoreUse.AWAITED, 0, () -> {
                long nextNs = serveFromStore(read, sinceMs);
                if (nextNs == Jobs.DONE) {
                    storeReads.decrementAndGet();
                }
                return nextNs;
            });
        }
    }

    /// One step of a job.
    private long serveFromStore(Read read, long sinceMs) throws IOException {
        RestoreCopy copy = read.copy();
        if (copy != null && copy.overtakes(storeReads.get(), jobs.clock.nowMs() - sinceMs)) {
            jobs.post(() -> {
                holdBack(read, copy);
                jobs.wake(); // The copy may have ended meanwhile.
            });
            return Jobs.DONE;
        }
        return switch (tryRead(read, true)) {
            case SERVED -> Jobs.DONE;
            case AGAIN -> 0;
            case NO_ROOM -> REST_NS;
        };
    }

    /// Any tree will do: they differ on this cell only if it has been written, and then the answer is ignored.
    private Outcome tryRead(Read read, boolean mayUseStore) throws IOException {
        try {
            Search search = new Search(read);
            for (Run run; (run = search.nextRun()) != null; ) {
                if (!mayUseStore && !run.isLocal()) {
                    return Outcome.AGAIN;
                }
                RunIndex.Block block = run.blockFor(read.hash());
                if (block == null) {
                    continue;
                }
                AtomicLong account = run.isLocal() ? fetchedBytes : awaitedBytes;
                if (mustRest() || !reserve(account, block)) {
                    return Outcome.NO_ROOM;
                }
                try {
                    Slice value = Run.search(run.read(block), read.hash(), read.key());
                    if (value != null) {
                        post(List.of(new Answer(read, value)));
                        return Outcome.SERVED;
                    }
                } finally {
                    refund(account, block);
                }
            }
            post(List.of(new Answer(read, new Slice())));
        } catch (ReleasedException e) {
            return Outcome.AGAIN;
        } catch (DamagedCheckpointException e) {
            // The bin says so, and the cell stays cold.
            askedBytes.addAndGet(-read.bytes());
        }
        return Outcome.SERVED;
    }
}
