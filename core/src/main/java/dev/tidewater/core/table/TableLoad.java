package dev.tidewater.core.table;

import dev.tidewater.api.SharedTable;
import dev.tidewater.core.base.KeyHash;
import dev.tidewater.core.bridge.Leftovers;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.internal.table.DeclaredTable;
import dev.tidewater.internal.table.Rivals;
import dev.tidewater.internal.table.Row;
import dev.tidewater.internal.table.Rows;
import dev.tidewater.internal.table.TableDraft;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// Works out the rows that a topic's records add up to, in bounded memory.
///
/// Only the final size counts, however many rows the topic has had. If the keys so far take too much room, it goes on
/// with those of a narrower range of hashes, and reads the topic again for the others.
public final class TableLoad implements AutoCloseable {
    private static final long HASHES = 1L << Integer.SIZE;

    /// How far it has come.
    public enum Outcome {
        PENDING,
        LOADED,
        TOO_LARGE,
        /// The topic has lost records meanwhile.
        SPOILT
    }

    private final Log log;
    private final String topic;
    private final int partitions;
    private final TableDraft draft;
    private final DeclaredTable<?, ?> table;
    /// The [Rivals] of each key in the range, deleted ones too, by its plain spelling.
    private final Map<ByteBuffer, byte[]> rivals = new HashMap<>();

    private long rivalsBytes;
    private Consumer<TableRecords.Refusal> onRefusal = _ -> {};
    private TopicScan scan;
    private long fromHash;
    private long toHash = HASHES;
    private Outcome outcome = Outcome.PENDING;

    /// @param ends for each partition, an offset at which it stops if the partition is longer
    public TableLoad(Log log, DeclaredTable<?, ?> table, List<Long> ends, long presentMs) {
        this.log = log;
        this.topic = table.topic();
        this.table = table;
        this.draft = new TableDraft(Rows.NONE, TableRecords.MOST_DRAFT_BYTES, table.hasJsonKeys());
        this.partitions = ends.size();
        this.scan = new TopicScan(log, topic, ends, presentMs);
    }

    void tellRefusals(Consumer<TableRecords.Refusal> listener) {
        onRefusal = listener;
    }

    /// Takes a slice of records while the outcome is pending, and returns whether there were any.
    public boolean advance(long presentMs) {
        boolean worked = scan.advance(presentMs, this::put);
        boolean isDone = scan.isDone();
        if (scan.isSpoilt()) {
            outcome = Outcome.SPOILT;
        } else if (toHash == fromHash || (isDone && !draft.fits())) {
            outcome = Outcome.TOO_LARGE;
        } else if (isDone && toHash == HASHES) {
            outcome = Outcome.LOADED;
        } else if (isDone) {
            List<Long> ends =
                    scan.places().stream().map(TableProgress.Place::offset).toList();
            scan.close();
            scan = new TopicScan(log, topic, ends, presentMs);
            fromHash = toHash;
            toHash = HASHES;
            forgetRivals(_ -> true);
        }
        return worked;
    }

    private void put(Partition partition, LogRecord record) {
        long hash = hashOf(record.key().toArray());
        if (!isInRange(hash) || !wins(partition, record)) {
            return;
        }
        for (; isInRange(hash); narrow()) {
            TableRecords.Refusal refusal = TableRecords.put(draft, record, partition, partitions);
            if (refusal == null) {
                return;
            }
            if (!refusal.isForRoom()) {
                onRefusal.accept(refusal);
                return;
            }
        }
    }

    private boolean isInRange(long hash) {
        return fromHash <= hash && hash < toHash;
    }

    /// Whether the record stands against those that its key has had in other partitions.
    private boolean wins(Partition partition, LogRecord record) {
        if (partitions == 1
                || record.key().length() <= 0
                || Leftovers.kindOf(record, partition, partitions) != Leftovers.Kind.EVENT) {
            return true;
        }
        ByteBuffer key = ByteBuffer.wrap(table.plainKey(record.key().toArray()));
        Rivals ofKey = new Rivals(rivals.get(key));
        boolean wins = ofKey.admit(partition.index(), record.offset(), record.timestampMs());
        if (rivals.put(key, ofKey.toBytes()) == null) {
            rivalsBytes += bytesOf(key);
        }
        while (rivalsBytes > TableRecords.MOST_DRAFT_BYTES) {
            narrow();
        }
        return wins;
    }

    private static byte[] bytesIn(ByteBuffer key) {
        byte[] bytes = new byte[key.capacity()];
        key.get(0, bytes);
        return bytes;
    }

    private static long bytesOf(ByteBuffer key) {
        return SharedTable.ROW_BYTES + (long) key.capacity();
    }

    private long hashOf(byte[] key) {
        return hashOfPlain(table.plainKey(key));
    }

    private static long hashOfPlain(byte[] plain) {
        return Integer.toUnsignedLong(KeyHash.of(plain, 0, plain.length));
    }

    private void narrow() {
        toHash = (fromHash + toHash) / 2;
        forgetRivals(key -> hashOfPlain(bytesIn(key)) >= toHash);
        for (Row row : draft.changes()) {
            if (hashOf(row.key()) >= toHash) {
                var _ = draft.put(row.key(), null);
            }
        }
    }

    private void forgetRivals(Predicate<ByteBuffer> which) {
        rivals.keySet().removeIf(which);
        rivalsBytes = rivals.keySet().stream().mapToLong(TableLoad::bytesOf).sum();
    }

    public Outcome outcome() {
        return outcome;
    }

    Rows rows() {
        return draft.rows();
    }

    TopicScan scan() {
        return scan;
    }

    @Override
    public void close() {
        scan.close();
    }
}
