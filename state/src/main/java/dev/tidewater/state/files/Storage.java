package dev.tidewater.state.files;

import dev.tidewater.state.disk.Copies;
import dev.tidewater.state.disk.LocalCache;
import dev.tidewater.state.format.Sizes;
import dev.tidewater.state.io.Jobs;
import dev.tidewater.state.memory.Memory;
import dev.tidewater.state.store.Remote;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/// One writer's files, and the background jobs that look after them.
public final class Storage {
    public final Jobs jobs;
    public final LocalCache cache;
    public final Remote remote;
    public final Memory.Account memory;
    final Sizes sizes;
    public final Flusher flusher;
    public final Merger merger;
    public final Copier copier;
    final Backups backups;

    private final RandomGenerator random;
    private final List<Run> runs = new ArrayList<>();
    private boolean closed;

    public Storage(
            Jobs jobs, Copies copies, Remote remote, Memory.Account memory, Sizes sizes, RandomGenerator random) {
        this.jobs = jobs;
        this.cache = copies.cache();
        this.remote = remote;
        this.memory = memory;
        this.sizes = sizes;
        this.random = random;
        flusher = new Flusher(this);
        merger = new Merger(this);
        copier = new Copier(this);
        backups = new Backups(copies);
    }

    public synchronized long randomLong() {
        return random.nextLong();
    }

    /// A job that outlives the writer is stopped here, before it can claim anything.
    synchronized void register(Run run) {
        if (closed) {
            throw new Jobs.ClosedException();
        }
        run.registeredAt = runs.size();
        runs.add(run);
    }

    /// Once for each run.
    synchronized void unregister(Run run) {
        Run last = runs.removeLast();
        if (!last.equals(run)) {
            last.registeredAt = run.registeredAt;
            runs.set(run.registeredAt, last);
        }
    }

    /// Releases every run, whoever holds it, so that abandoned jobs need not.
    public void close() {
        List<Run> all;
        synchronized (this) {
            closed = true;
            all = List.copyOf(runs);
        }
        all.forEach(Run::release);
        backups.close();
    }
}
