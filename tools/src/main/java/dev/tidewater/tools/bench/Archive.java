package dev.tidewater.tools.bench;

import dev.tidewater.core.log.Partition;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.verify.Logs;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/// Logs whose start may have been trimmed from Kafka, but is kept as hard links to one broker's finished segments.
/// That costs no processor time while a job runs, and a third of the space.
///
/// The broker must not fail meanwhile, since its segments might then hold records that were never committed. No
/// producer may use transactions.
final class Archive implements Logs {
    private static final int RECORDS_PER_POLL = 10_000;
    private static final String SUFFIX = ".log";

    private final Logs live;
    private final Path brokerData;
    private final Path folder;
    /// For each partition, its kept segments by the offset at which the next one starts.
    private final Map<Partition, NavigableMap<Long, Path>> kept = new ConcurrentHashMap<>();

    /// `folder` must be on the same file system as `brokerData`.
    Archive(Logs live, Path brokerData, Path folder) {
        this.live = live;
        this.brokerData = brokerData;
        this.folder = folder;
    }

    /// Keeps a partition's finished segments, and returns the offset before which Kafka's copies are not needed.
    /// It must not be called once reading has begun.
    long keep(Partition partition) {
        String name = StockKafka.inKafka(partition).toString();
        NavigableMap<Long, Path> segments = kept.computeIfAbsent(partition, _ -> new TreeMap<>());
        List<Path> files = Unchecked.get(() -> {
            try (Stream<Path> all = Files.list(brokerData.resolve(name))) {
                return all.filter(file -> file.toString().endsWith(SUFFIX))
                        .sorted()
                        .toList();
            }
        });
        for (int i = 0; i + 1 < files.size(); i++) {
            Path file = files.get(i);
            long end = Long.parseLong(files.get(i + 1).getFileName().toString().replace(SUFFIX, ""));
            if (end > endOf(partition)) {
                Path link = folder.resolve(name + "-" + file.getFileName());
                segments.put(end, Unchecked.get(() -> Files.createLink(link, file)));
            }
        }
        return endOf(partition);
    }

    private long endOf(Partition partition) {
        NavigableMap<Long, Path> segments = kept.get(partition);
        return segments == null || segments.isEmpty() ? 0 : segments.lastKey();
    }

    @Override
    public Map<Partition, Long> ends(List<Partition> partitions) {
        return live.ends(partitions);
    }

    @Override
    public Cursor open(Partition partition, long offset) {
        NavigableMap<Long, Path> segments = kept.getOrDefault(partition, Collections.emptyNavigableMap());
        return new Reader(
                partition, offset, segments.tailMap(offset, false).values().iterator());
    }

    /// Reads the kept segments with Kafka's own parser, and then goes on in Kafka.
    private final class Reader implements Cursor {
        private final Partition partition;
        private final Iterator<Path> segments;
        private Iterator<? extends RecordBatch> batches = Collections.emptyIterator();
        private long position;
        private @Nullable Cursor rest;

        Reader(Partition partition, long offset, Iterator<Path> segments) {
            this.partition = partition;
            this.position = offset;
            this.segments = segments;
        }

        @Override
        public List<ConsumerRecord<byte[], byte[]>> poll(Duration timeout) {
            List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
            while (records.size() < RECORDS_PER_POLL && (batches.hasNext() || segments.hasNext())) {
                if (batches.hasNext()) {
                    read(batches.next(), records);
                } else {
                    batches = batchesOf(segments.next());
                }
            }
            if (records.isEmpty()) {
                rest = rest == null ? live.open(partition, position) : rest;
                return rest.poll(timeout);
            }
            return records;
        }

        private void read(RecordBatch batch, List<ConsumerRecord<byte[], byte[]>> into) {
            batch.ensureValid();
            if (batch.baseOffset() > position) {
                throw new IllegalStateException("the archive of " + partition + " lacks offset " + position);
            }
            for (Record record : batch) {
                if (!batch.isControlBatch() && record.offset() >= position) {
                    into.add(new ConsumerRecord<>(
                            partition.topic(),
                            partition.index(),
                            record.offset(),
                            record.timestamp(),
                            batch.timestampType(),
                            record.keySize(),
                            record.valueSize(),
                            Utils.toNullableArray(record.key()),
                            Utils.toNullableArray(record.value()),
                            new RecordHeaders(record.headers()),
                            Optional.empty()));
                }
            }
            position = Math.max(position, batch.nextOffset());
        }

        private static Iterator<? extends RecordBatch> batchesOf(Path segment) {
            return Unchecked.get(() -> {
                try (FileChannel file = FileChannel.open(segment)) {
                    return MemoryRecords.readableRecords(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size()))
                            .batchIterator();
                }
            });
        }

        @Override
        public long position() {
            return rest == null ? position : rest.position();
        }

        @Override
        public void close() {
            if (rest != null) {
                rest.close();
            }
        }
    }
}
