package dev.tidewater.state;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.Scheduler.Pool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/// Decides which of one writer's runs to fetch from the store next. Urgent copies have their own slots, so they
/// never wait behind paced ones.
final class Copier {
    private static final int SLOTS = 4;

    /// The runs that one restore needs, grouped by file, newest first.
    final class Copy {
        private final Deque<List<Download.Wanted>> left;
        private final Runnable then;

        private volatile boolean urgent;
        private volatile boolean started;
        private int running;

        private Copy(Collection<Run> runs, boolean urgent, Runnable then) {
            List<Download.Wanted> wanted = runs.stream()
                    .map(run -> new Download.Wanted(run, requireNonNull(run.stored)))
                    .toList();
            left = new ArrayDeque<>(Spans.byFile(wanted, Download.Wanted::place));
            this.urgent = urgent;
            this.then = then;
        }

        void start() {
            started = true;
            storage.jobs.wake();
            enqueue(this);
        }

        /// Whether the [Preload] that comes before it is still under way.
        boolean awaitsPreload() {
            return !started;
        }

        void hurry() {
            if (!urgent) {
                urgent = true;
                dispatch();
            }
        }
    }

    final CopyRate rate;

    private final Storage storage;
    private final Set<Copy> waiting = new LinkedHashSet<>();
    private final List<Copy> running = new ArrayList<>();

    Copier(Storage storage) {
        this.storage = storage;
        rate = new CopyRate(storage.jobs.clock);
    }

    /// Plans to fetch or verify all runs of the bins, of which there must be some, and then to run `then`.
    Copy plan(List<BinFiles> bins, boolean urgent, Runnable then) {
        List<Shard<Run>> shards = bins.stream()
                .flatMap(bin -> bin.tree().shards().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        Set<Run> newestFirst = new LinkedHashSet<>();
        for (int level = 0; !shards.isEmpty(); level++) {
            int current = level;
            shards.removeIf(shard -> shard.runs().size() <= current);
            shards.forEach(shard -> newestFirst.add(shard.runs().get(current)));
        }
        return new Copy(newestFirst, urgent, then);
    }

    /// Replaces a local copy that turned out bad.
    void refetch(Run run) {
        new Copy(List.of(run), true, () -> storage.merger.consider(run.bin)).start();
    }

    private synchronized void enqueue(Copy copy) {
        waiting.add(copy);
        dispatch();
    }

    private synchronized void dispatch() {
        for (Iterator<Copy> copies = waiting.iterator(); copies.hasNext(); ) {
            Copy copy = copies.next();
            while (!copy.left.isEmpty()
                    && running.stream()
                                    .filter(other -> other.urgent == copy.urgent)
                                    .count()
                            < SLOTS) {
                copy.running++;
                running.add(copy);
                storage.jobs.start(
                        Pool.DOWNLOAD,
                        new Download(storage, copy.left.removeFirst(), () -> copy.urgent, () -> onDone(copy)));
            }
            if (copy.left.isEmpty()) {
                copies.remove();
            }
        }
    }

    private void onDone(Copy copy) {
        boolean over;
        synchronized (this) {
            running.remove(copy);
            over = --copy.running == 0 && copy.left.isEmpty();
            dispatch();
        }
        if (over) {
            copy.then.run();
        }
    }
}
