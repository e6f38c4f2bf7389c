package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Headers;
import dev.tidewater.core.adoption.CopyHeader;
import dev.tidewater.core.adoption.CopyState;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.TrimmedException;
import dev.tidewater.core.model.AdoptedSink;
import dev.tidewater.core.wire.OutputPosition;
import dev.tidewater.internal.graph.Adoption;
import dev.tidewater.node.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.utils.Utils;

/// Checks that an adopted topic has each staged record once, unchanged, in order, and where Kafka's partitioner puts
/// its key. The staged sink is compared with the reference like any other. It keeps two bits for each record.
final class AdoptedCheck {
    private static final Duration POLL = Duration.ofMillis(200);

    /// One staged partition. Offsets count from its first record.
    private static final class Share {
        final Partition staged;
        final CopyHeader header;
        final BitSet due = new BitSet();
        final BitSet found = new BitSet();
        final Map<Integer, Long> lastIn = new HashMap<>();
        long first = -1;

        /// The staged records' hashes less those of their copies.
        long contents;

        long timestamps;

        Share(Partition staged, String topicId) {
            this.staged = staged;
            this.header = new CopyHeader(topicId, staged.index());
        }
    }

    private final Logs logs;
    private final Duration patience;
    private final Verdict.Builder verdict;
    private final AdoptedSink sink;
    private final List<Share> shares = new ArrayList<>();
    private final Map<Partition, Long> positions = new HashMap<>();

    /// The numbers of partitions among which keys have been placed.
    private final Set<Integer> counts = new HashSet<>();

    private final Set<Finding.Kind> reported = new HashSet<>();
    private boolean keepsTimestamps = true;
    private boolean isTrimmed;

    /// @param patience how long to wait for a further copy while some are due
    AdoptedCheck(Logs logs, AdoptedSink sink, Duration patience, Verdict.Builder verdict) {
        this.logs = logs;
        this.patience = patience;
        this.verdict = verdict;
        this.sink = sink;
    }

    static void run(Scope scope) {
        for (AdoptedSink sink : scope.layout().adoptedSinks()) {
            if (scope.accepted().isEmpty()) {
                new AdoptedCheck(scope.logs(), sink, scope.patience(), scope.verdict()).run();
            } else {
                scope.verdict().unjudged("the copies in %s, which may repeat after a loss".formatted(sink.topic()));
            }
        }
    }

    void run() {
        String topicId = logs.topicId(sink.staged());
        IntStream.range(0, sink.partitions()).forEach(index -> shares.add(new Share(sink.staged(index), topicId)));
        shares.forEach(share -> readOn(share.staged, record -> onStaged(share, record)));
        readCopies();
        long foundNs = System.nanoTime();
        while (missing() > 0 && System.nanoTime() - foundNs < patience.toNanos()) {
            Waits.sleep(POLL);
            long before = missing();
            readCopies();
            foundNs = missing() < before ? System.nanoTime() : foundNs;
        }
        conclude();
    }

    /// A number of partitions is recorded before it is used, so the copy logs are read after the ends are fixed.
    private void readCopies() {
        List<Partition> targets = sink.targets(logs.partitions(sink.topic(), 1));
        Map<Partition, Long> ends = logs.ends(targets);
        for (int index = 0; index < sink.partitions(); index++) {
            readOn(sink.copyLog(index), record -> {
                CopyState state = CopyState.of(new StockRecord(record));
                if (state != null && !state.position().ends().isEmpty()) {
                    counts.add(state.position().ends().size());
                }
            });
        }
        targets.forEach(target -> readOn(target, requireNonNull(ends.get(target)), this::onCopy));
    }

    private void readOn(Partition partition, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        readOn(partition, requireNonNull(logs.ends(List.of(partition)).get(partition)), visitor);
    }

    /// Reads from where it last stopped. Another writer's open transaction must not hide later copies.
    private void readOn(Partition partition, long end, Consumer<ConsumerRecord<byte[], byte[]>> visitor) {
        long position = positions.getOrDefault(partition, 0L);
        while (position < end) {
            try (Logs.Cursor cursor = logs.openWithAborted(partition, position)) {
                while (position < end) {
                    cursor.poll(POLL).stream()
                            .filter(record -> record.offset() < end)
                            .forEach(visitor);
                    position = Math.min(end, cursor.position());
                }
            } catch (TrimmedException e) {
                isTrimmed |= partition.topic().equals(sink.topic());
                position = e.start();
            }
        }
        positions.put(partition, position);
    }

    private void onStaged(Share share, ConsumerRecord<byte[], byte[]> record) {
        StockRecord staged = new StockRecord(record);
        OutputPosition position = OutputPosition.of(staged);
        if (position != null) {
            share.first = share.first < 0 ? record.offset() : share.first;
            share.due.set(Math.toIntExact(record.offset() - share.first));
            share.contents += hashOf(record, record.offset());
            share.timestamps += (record.offset() + 1) * Adoption.timestampIn(staged.headers(), position.timeMs());
        }
    }

    private void onCopy(ConsumerRecord<byte[], byte[]> record) {
        StockRecord copy = new StockRecord(record);
        for (Share share : shares) {
            long offset = share.header.offsetIn(copy);
            long place = offset - share.first;
            if (offset != CopyHeader.FOREIGN && place >= 0 && place < share.due.length()) {
                onCopy(share, offset, record);
                return;
            }
        }
    }

    private void onCopy(Share share, long offset, ConsumerRecord<byte[], byte[]> record) {
        int place = (int) (offset - share.first);
        if (share.found.get(place)) {
            report(
                    Finding.Kind.DOUBLED,
                    "%s is a second copy of offset %d in %s".formatted(placeOf(record), offset, share.staged));
            return;
        }
        if (share.lastIn.merge(record.partition(), offset, Math::max) > offset) {
            report(Finding.Kind.REORDERED, placeOf(record) + " is behind a later record's copy");
        }
        int hash = Utils.toPositive(Utils.murmur2(record.key()));
        if (counts.stream().noneMatch(count -> hash % count == record.partition())) {
            report(Finding.Kind.ALTERED, placeOf(record) + " is not where Kafka's partitioner puts its key");
        }
        share.found.set(place);
        share.contents -= hashOf(record, offset);
        share.timestamps -= (offset + 1) * record.timestamp();
        keepsTimestamps &= record.timestampType() != TimestampType.LOG_APPEND_TIME;
    }

    private static String placeOf(ConsumerRecord<byte[], byte[]> record) {
        return "offset %d of partition %d".formatted(record.offset(), record.partition());
    }

    private static long hashOf(ConsumerRecord<byte[], byte[]> record, long stagedOffset) {
        Headers headers = new StockRecord(record).headers().filter(Adoption::isPassedOn);
        long hash = 31L * (31L * Arrays.hashCode(record.key()) + Arrays.hashCode(record.value())) + headers.hashCode();
        return hash * (2 * stagedOffset + 1);
    }

    private long missing() {
        return shares.stream()
                .mapToLong(share -> share.due.cardinality() - share.found.cardinality())
                .sum();
    }

    private void conclude() {
        long missing = missing();
        if (missing > 0 && (isTrimmed || logs.isCompacted(sink.topic()))) {
            verdict.unjudged("what %s holds, since Kafka may have removed the %d copies that it lacks"
                    .formatted(sink.topic(), missing));
        } else if (missing > 0) {
            report(Finding.Kind.LOST, "%d staged records have no copy".formatted(missing));
        } else if (shares.stream()
                .anyMatch(share -> share.contents != 0 || (keepsTimestamps && share.timestamps != 0))) {
            report(Finding.Kind.ALTERED, "the copies differ from the staged records");
        } else {
            verdict.outputs(
                    sink.topic(),
                    shares.stream()
                            .mapToLong(share -> share.found.cardinality())
                            .sum());
        }
    }

    private void report(Finding.Kind kind, String detail) {
        if (reported.add(kind)) {
            verdict.add(new Finding(kind, 0, sink.topic(), detail));
        }
    }
}
