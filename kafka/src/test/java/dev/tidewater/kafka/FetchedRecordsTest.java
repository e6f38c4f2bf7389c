package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.LogReader.Reach;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Topic;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/// Holds the batch parser and writer to Kafka's own, on logs drawn from a seed.
class FetchedRecordsTest {
    private static final byte[] HEADER = "h".getBytes(UTF_8);
    private static final int PRODUCERS = 3;

    private record Seen(long offset, long timestampMs, String key, String value, String header) {
        static Seen of(LogRecord record) {
            Slice header = record.header(HEADER);
            return new Seen(
                    record.offset(),
                    record.timestampMs(),
                    hex(record.key()),
                    hex(record.value()),
                    header == null ? "absent" : hex(header));
        }
    }

    private record Batch(ByteBuffer buffer, long endOffset) {
        byte[] bytes() {
            return Utils.toArray(buffer);
        }
    }

    private record Abort(long producerId, long firstOffset, long markerOffset) {}

    /// A log with every codec, both kinds of time, compacted gaps, and interleaved transactions that all end.
    private static final class RandomLog {
        final List<Batch> batches = new ArrayList<>();
        final List<Seen> committed = new ArrayList<>();
        final List<Abort> aborts = new ArrayList<>();
        final long[] openSince = {-1, -1, -1};
        final Random random;
        long end;

        RandomLog(Random random) {
            this.random = random;
            boolean[] aborting = new boolean[PRODUCERS];
            for (int i = 1 + random.nextInt(20); i > 0; i--) {
                int producer = random.nextInt(PRODUCERS + 2);
                if (producer >= PRODUCERS) {
                    addData(-1, true);
                } else if (openSince[producer] >= 0 && random.nextBoolean()) {
                    addMarker(producer, aborting[producer]);
                } else {
                    if (openSince[producer] < 0) {
                        openSince[producer] = end;
                        aborting[producer] = random.nextBoolean();
                    }
                    addData(producer, !aborting[producer]);
                }
            }
            for (int producer = 0; producer < PRODUCERS; producer++) {
                if (openSince[producer] >= 0) {
                    addMarker(producer, aborting[producer]);
                }
            }
        }

        void addData(int producer, boolean visible) {
            boolean stamped = random.nextBoolean();
            MemoryRecordsBuilder builder = MemoryRecords.builder(
                    ByteBuffer.allocate(256),
                    RecordBatch.MAGIC_VALUE_V2,
                    Compression.of(CompressionType.forId(random.nextInt(5))).build(),
                    stamped ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                    end,
                    77,
                    producer,
                    (short) 0,
                    0,
                    producer >= 0,
                    7);
            for (int i = 1 + random.nextInt(12); i > 0; i--) {
                end += random.nextInt(4) == 0 ? random.nextInt(200) : 0;
                long time = random.nextLong(1L << 42);
                byte[] key = bytes(random);
                byte[] value = bytes(random);
                byte[] header = bytes(random);
                boolean hasHeader = random.nextBoolean();
                RecordHeader[] headers = {new RecordHeader(hasHeader ? "h" : "", header), new RecordHeader("hh", key)};
                builder.appendWithOffset(end, time, key, value, headers);
                if (visible) {
                    committed.add(new Seen(
                            end, stamped ? 77 : time, hex(key), hex(value), hasHeader ? hex(header) : "absent"));
                }
                end++;
            }
            end += random.nextInt(2);
            builder.overrideLastOffset(end - 1);
            batches.add(new Batch(builder.build().buffer(), end));
        }

        void addMarker(int producer, boolean abort) {
            var marker = new EndTransactionMarker(abort ? ControlRecordType.ABORT : ControlRecordType.COMMIT, 0);
            MemoryRecords batch = MemoryRecords.withEndTransactionMarker(end, 0, 7, producer, (short) 0, marker);
            if (abort) {
                aborts.add(new Abort(producer, openSince[producer], end));
            }
            openSince[producer] = -1;
            batches.add(new Batch(batch.buffer(), ++end));
        }

        /// As a broker answers: at least the batch that holds the offset, and then any number of bytes.
        void fetchInto(FetchedRecords records) {
            long offset = records.fetchOffset();
            List<Batch> rest =
                    batches.stream().filter(batch -> batch.endOffset() > offset).toList();
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            out.writeBytes(new byte[5]);
            rest.forEach(batch -> out.writeBytes(batch.bytes()));
            int length = Math.min(out.size() - 5, rest.getFirst().bytes().length + random.nextInt(3000));
            records.add(
                    ByteBuffer.wrap(out.toByteArray()).slice(5, length),
                    new AbortedTransactions(aborts.stream()
                            .filter(abort -> abort.markerOffset() >= offset)
                            .map(abort -> new AbortedTransaction()
                                    .setProducerId(abort.producerId())
                                    .setFirstOffset(abort.firstOffset()))
                            .toList()));
        }
    }

    @Property(tries = 500)
    void readsExactlyTheCommittedRecordsFromAnyOffset(@ForAll long seed) {
        Random random = new Random(seed);
        RandomLog log = new RandomLog(random);
        long start = random.nextLong(log.end);
        List<Seen> expected =
                log.committed.stream().filter(seen -> seen.offset() >= start).toList();
        FetchedRecords records = at(start);
        int passed = 0;
        while (records.position() < log.end) {
            if (records.fetchOffset() < log.end && random.nextInt(3) == 0) {
                log.fetchInto(records);
            }
            long from = random.nextLong(records.position(), log.end + 1);
            List<Seen> scanned = new ArrayList<>();
            assertThat(records.previewFrom(from, record -> scanned.add(Seen.of(record))))
                    .isEqualTo(Reach.END);
            assertThat(scanned)
                    .isEqualTo(expected.stream()
                            .filter(seen -> seen.offset() >= from && seen.offset() < records.fetchOffset())
                            .toList());
            List<Seen> previewed = new ArrayList<>();
            records.preview(random.nextInt(5), record -> previewed.add(Seen.of(record)));
            assertThat(previewed).isEqualTo(expected.subList(passed, passed + previewed.size()));
            int skipped = random.nextBoolean() ? 0 : random.nextInt(previewed.size() + 1);
            records.advance(skipped);
            passed += skipped;
            if (skipped > 0) {
                assertThat(records.position())
                        .isEqualTo(expected.get(passed - 1).offset() + 1);
            }
            if (records.peek() != null) {
                assertThat(Seen.of(records.peek())).isEqualTo(expected.get(passed++));
                records.advance();
            }
        }
        assertThat(records.peek()).isNull();
        assertThat(passed).isEqualTo(expected.size());
        assertThat(records.heldBytes()).isZero();
    }

    @Property(tries = 300)
    void aFlippedBitUnderTheChecksumIsNoticed(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] batch = new RandomLog(random).batches.getFirst().bytes();
        batch[random.nextInt(BatchFormat.CRC, batch.length)] ^= (byte) (1 << random.nextInt(8));
        FetchedRecords records = at(0);
        assertThatThrownBy(() -> records.add(ByteBuffer.wrap(batch), null)).isInstanceOf(DamagedBatchException.class);
        assertThat(records.peek()).isNull();
        assertThat(records.fetchOffset()).isZero();
    }

    /// Before 4.4.1, Kafka checks only the count of an uncompressed batch, and logs its records' deltas as they come.
    @Property(tries = 300)
    void aFaultyProducersOffsetDeltasCostNoRecord(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        int count = 1 + random.nextInt(5);
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        body.writeBytes(new byte[BatchFormat.RECORDS]);
        for (int place = 0; place < count; place++) {
            int delta = random.nextInt(-3, 12);
            ByteBuffer value = ByteBuffer.wrap(new byte[] {(byte) place});
            DefaultRecord.writeTo(new DataOutputStream(body), delta, 0, null, value, new RecordHeader[0]);
        }
        ByteBuffer log = ByteBuffer.allocate(1_000).put(body.toByteArray()).position(0);
        DefaultRecordBatch.writeHeader(
                log,
                0,
                count - 1,
                body.size(),
                RecordBatch.MAGIC_VALUE_V2,
                CompressionType.NONE,
                TimestampType.CREATE_TIME,
                0,
                0,
                -1,
                (short) -1,
                -1,
                false,
                false,
                false,
                0,
                count);
        log.position(body.size());
        for (int good = count; good < 10; good++) {
            log.put(MemoryRecords.withRecords(good, Compression.NONE, new SimpleRecord(new byte[] {(byte) good}))
                    .buffer());
        }
        int start = random.nextInt(count);
        FetchedRecords records = at(start);
        records.add(log.flip(), null);

        for (int offset = start; offset < 10; offset++) {
            List<Long> previewed = new ArrayList<>();
            records.preview(10, record -> previewed.add(record.offset()));
            assertThat(previewed).isEqualTo(LongStream.range(offset, 10).boxed().toList());
            assertThat(records.peek().value().toArray()).containsExactly(offset);
            records.advance();
        }
    }

    @Example
    void neitherOfTwoBatchesThatOverlapIsTaken() {
        ByteBuffer fetched = ByteBuffer.allocate(1_000);
        for (long offset : new long[] {0, 65, 2}) {
            fetched.put(MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[1]))
                    .buffer());
        }
        FetchedRecords records = at(0);
        assertThatThrownBy(() -> records.add(fetched.flip(), null)).isInstanceOf(DamagedBatchException.class);
        assertThat(records.fetchOffset()).isEqualTo(1);
    }

    @Property(tries = 2000)
    void nonsenseWithAValidChecksumStaysInBoundsOrIsReportedAsDamage(@ForAll long seed) {
        Random random = new Random(seed);
        byte[] batch = new RandomLog(random).batches.getFirst().bytes();
        for (int i = 1 + random.nextInt(3); i > 0; i--) {
            batch[random.nextInt(batch.length)] = (byte) random.nextInt();
        }
        ByteBuffer.wrap(batch).putInt(BatchFormat.CRC, BatchFormat.checksum(batch, 0, batch.length));
        FetchedRecords records = at(0);
        try {
            records.add(ByteBuffer.wrap(batch), new AbortedTransactions(List.of()));
            long last = -1;
            for (LogRecord record; (record = records.peek()) != null; records.advance()) {
                assertThat(Seen.of(record).offset()).isGreaterThan(last);
                assertThat(record.value().offset() + record.value().length())
                        .isLessThanOrEqualTo(record.value().array().length);
                last = record.offset();
            }
        } catch (DamagedBatchException e) {
            assertThat(e).hasMessageMatching("(?s).*(batch|decompressed).*");
        }
    }

    @Property(tries = 200)
    void kafkaReadsWhatIsWritten(@ForAll long seed, @ForAll CompressionType codec) {
        Random random = new Random(seed);
        OutgoingBatch batch = new OutgoingBatch(new ByteWriter(), 0);
        List<SimpleRecord> written = new ArrayList<>();
        for (int i = 1 + random.nextInt(200); i > 0; i--) {
            byte[] key = bytes(random);
            byte[] value = bytes(random);
            byte[] header = bytes(random);
            Header[] headers = {new Header("h", Slice.of(header))};
            batch.append(
                    OutgoingBatch.payloadBytes(Slice.of(key), Slice.of(value), headers),
                    OutgoingBatch.UNDATED,
                    Slice.of(key),
                    Slice.of(value),
                    headers);
            written.add(new SimpleRecord(99, key, value, new RecordHeader[] {new RecordHeader("h", header)}));
        }
        MemoryRecords sealed = batch.seal(5, 11, 99, Compression.of(codec).build());
        byte[] firstTry = Utils.toArray(sealed.buffer());
        RecordBatch parsed = sealed.batches().iterator().next();
        parsed.ensureValid();
        assertThat(parsed.compressionType())
                .isEqualTo(
                        batch.bytes.length() < 1024 || batch.bytes.length() > 900_000 ? CompressionType.NONE : codec);
        assertThat(parsed.producerId()).isEqualTo(5);
        assertThat(parsed.lastSequence()).isEqualTo(10 + written.size());
        assertThat(sealed.records()).map(SimpleRecord::new).isEqualTo(written);
        assertThat(Utils.toArray(batch.seal(5, 11, 100, Compression.NONE).buffer()))
                .isEqualTo(firstTry);
    }

    @Property(tries = 50)
    void datedRecordsKeepTheirTimestampsThroughACut(@ForAll long seed) {
        Random random = new Random(seed);
        OutgoingBatch batch = new OutgoingBatch(new ByteWriter(), 0);
        List<SimpleRecord> written = new ArrayList<>();
        Header[] none = {};
        for (int i = 1 + random.nextInt(200); i > 0; i--) {
            Slice value = Slice.of(new byte[random.nextInt(200)]);
            long timestampMs = random.nextLong(1L << random.nextInt(1, 45));
            batch.append(OutgoingBatch.payloadBytes(value, value, none), timestampMs, value, value, none);
            written.add(new SimpleRecord(timestampMs, value.toArray(), value.toArray()));
        }
        List<SimpleRecord> read = new ArrayList<>();
        while (batch.count() > 0) {
            OutgoingBatch head = new OutgoingBatch(new ByteWriter(), 0);
            batch.cut(1 + random.nextInt(9_000), head);
            RecordBatch parsed =
                    head.seal(5, 0, 99, Compression.NONE).batches().iterator().next();
            int from = read.size();
            parsed.forEach(record -> read.add(new SimpleRecord(record)));
            assertThat(read.stream()
                            .skip(from)
                            .mapToLong(SimpleRecord::timestamp)
                            .max())
                    .hasValue(parsed.maxTimestamp());
        }
        assertThat(read).isEqualTo(written);
    }

    @Example
    void aFetchIsLetGoOnceItHasBeenPassed() {
        FetchedRecords records = new FetchedRecords(0, new OpenStreams(), null);
        WeakReference<byte[]> fetch = addOneRecord(records);
        records.advance();
        assertThat(records.peek()).isNull();
        System.gc();
        assertThat(fetch.get()).isNull();
        assertThat(records.position()).isEqualTo(1);
    }

    @SuppressWarnings("ByteBufferBackingArray") // Only its identity is used.
    private static WeakReference<byte[]> addOneRecord(FetchedRecords records) {
        ByteBuffer batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]))
                .buffer();
        records.add(batch, null);
        assertThat(records.peek()).isNotNull();
        return new WeakReference<>(batch.array());
    }

    @Example
    void aRecordThatDecompressesBeyondTheLimitIsShownWithoutKeyOrValue() {
        MemoryRecords batch = MemoryRecords.withRecords(
                Compression.zstd().build(),
                new SimpleRecord(1, HEADER, new byte[4 * Decompressor.MAX_RECORD_BYTES]),
                new SimpleRecord(2, HEADER, HEADER));
        FetchedRecords records = at(0);
        records.add(batch.buffer(), null);
        assertThat(Seen.of(records.peek())).isEqualTo(new Seen(0, 1, "null", "null", "absent"));
        assertThat(requireNonNull(records.peek()).header(Topic.TOO_LARGE_HEADER.getBytes(UTF_8)))
                .isNotNull();
        records.advance();
        assertThat(Seen.of(records.peek())).isEqualTo(new Seen(1, 2, "68", "68", "absent"));
    }

    @Example
    void aSnappyChunkOfImpossibleSizeIsReportedAsDamage() {
        nonsenseWithAValidChecksumStaysInBoundsOrIsReportedAsDamage(42187);
    }

    private static FetchedRecords at(long offset) {
        return new FetchedRecords(offset, new OpenStreams(), null);
    }

    private static byte[] bytes(Random random) {
        if (random.nextInt(8) == 0) {
            return null;
        }
        byte[] bytes = new byte[random.nextInt(random.nextInt(200) == 0 ? 150_000 : 140)];
        random.nextBytes(bytes);
        return bytes;
    }

    private static String hex(Slice slice) {
        return hex(slice.isNull() ? null : slice.toArray());
    }

    private static String hex(byte[] bytes) {
        return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
    }
}
