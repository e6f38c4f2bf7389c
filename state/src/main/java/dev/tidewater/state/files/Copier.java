package dev.tidewater.state.files;

import static java.util.Objects.requireNonNull;

import dev.tidewater.state.format.Shard;
import dev.tidewater.state.format.Spans;
import dev.tidewater.state.io.CopyRate;
import dev.tidewater.state.io.Scheduler.Pool;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Decides which of one writer's runs to fetch from the store next. Urgent copies have their own slots, so they
/// never wait behind paced ones.
public final class Copier {
    private static final int PACED_SLOTS = 4;
    private static final int URGENT_SLOTS = 12;
    /// An urgent copy goes in parts of about this size, so that the slots can share one file.
    private static final int PART_BYTES = 2 << 20;

    /// The runs that one restore needs, grouped by file, newest first.
    public final class Copy implements Download.Owner {
        private final Deque<List<Download.Wanted>> left;
        private final Runnable then;
        private final boolean small;

        private volatile boolean urgent;
        private volatile boolean started;
        private volatile boolean ended;
        private int running;

        private Copy(Collection<Run> runs, boolean urgent, Runnable then) {
            List<Download.Wanted> wanted = runs.stream()
                    .map(run -> new Download.Wanted(run, requireNonNull(run.stored)))
                    .toList();
            Stream<List<Download.Wanted>> files = Spans.byFile(wanted, Download.Wanted::place).stream();
            left = (urgent ? files.flatMap(Copier.this::inParts) : files)
                    .collect(Collectors.toCollection(ArrayDeque::new));
            small = storage.sizes.isQuickToCopy(
                    runs.stream().mapToLong(run -> run.info.length()).sum());
            this.urgent = urgent;
            this.then = then;
        }

        public void start() {
            started = true;
            storage.jobs.wake();
            enqueue(this);
        }

        /// Whether output waits for all of it.
        public boolean goesFirst() {
            return urgent && small;
        }

        /// Whether single reads should leave the store to it, or to the [Preload] that comes before it. A slow store is
        /// no reason not to, since they would only add to its load. A full disk is, since they need none.
        public boolean holdsReadsBack() {
            return (goesFirst() ? !ended : !started) && !diskFails;
        }

        public void hurry() {
            if (!urgent) {
                urgent = true;
                claimRightOfWay();
                enqueue(this);
            }
        }

        private void claimRightOfWay() {
            storage.remote.rightOfWay.claim(() -> holdsReadsBack() && !storage.jobs.isClosed());
        }

        @Override
        public boolean isUrgent() {
            return urgent;
        }

        @Override
        public void onDiskFailed() {
            diskFails = true;
            storage.jobs.wake();
        }

        @Override
        public void onDownloaded() {
            diskFails = false;
            if (removeRunning(this)) {
                ended = true;
                then.run();
            }
        }
    }

    public final CopyRate rate;

    private final Storage storage;
    private final SequencedSet<Copy> waiting = new LinkedHashSet<>();
    private final List<Copy> running = new ArrayList<>();
    /// Whether a download has failed to write since the last one ended. Any copy may be queued behind it.
    private volatile boolean diskFails;

    Copier(Storage storage) {
        this.storage = storage;
        rate = new CopyRate(storage.jobs.clock);
    }

    /// Plans to fetch or verify all runs of the bins, of which there must be some, and then to run `then`.
    public Copy plan(List<BinFiles> bins, boolean urgent, Runnable then) {
        List<Shard<Run>> shards = bins.stream()
                .flatMap(bin -> bin.tree().shards().stream())
                .collect(Collectors.toCollection(ArrayList::new));
        Set<Run> newestFirst = new LinkedHashSet<>();
        for (int level = 0; !shards.isEmpty(); level++) {
            int current = level;
            shards.removeIf(shard -> shard.runs().size() <= current);
            shards.forEach(shard -> newestFirst.add(shard.runs().get(current)));
        }
        Copy copy = new Copy(newestFirst, urgent, then);
        if (urgent) {
            copy.claimRightOfWay();
        }
        return copy;
    }

    private Stream<List<Download.Wanted>> inParts(List<Download.Wanted> inOneFile) {
        return Spans.join(
                        inOneFile,
                        storage.remote.requestBytes(),
                        Download.Wanted::place,
                        each -> each.run().info.length())
                .stream()
                .flatMap(span -> span.split(PART_BYTES, Download.Wanted::place, Download.Wanted::end));
    }

    /// Replaces a local copy that turned out bad.
    void refetch(Run run) {
        new Copy(List.of(run), true, () -> storage.merger.consider(run.bin)).start();
    }

    /// Reads wait for a small copy, so it must not queue behind a large one.
    private synchronized void enqueue(Copy copy) {
        if (copy.goesFirst()) {
            waiting.addFirst(copy);
        } else {
            waiting.addLast(copy);
        }
        dispatch();
    }

    private synchronized void dispatch() {
        for (Iterator<Copy> copies = waiting.iterator(); copies.hasNext(); ) {
            Copy copy = copies.next();
            while (!copy.left.isEmpty()
                    && running.stream()
                                    .filter(other -> other.urgent == copy.urgent)
                                    .count()
                            < (copy.urgent ? URGENT_SLOTS : PACED_SLOTS)) {
                copy.running++;
                running.add(copy);
                storage.jobs.start(Pool.DOWNLOAD, new Download(storage, copy.left.removeFirst(), copy));
            }
            if (copy.left.isEmpty()) {
                copies.remove();
            }
        }
    }

    /// Frees one of the copy's slots, and returns whether the copy is complete.
    private synchronized boolean removeRunning(Copy copy) {
        running.remove(copy);
        boolean over = --copy.running == 0 && copy.left.isEmpty();
        dispatch();
        return over;
    }
}
