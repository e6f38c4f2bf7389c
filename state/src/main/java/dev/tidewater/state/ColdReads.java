package dev.tidewater.state;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.state.Scheduler.Pool;
import java.io.IOException;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/// Fetches cells that are not in memory. Local reads gather for a duty cycle and share a few readers, since waking a
/// thread costs more than a read from the page cache; a read that needs the store gets a thread to itself.
final class ColdReads {
    private record Read(Bin bin, int hash, Slice key, int ticket) {}

    private static final int MAX_READERS = 16;
    private static final int READS_PER_READER = 16;

    private final Jobs jobs;
    private final Queue<Read> queue = new ConcurrentLinkedQueue<>();
    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger readers = new AtomicInteger();
    private int lastTicket;
    private boolean gathered;

    ColdReads(Jobs jobs) {
        this.jobs = jobs;
    }

    /// Returns the ticket with which the answer comes to [Bin#onFetched].
    int start(Bin bin, int hash, byte[] key) {
        queue.add(new Read(bin, hash, Slice.of(key), ++lastTicket));
        waiting.incrementAndGet();
        gathered = true;
        jobs.wake();
        return lastTicket;
    }

    /// Starts enough readers for the reads that have gathered.
    void dispatch() {
        if (gathered) {
            gathered = false;
            int wanted = Math.min(MAX_READERS, Math.ceilDiv(waiting.get(), READS_PER_READER));
            for (int running = readers.get(); running < wanted; running++) {
                readers.incrementAndGet();
                jobs.start(Pool.DISK_READ, this::drain);
            }
        }
    }

    private long drain() {
        for (Read read; (read = queue.poll()) != null; ) {
            waiting.decrementAndGet();
            serve(read);
        }
        readers.decrementAndGet();
        // A read that was queued just now may have counted on this reader.
        if (queue.isEmpty()) {
            return Jobs.DONE;
        }
        readers.incrementAndGet();
        return 0;
    }

    private void serve(Read read) {
        boolean served;
        try {
            served = tryRead(read, false);
        } catch (IOException e) {
            served = false;
        }
        if (!served) {
            jobs.start(Pool.STORE_READ, () -> tryRead(read, true) ? Jobs.DONE : 0);
        }
    }

    /// Any tree will do: they differ on this cell only if it has been written, and then the answer is ignored.
    private boolean tryRead(Read read, boolean mayUseStore) throws IOException {
        Slice value = null;
        try {
            for (Iterator<Run> runs =
                            read.bin().files.tree().runsFor(read.hash()).iterator();
                    value == null && runs.hasNext(); ) {
                Run run = runs.next();
                if (run.mayContain(read.hash())) {
                    if (!mayUseStore && !run.isLocal()) {
                        return false;
                    }
                    value = run.find(read.hash(), read.key());
                }
            }
        } catch (Run.ReleasedException e) {
            return false;
        } catch (DamagedCheckpointException e) {
            // The bin says so, and the cell stays cold.
            return true;
        }
        Slice answer = value == null ? new Slice() : value;
        jobs.post(() -> read.bin().onFetched(read.hash(), read.key(), answer, read.ticket(), (int) jobs.clock.nowMs()));
        return true;
    }
}
