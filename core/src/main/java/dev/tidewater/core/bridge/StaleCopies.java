package dev.tidewater.core.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Reuse;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.progress.Salvage;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.Signer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Finds the copies of a [Salvage] by their originals' offsets.
///
/// It reads nothing until it is asked. Then it reads all of them once, and notes which offsets each stretch of a lane
/// has. After that it holds only a few stretches at a time.
final class StaleCopies implements AutoCloseable {
    private static final int STRETCH_BYTES = 4 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 200;
    private static final int HELD_STRETCHES = 4;

    /// A reader spends most of its time waiting for a fetch, and holds a fetch's records.
    private static final int READINGS_AT_ONCE = 8;

    private static final byte[] ORIGIN_HEADER = Origin.HEADER.getBytes(UTF_8);
    private static final Offsets NO_OFFSETS = new Offsets(Long.MAX_VALUE, 0);

    private static final class Stretch {
        final int lane;
        final Map<Integer, Offsets> originals = new HashMap<>();
        Offsets offsets = NO_OFFSETS;
        long bytes;

        Stretch(int lane) {
            this.lane = lane;
        }

        void add(LogRecord copy, Origin origin) {
            int partition = origin.lane().index();
            originals.put(partition, including(originalsIn(partition), Origin.plainOffset(origin.offset())));
            offsets = including(offsets, copy.offset());
            bytes += RECORD_OVERHEAD_BYTES + copy.key().length() + copy.value().length();
        }

        Offsets originalsIn(int partition) {
            return originals.getOrDefault(partition, NO_OFFSETS);
        }

        private static Offsets including(Offsets some, long offset) {
            return new Offsets(Math.min(some.from(), offset), Math.max(some.to(), offset + 1));
        }
    }

    private final class Reading {
        final CompletableFuture<Boolean> done = new CompletableFuture<>();
        private final int lane;
        private final Offsets offsets;
        private final BiConsumer<LogRecord, Origin> visitor;
        private @Nullable LogReader reader;

        Reading(int lane, Offsets offsets, BiConsumer<LogRecord, Origin> visitor) {
            this.lane = lane;
            this.offsets = offsets;
            this.visitor = visitor;
        }

        /// Returns whether it got any further.
        boolean step() {
            LogReader records = reader != null ? reader : open(offsets.from());
            LogRecord record;
            try {
                record = records.peek();
            } catch (TrimmedException e) {
                var _ = open(e.start());
                return true;
            }
            if ((record == null ? records.position() : record.offset()) >= offsets.to()) {
                close();
                return done.complete(true);
            }
            if (record == null) {
                return false;
            }
            Slice header = record.header(ORIGIN_HEADER);
            Origin origin = header == null
                    ? null
                    : Origin.read(
                            header,
                            signer,
                            new LaneId(home.index(), lane % home.lanes()),
                            record.key(),
                            record.value());
            if (origin != null && !Rewinds.isLost(reuse, origin.lane().index(), origin.offset())) {
                visitor.accept(record, origin);
            }
            records.advance();
            return true;
        }

        private LogReader open(long offset) {
            close();
            reader = log.read(home.partition(lane), offset, Log.Isolation.COMMITTED);
            return reader;
        }

        void close() {
            if (reader != null) {
                reader.close();
                reader = null;
            }
        }
    }

    private final Log log;
    private final Signer signer;
    private final Stage home;
    private final Salvage salvage;
    private final Reuse reuse;
    private final List<List<Stretch>> stretchesByLane = new ArrayList<>();
    private final List<Reading> readings = new ArrayList<>();
    private final SequencedMap<Stretch, CompletableFuture<List<StaleCopy>>> held = new LinkedHashMap<>();

    private @Nullable CompletableFuture<?> indexed;
    private long delayMs;

    StaleCopies(Log log, Signer signer, Stage home, Salvage salvage, Reuse reuse) {
        this.log = log;
        this.signer = signer;
        this.home = home;
        this.salvage = salvage;
        this.reuse = reuse;
    }

    Salvage salvage() {
        return salvage;
    }

    /// Reads up to `limit` of the records that searches wait for, and returns whether it got any further.
    ///
    /// @param newDelayMs see [StaleCopy#of]
    boolean advance(int limit, long newDelayMs) {
        delayMs = newDelayMs;
        int steps = 0;
        for (int at = 0; steps < limit && at < Math.min(readings.size(), READINGS_AT_ONCE); ) {
            Reading reading = readings.get(at);
            if (reading.step()) {
                steps++;
            } else {
                at++;
            }
            if (reading.done.isDone()) {
                readings.remove(reading);
            }
        }
        return steps > 0;
    }

    private CompletableFuture<?> read(int lane, Offsets offsets, BiConsumer<LogRecord, Origin> visitor) {
        readings.add(new Reading(lane, offsets, visitor));
        return readings.getLast().done;
    }

    private boolean isIndexed() {
        if (indexed == null) {
            indexed =
                    CompletableFuture.allOf(IntStream.range(0, salvage.copies().size())
                            .mapToObj(this::index)
                            .toArray(CompletableFuture<?>[]::new));
        }
        return indexed.isDone();
    }

    private CompletableFuture<?> index(int lane) {
        List<Stretch> own = new ArrayList<>();
        stretchesByLane.add(own);
        return read(lane, salvage.copies().get(lane), (copy, origin) -> {
            if (own.isEmpty() || own.getLast().bytes >= STRETCH_BYTES) {
                own.add(new Stretch(lane));
            }
            own.getLast().add(copy, origin);
        });
    }

    private CompletableFuture<List<StaleCopy>> load(Stretch stretch) {
        CompletableFuture<List<StaleCopy>> loaded = held.computeIfAbsent(stretch, _ -> {
            List<StaleCopy> copies = new ArrayList<>();
            return read(
                            stretch.lane,
                            stretch.offsets,
                            (copy, origin) -> copies.add(StaleCopy.of(copy, origin, delayMs)))
                    .thenApply(_ -> copies);
        });
        if (held.size() > HELD_STRETCHES) {
            held.pollFirstEntry();
        }
        return loaded;
    }

    /// Frees its memory once the ferry has no more use for it.
    void onCopied(Map<Integer, Long> offsets) {
        if (salvage.isPassedBy(offsets)) {
            held.clear();
        }
    }

    Search search(int partition) {
        return new Search(partition);
    }

    /// Goes through the copies of one partition's records, in the order of the originals.
    final class Search {
        private final int partition;
        private final NavigableMap<Long, List<StaleCopy>> found = new TreeMap<>();
        private @Nullable Queue<Stretch> unread;
        private CompletableFuture<?> loading = CompletableFuture.completedFuture(true);

        private Search(int partition) {
            this.partition = partition;
        }

        /// All copies of the first record among some offsets that has any, or null until that is known. No later call
        /// may begin at a lower offset.
        @Nullable
        List<StaleCopy> first(long from, long to) {
            if (!isIndexed()) {
                return null;
            }
            if (unread == null) {
                unread = new PriorityQueue<>(Comparator.comparingLong(
                        each -> each.originalsIn(partition).from()));
                stretchesByLane.forEach(unread::addAll);
            }
            while (loading.isDone()) {
                found.headMap(from).clear();
                long firstFound = found.isEmpty() ? to : found.firstKey();
                Stretch next = unread.peek();
                if (next == null || next.originalsIn(partition).from() > Math.min(firstFound, to - 1)) {
                    return firstFound < to ? found.firstEntry().getValue() : List.of();
                }
                if (unread.remove().originalsIn(partition).to() > from) {
                    loading = load(next).thenAccept(this::take);
                }
            }
            return null;
        }

        /// Frees all copies that are held. It must not be asked again.
        void forget() {
            found.clear();
            held.clear();
        }

        private void take(List<StaleCopy> copies) {
            copies.stream()
                    .filter(copy -> copy.origin().lane().index() == partition)
                    .forEach(copy -> found.computeIfAbsent(copy.offset(), _ -> new ArrayList<>())
                            .add(copy));
        }
    }

    /// Gives up its readers.
    @Override
    public void close() {
        readings.forEach(Reading::close);
    }
}
