package dev.tidewater.core.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Log.Isolation;
import dev.tidewater.internal.graph.Graph;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// What the protocol relies on in a [Log]. Real Kafka and the simulated log both pass it, so that what the simulator
/// shows holds on Kafka.
public abstract class LogContract {
    /// Opens a log, which the subclass closes after the test.
    protected abstract Log newLog();

    /// An empty partition that takes records as large as a sink's.
    protected abstract Partition newPartition();

    /// Drives every open log until `done` holds, and fails if it does not in a generous time.
    protected abstract void await(BooleanSupplier done);

    /// Drives every open log for long enough that anything about to happen would.
    protected abstract void settle();

    /// Removes the records before an offset.
    protected abstract void trim(Partition partition, long offset);

    /// Opens a transaction of another producer, and has it write one record with each of these values.
    protected abstract Transaction beginTransaction(Partition partition, String... values);

    /// Either call leads to one marker in the partition.
    public interface Transaction {
        void commit();

        void abort();
    }

    @Test
    void eachLogHasItsOwnProducerIdAndOneAppenderPerPartition() {
        Log log = newLog();
        Partition partition = newPartition();
        assertThat(log.producerId()).isNotEqualTo(newLog().producerId());
        assertThat(log.appender(partition)).isSameAs(log.appender(partition));
    }

    @Test
    void appendsAreCountedAndReadBackInOrder() {
        Log log = newLog();
        Partition partition = newPartition();
        List<String> values =
                IntStream.range(0, 3000).mapToObj(i -> i + "x".repeat(i % 1500)).toList();
        Appender appender = log.appender(partition);
        values.forEach(value -> appender.append(text("key"), text(value)));
        assertThat(appender.appended()).isEqualTo(3000);
        assertThat(appender.acknowledged()).isZero();
        assertThat(appender.backlogBytes()).isPositive();

        await(() -> appender.acknowledged() == 3000);
        assertThat(appender.backlogBytes()).isZero();
        assertThat(log.failure()).isNull();
        assertThat(log.stalledMs()).isZero();
        assertThat(join(log.endOffset(partition))).isEqualTo(3000);
        assertThat(readToEnd(log.read(partition, 0, Isolation.COMMITTED))).isEqualTo(values);
    }

    @Test
    void nullsEmptyValuesAndHeadersSurvive() {
        Log log = newLog();
        Partition partition = newPartition();
        Header[] headers = {new Header("a", text("1")), new Header("b", new Slice()), new Header("a", text("2"))};
        log.appender(partition).append(new Slice(), text(""), headers);
        log.appender(partition).append(text(""), new Slice());
        LogReader reader = log.read(partition, 0, Isolation.REPLICATED);

        LogRecord first = next(reader);
        assertThat(first.offset()).isZero();
        assertThat(first.key().isNull()).isTrue();
        assertThat(first.value().length()).isZero();
        assertThat(string(first.header(bytes("a")))).isEqualTo("2");
        assertThat(first.header(bytes("b")).isNull()).isTrue();
        assertThat(first.header(bytes("c"))).isNull();
        reader.advance();

        LogRecord second = next(reader);
        assertThat(second.offset()).isEqualTo(1);
        assertThat(second.key().length()).isZero();
        assertThat(second.value().isNull()).isTrue();
        assertThat(second.header(bytes("a"))).isNull();
    }

    @Test
    void appendCopiesItsArguments() {
        Log log = newLog();
        Partition partition = newPartition();
        byte[] value = bytes("a");
        log.appender(partition).append(text("key"), Slice.of(value));
        value[0] = 'b';
        assertThat(string(next(log.read(partition, 0, Isolation.COMMITTED)).value()))
                .isEqualTo("a");
    }

    @Test
    void theLargestRecordFits() {
        Log log = newLog();
        Partition partition = newPartition();
        byte[] large = new byte[Graph.MAX_RECORD_BYTES];
        new Random(1).nextBytes(large);
        write(log, partition, "before");
        log.appender(partition).append(new Slice(), Slice.of(large), new Header("h", Slice.of(new byte[1000])));
        write(log, partition, "after");
        LogReader reader = log.read(partition, 1, Isolation.COMMITTED);
        assertThat(next(reader).value().toArray()).isEqualTo(large);
        reader.advance();
        assertThat(readToEnd(reader)).containsExactly("after");
    }

    @Test
    void readersAreIndependentAndMayStartAnywhere() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "a", "b", "c", "d");
        LogReader whole = log.read(partition, 0, Isolation.COMMITTED);
        LogReader middle = log.read(partition, 2, Isolation.COMMITTED);
        LogReader tail = log.read(partition, 4, Isolation.COMMITTED);
        assertThat(tail.atEnd()).as("before any answer").isFalse();
        assertThat(middle.position()).isEqualTo(2);

        assertThat(readToEnd(middle)).containsExactly("c", "d");
        assertThat(readToEnd(tail)).isEmpty();
        assertThat(readToEnd(whole)).containsExactly("a", "b", "c", "d");
        whole.close();
        write(log, partition, "e");
        assertThat(string(next(tail).value())).isEqualTo("e");
        assertThat(string(next(middle).value())).isEqualTo("e");
    }

    @Test
    void peekAndPreviewPassNothing() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "a", "b", "c", "d");
        LogReader reader = log.read(partition, 1, Isolation.COMMITTED);
        assertThat(next(reader).offset()).isEqualTo(1);
        settle();

        List<String> seen = new ArrayList<>();
        reader.preview(2, record -> seen.add(string(record.value())));
        assertThat(seen).containsExactly("b", "c");
        assertThat(reader.position()).isEqualTo(1);
        assertThat(reader.peek().offset()).isEqualTo(1);
        reader.advance();
        assertThat(reader.position()).isEqualTo(2);
    }

    @Test
    void committedReadersStopAtAnOpenTransactionAndOthersDoNot() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "before");
        Transaction open = beginTransaction(partition, "inside");
        write(log, partition, "after");
        assertThat(join(log.endOffset(partition))).isEqualTo(3);
        assertThat(readToEnd(log.read(partition, 0, Isolation.REPLICATED)))
                .startsWith("before")
                .endsWith("after");

        LogReader reader = log.read(partition, 0, Isolation.COMMITTED);
        assertThat(readToEnd(reader)).containsExactly("before");
        settle();
        assertThat(reader.peek()).isNull();
        assertThat(reader.position()).isEqualTo(1);

        open.commit();
        assertThat(readTo(reader, 4)).containsExactly("inside", "after");
    }

    @Test
    void abortedRecordsAndMarkersArePassedUnseen() {
        Log log = newLog();
        Partition partition = newPartition();
        Transaction aborted = beginTransaction(partition, "x", "y");
        write(log, partition, "kept");
        aborted.abort();
        assertThat(readTo(log.read(partition, 0, Isolation.COMMITTED), 4)).containsExactly("kept");
        assertThat(readTo(log.read(partition, 1, Isolation.COMMITTED), 4)).containsExactly("kept");
        assertThat(readTo(log.read(partition, 0, Isolation.REPLICATED), 4)).containsExactly("kept");
    }

    @Test
    void aFenceStopsOneWriterOnOnePartition() {
        Log zombie = newLog();
        Log fencer = newLog();
        Partition fenced = newPartition();
        Partition other = newPartition();
        write(zombie, fenced, "early");
        long marker = join(fencer.fence(fenced, zombie.producerId()));
        assertThat(marker).isEqualTo(1);

        zombie.appender(fenced).append(text("key"), text("late"));
        await(() -> zombie.failure() != null);
        assertThat(zombie.appender(fenced).acknowledged()).isEqualTo(1);
        write(zombie, other, "elsewhere");
        write(fencer, fenced, "successor");
        assertThat(readToEnd(zombie.read(fenced, 0, Isolation.COMMITTED))).containsExactly("early", "successor");
    }

    @Test
    void aFenceStopsAWriterThatHasWrittenNothingAndMayBeRepeated() {
        Log zombie = newLog();
        Partition partition = newPartition();
        Log fencer = newLog();
        long first = join(fencer.fence(partition, zombie.producerId()));
        long second = join(newLog().fence(partition, zombie.producerId()));
        assertThat(second).isGreaterThanOrEqualTo(first);

        zombie.appender(partition).append(text("key"), text("late"));
        await(() -> zombie.failure() != null);
        assertThat(readTo(fencer.read(partition, 0, Isolation.REPLICATED), second + 1))
                .isEmpty();
    }

    @Test
    void aWriterThatRacesItsFenceLeavesAPrefixBeforeTheMarker() {
        Log zombie = newLog();
        Log fencer = newLog();
        Partition partition = newPartition();
        write(zombie, partition, "0");
        Appender appender = zombie.appender(partition);
        CompletableFuture<Long> fence = fencer.fence(partition, zombie.producerId());
        await(() -> {
            appender.append(text("key"), text(Long.toString(appender.appended())));
            return fence.isDone() && zombie.failure() != null;
        });
        LogReader reader = fencer.read(partition, 0, Isolation.REPLICATED);
        assertThat(readToEnd(reader))
                .isEqualTo(IntStream.range(0, (int) appender.acknowledged())
                        .mapToObj(Integer::toString)
                        .toList());
        assertThat(fence.join()).isGreaterThanOrEqualTo(appender.acknowledged());
    }

    @Test
    void nothingIsAppendedToASinkUntilOwnershipIsConfirmed() {
        Log log = newLog();
        Partition partition = newPartition();
        CompletableFuture<Void> confirmation = new CompletableFuture<>();
        AtomicInteger asked = new AtomicInteger();
        Appender appender = log.appender(partition);
        appender.guard(() -> {
            asked.incrementAndGet();
            return confirmation;
        });
        appender.append(text("key"), text("value"));
        await(() -> asked.get() > 0);
        settle();
        assertThat(join(log.endOffset(partition))).isZero();
        assertThat(log.stalledMs()).isPositive();

        confirmation.complete(null);
        await(() -> appender.acknowledged() == 1);
    }

    @Test
    void aGatedAppenderSendsOnlyWhileItsGateIsOpen() {
        Log log = newLog();
        Partition partition = newPartition();
        AtomicBoolean isOpen = new AtomicBoolean(true);
        Appender appender = log.appender(partition);
        appender.gate(connectionAgeNs -> connectionAgeNs >= 0 && isOpen.get());
        write(log, partition, "a");

        isOpen.set(false);
        appender.append(text("key"), text("b"));
        settle();
        assertThat(join(log.endOffset(partition))).isOne();

        isOpen.set(true);
        await(() -> appender.acknowledged() == 2);
    }

    @Test
    void aTrimmedOffsetIsAGap() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "a", "b", "c");
        trim(partition, 2);
        assertThat(readToEnd(log.read(partition, 2, Isolation.COMMITTED))).containsExactly("c");
        LogReader reader = log.read(partition, 1, Isolation.COMMITTED);
        assertThatThrownBy(() -> next(reader))
                .isInstanceOfSatisfying(
                        TrimmedException.class, gap -> assertThat(gap.start()).isEqualTo(2))
                .hasMessageContaining(partition.toString());
    }

    @Test
    void anOffsetBeyondTheEndIsAGap() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "a");
        LogReader reader = log.read(partition, 5, Isolation.COMMITTED);
        assertThatThrownBy(() -> next(reader))
                .isExactlyInstanceOf(RewoundException.class)
                .hasMessageContaining(partition.toString());
    }

    @Test
    void aLandmarkHoldsUntilItIsContradictedAndTrimmingDoesNotLoseIt() {
        Log log = newLog();
        Partition partition = newPartition();
        write(log, partition, "a");
        LogReader first = log.read(partition, 0, Isolation.COMMITTED);
        readToEnd(first);
        Landmark seen = requireNonNull(first.landmark());
        Landmark other = new Landmark(0, seen.leaderEpoch(), seen.timestampMs(), seen.checksum() + 1, true);
        write(log, partition, "b");

        assertThat(isLost(log, new Sighting(partition, seen))).isFalse();
        assertThat(isLost(log, new Sighting(partition, other))).isTrue();
        assertThat(log.landmarks().losses()).isEmpty();
        assertThatThrownBy(() -> next(log.read(partition, 1, Isolation.COMMITTED, other)))
                .isInstanceOf(RewoundException.class);
        assertThat(log.landmarks().losses()).containsExactly(new Sighting(partition, other));

        trim(partition, 1);
        assertThat(isLost(log, new Sighting(partition, seen))).isFalse();
        assertThat(readToEnd(log.read(partition, 1, Isolation.COMMITTED, seen))).containsExactly("b");
    }

    private boolean isLost(Log log, Sighting sighting) {
        CompletableFuture<Boolean> isLost = log.landmarks().isLost(sighting);
        await(isLost::isDone);
        return isLost.join();
    }

    private void write(Log log, Partition partition, String... values) {
        Appender appender = log.appender(partition);
        for (String value : values) {
            appender.append(text("key"), text(value));
        }
        await(() -> appender.acknowledged() == appender.appended());
    }

    private LogRecord next(LogReader reader) {
        await(() -> reader.peek() != null);
        return reader.peek();
    }

    private List<String> readToEnd(LogReader reader) {
        return readUntil(reader, reader::atEnd);
    }

    private List<String> readTo(LogReader reader, long offset) {
        return readUntil(reader, () -> reader.position() >= offset);
    }

    private List<String> readUntil(LogReader reader, BooleanSupplier done) {
        List<String> values = new ArrayList<>();
        await(() -> {
            for (LogRecord record; (record = reader.peek()) != null; reader.advance()) {
                values.add(string(record.value()));
            }
            return done.getAsBoolean();
        });
        return values;
    }

    private long join(CompletableFuture<Long> future) {
        await(future::isDone);
        return future.join();
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    private static Slice text(String text) {
        return Slice.of(bytes(text));
    }

    private static String string(Slice slice) {
        return new String(slice.toArray(), UTF_8);
    }
}
