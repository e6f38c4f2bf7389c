package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.MS;
import static dev.tidewater.sim.world.Scheduler.US;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Header;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Lease;
import dev.tidewater.core.log.Slice;
import dev.tidewater.sim.log.Stored.Payload;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Sends one batch at a time over a connection of its own, and repeats it until it has an answer. The broker is
/// taken to have forgotten the first try, unless this appender is one that looks for it.
final class SimAppender implements Appender {
    private static final long CONFIRM_AGAIN_NS = 10 * MS;
    private static final long CLOSED = Long.MIN_VALUE / 2;

    private final SimLog log;
    private final SimPartition partition;
    private final Queue<Payload> unacknowledged = new ArrayDeque<>();

    /// The timestamps of those that are dated.
    private final Queue<Long> datesMs = new ArrayDeque<>();

    private long acknowledged;
    private @Nullable Landmark last;
    private long backlogBytes;
    private long waitingSinceNs = SimLog.NOT_WAITING;

    private @Nullable Lease lease;
    private @Nullable LongPredicate gate;
    private boolean mayRepeat = true;
    /// When the connection was made, by its machine's clock.
    private long connectedNs;
    /// When it was last used, by the broker's.
    private long usedNs = CLOSED;

    SimAppender(SimLog log, SimPartition partition) {
        this.log = log;
        this.partition = partition;
    }

    @Override
    public void append(Slice key, Slice value, Header... headers) {
        Map<String, byte @Nullable []> copies = new LinkedHashMap<>(4);
        for (Header header : headers) {
            copies.put(new String(header.name(), UTF_8), copy(header.value()));
        }
        Payload payload = new Payload(copy(key), copy(value), copies);
        unacknowledged.add(payload);
        backlogBytes += payload.bytes();
        if (unacknowledged.size() == 1) {
            waitingSinceNs = log.nowNs();
            // The linger lets a pause or a crash fall between the decision to send and the sending.
            log.actor.postAfter(log.dice.between(0, 300) * US, this::sendNext);
        }
    }

    @Override
    public void appendDated(long timestampMs, Slice key, Slice value, Header... headers) {
        datesMs.add(timestampMs);
        append(key, value, headers);
    }

    private static byte @Nullable [] copy(Slice bytes) {
        return bytes.isNull() ? null : bytes.toArray();
    }

    @Override
    public void neverRepeat() {
        mayRepeat = false;
    }

    @Override
    public void guard(Supplier<CompletableFuture<Void>> confirm) {
        neverRepeat();
        lease = new Lease(log.actor.machine(), confirm);
    }

    @Override
    public void gate(LongPredicate allows) {
        gate = allows;
    }

    private boolean isGateOpen() {
        return gate == null || gate.test(log.actor.machine().nowNs() - connectedNs);
    }

    @Override
    public void connect() {
        if (gate != null) {
            connectIfClosed();
            var _ = isGateOpen();
        }
        if (lease != null) {
            connectIfClosed();
            lease.prepare(connectedNs);
        }
    }

    private void connectIfClosed() {
        if (log.nowNs() - usedNs >= log.brokers.idleConnectionNs()) {
            connectedNs = log.actor.machine().nowNs();
            usedNs = log.nowNs();
        }
    }

    private void sendNext() {
        send(unacknowledged.stream().limit(log.brokers.batchRecords()).toList());
    }

    private void send(List<Payload> batch) {
        connectIfClosed();
        if ((lease != null && !lease.allows(connectedNs)) || !isGateOpen()) {
            log.actor.postAfter(CONFIRM_AGAIN_NS, () -> send(batch));
            return;
        }
        if (lease != null) {
            lease.onSent();
        }
        usedNs = log.nowNs();
        long sequence = acknowledged;
        Runnable retry = () -> {
            usedNs = CLOSED;
            send(batch);
        };
        List<Long> dated = datesMs.stream().limit(batch.size()).toList();
        Landmark previous = last;
        long bytes = batch.stream().mapToLong(Payload::bytes).sum();
        log.send(
                partition,
                retry,
                () -> log.brokers.queue(partition, bytes, () -> {
                    if (mayRepeat) {
                        partition.forgetBatches(log.producerId());
                    }
                    long before = partition.end();
                    // Kafka refuses a batch that would leave a gap in its producer's sequence.
                    boolean leavesGap = !dated.isEmpty() && previous != null && partition.hasLost(previous);
                    boolean accepted = !leavesGap && partition.append(log.producerId(), sequence, batch, dated);
                    Landmark landed =
                            partition.end() > before || !dated.isEmpty() ? partition.lastOf(log.producerId()) : last;
                    log.reply(partition, retry, accepted ? () -> onAcknowledged(batch, landed) : this::onFenced);
                }));
    }

    private void onAcknowledged(List<Payload> batch, @Nullable Landmark landed) {
        last = landed;
        if (lease != null) {
            lease.onAccepted();
        }
        partition.stampAheadMs().ifPresent(log::onStamped);
        acknowledged += batch.size();
        batch.forEach(_ -> backlogBytes -= unacknowledged.remove().bytes());
        batch.forEach(_ -> datesMs.poll());
        waitingSinceNs = unacknowledged.isEmpty() ? SimLog.NOT_WAITING : log.nowNs();
        if (!unacknowledged.isEmpty()) {
            sendNext();
        }
    }

    /// The refused batch stays at the head of the queue, so nothing more is sent.
    private void onFenced() {
        waitingSinceNs = SimLog.NOT_WAITING;
        log.fail("fenced on " + partition);
    }

    long waitingSinceNs() {
        return waitingSinceNs;
    }

    @Override
    public long appended() {
        return acknowledged + unacknowledged.size();
    }

    @Override
    public Optional<Landmark> lastAcknowledged() {
        return Optional.ofNullable(last);
    }

    @Override
    public long acknowledged() {
        return acknowledged;
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }
}
