package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.bridge.TableStamps;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.BridgeShare;
import dev.tidewater.core.model.Channel;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.FerryFence;
import dev.tidewater.core.wire.Origin;
import dev.tidewater.core.wire.SourceTime;
import dev.tidewater.internal.graph.ChangePlace;
import dev.tidewater.internal.graph.Envelope;
import dev.tidewater.tools.verify.Finding.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// Checks that every record which belongs in one lane, but was written elsewhere, has a copy there: unchanged, dated,
/// and the first copies from each origin in order. The first pass took the copies as the events, and would not miss
/// one.
///
/// A bridged topic may have lost records since they were copied, to compaction or retention. Their copies stand alone.
final class ForwardCheck {
    /// In place of the digest of an [Unread] record, which any copy without a key stands for.
    static final long UNREAD = Long.MIN_VALUE;

    /// The records that one other partition owes this one.
    private final class Debt {
        final Strays strays;
        final boolean isBridged;
        final Partition from;
        final TableStamps stamps;
        final HeldOffsets held;
        final AppendOrderCheck order;
        long lastCopied;
        /// What was found in place of the next copy.
        @Nullable
        Finding fault;

        /// The first copy that lacks its original's time.
        @Nullable
        Finding misdated;

        Debt(Stage stage, int partition, Strays strays) {
            this.strays = strays;
            isBridged = stage.kind() == Stage.Kind.BRIDGE;
            from = stage.partition(partition);
            // The former layout of a resized job had forwarded what comes before the start.
            lastCopied = isBridged || scope.layout().resizingOf(stage) == null
                    ? -1
                    : scope.start(new LaneId(stage.index(), partition)) - 1;
            stamps = new TableStamps(scope.layout().spec(), from);
            held = new HeldOffsets(scope, from);
            order = new AppendOrderCheck(scope, from);
        }

        boolean isWaiting() {
            return fault == null && strays.peek() != null;
        }

        void onCopy(Origin signed, ConsumerRecord<byte[], byte[]> copy) {
            var dated = new AppendOrderCheck.Copy(signed.offset(), signed.timeMs(), announcedMs, copy.timestamp());
            compare(signed, copy, dated);
            order.onCopy(dated);
        }

        private void compare(Origin signed, ConsumerRecord<byte[], byte[]> copy, AppendOrderCheck.Copy dated) {
            long origin = signed.offset();
            Notes.Stray due = strays.peek();
            boolean isPastEnd = due == null && origin >= strays.end();
            // A bridged topic's ends are fixed last.
            if (isPastEnd && isBridged && copy.offset() < scope.end(partition) && fault == null) {
                fault = finding(Kind.SURPLUS, origin, copy, "does not exist, but its copy counts");
            }
            if (origin <= lastCopied || isPastEnd) {
                return;
            }
            if (fault != null) {
                if (fault.kind() == Kind.LOST && due != null && due.offset() == origin) {
                    fault = finding(Kind.REORDERED, origin, copy, "has its first copy after that of a later record");
                }
            } else if (isBridged && (due == null || origin < due.offset()) && !held.contains(origin)) {
                lastCopied = origin;
                copied++;
            } else if (due == null || origin < due.offset()) {
                fault = finding(Kind.SURPLUS, origin, copy, "was copied here, but should not have been");
            } else if (origin > due.offset()) {
                fault = finding(Kind.LOST, due.offset(), copy, "has no copy, although a later record has");
            } else if (due.digest() == UNREAD ? copy.key() != null : !isTrueCopy(copy, from, due)) {
                fault = finding(Kind.ALTERED, origin, copy, "differs from its copy");
            } else {
                long givenMs = signed.timeMs() == 0 ? copy.timestamp() : signed.timeMs();
                boolean isMisdated = isBridged
                        ? signed.hasOwnTime()
                                && copy.key() != null
                                && !times.isDatedRightly(dated, due, lastMs, order, stamps)
                        : due.timeMs() != 0 && givenMs != due.timeMs();
                if (isMisdated && misdated == null) {
                    misdated = mistimed(from, origin, due.timeMs(), givenMs, copy);
                }
                lastCopied = origin;
                strays.advance();
                copied++;
            }
        }

        private Finding finding(Kind kind, long origin, ConsumerRecord<byte[], byte[]> at, String what) {
            return new Finding(
                    kind,
                    at.timestamp(),
                    partition + ", offset " + at.offset(),
                    "offset " + origin + " of " + from + " " + what);
        }

        void close() {
            strays.close();
            held.close();
            order.close();
        }

        void judge() {
            if (misdated != null) {
                scope.verdict().add(misdated);
            }
            Notes.Stray due = strays.peek();
            if (fault != null) {
                scope.verdict().add(fault);
            } else if (due != null) {
                scope.verdict()
                        .add(new Finding(
                                Kind.LOST,
                                lastMs,
                                partition.toString(),
                                "offset " + due.offset() + " of " + from + " belongs here, but no copy came"));
            }
        }
    }

    private final Scope scope;
    private final LaneId lane;
    private final Partition partition;
    private final long end;
    private final boolean holdsCopies;
    private final BridgedTimes times;
    private long copied;
    /// The latest time that a bridge has told the lane.
    private long announcedMs;
    /// The lane's largest timestamp so far, which a broker whose clock falls behind does not lower.
    private long lastMs;

    /// The first pass read the lane up to `end`, and says whether it met any copy.
    ForwardCheck(Scope scope, LaneId lane, long end, boolean holdsCopies, BridgedTimes times) {
        this.times = times;
        this.scope = scope;
        this.lane = lane;
        this.partition = scope.layout().stage(lane.stage()).partition(lane.index());
        this.end = end;
        this.holdsCopies = holdsCopies;
    }

    static Finding mistimed(Partition from, long offset, long ownMs, long countedMs, ConsumerRecord<?, ?> copy) {
        return new Finding(
                Kind.MISTIMED,
                ownMs,
                new Partition(copy.topic(), copy.partition()) + ", offset " + copy.offset(),
                "offset %d of %s has the time %d, but has counted at %d".formatted(offset, from, ownMs, countedMs));
    }

    /// A keyed table's change has its place instead of its headers.
    private boolean isTrueCopy(ConsumerRecord<byte[], byte[]> copy, Partition from, Notes.Stray original) {
        Envelope envelope = new StockRecord(copy).copiedEnvelope();
        ChangePlace place = times.isTable() ? ChangePlace.in(envelope) : null;
        boolean hasTrueEnvelope = place == null
                ? envelope.equals(Envelope.NONE) || envelope.hashCode() == original.envelopeHash()
                : place.partition() == from.index()
                        && place.offset() == original.offset()
                        && envelope.timestampMs() == original.timeMs();
        return hasTrueEnvelope && digest(copy) == original.digest();
    }

    static long digest(ConsumerRecord<byte[], byte[]> record) {
        return digest(Slice.of(record.key()), Slice.of(record.value()));
    }

    static long digest(Slice key, Slice value) {
        CRC32C sum = new CRC32C();
        sum.update(key.array(), key.offset(), Math.max(key.length(), 0));
        sum.update(value.array(), value.offset(), Math.max(value.length(), 0));
        return (long) value.length() << 32 | sum.getValue();
    }

    void run() {
        Map<LaneId, Debt> debts = new HashMap<>();
        try {
            for (LaneId origin : scope.notes().inputLanes()) {
                if (scope.layout().stage(origin.stage()).channels().contains(new Channel.Forward(lane.stage()))) {
                    addDebts(origin, debts);
                }
            }
            if (holdsCopies || debts.values().stream().anyMatch(Debt::isWaiting)) {
                read(debts);
            }
            debts.values().forEach(Debt::judge);
            scope.verdict().forwards(copied);
        } finally {
            debts.values().forEach(Debt::close);
        }
    }

    /// Debts go by the name that a copy gives its origin: a stage and a partition.
    private void addDebts(LaneId origin, Map<LaneId, Debt> debts) {
        Stage stage = scope.layout().stage(origin.stage());
        BridgeShare share = stage.kind() == Stage.Kind.BRIDGE ? BridgeShare.of(scope.layout(), origin) : null;
        if (share == null) {
            Strays noted = new Strays.Spooled(scope.notes().strays(scope.spool(), origin, lane.index()));
            passOverUpTo(noted, scope.lastCopied(lane, stage.partition(origin.index())));
            debts.put(origin, new Debt(stage, origin.index(), noted));
        } else if (share.feeds(lane.index())) {
            scope.ends()
                    .join()
                    .partitions(stage.topic())
                    .forEach(from -> debts.put(
                            new LaneId(stage.index(), from.index()),
                            new Debt(stage, from.index(), new MergedStrays(scope, from, lane))));
        }
    }

    /// A resize's savepoint may hold the copies of records that lie behind their own lane's cut.
    private static void passOverUpTo(Strays strays, long lastSaved) {
        for (Notes.Stray due = strays.peek(); due != null && due.offset() <= lastSaved; due = strays.peek()) {
            strays.advance();
        }
    }

    private void read(Map<LaneId, Debt> debts) {
        Marks marks = new Marks(scope.layout(), lane);
        Rollbacks rollbacks = scope.rollbacksOf(lane);
        FerryFence fence = new FerryFence();
        Patience reading = new Patience(scope.patience());
        Patience waiting = new Patience(scope.patience());
        try (Logs.Cursor cursor = scope.logs().open(partition, scope.start(lane))) {
            while (cursor.position() < end
                    || (debts.values().stream().anyMatch(Debt::isWaiting) && !waiting.isOver(copied))) {
                List<ConsumerRecord<byte[], byte[]>> records = cursor.poll(Patience.POLL);
                for (ConsumerRecord<byte[], byte[]> record : records) {
                    if (lastMs == 0) {
                        debts.values().forEach(debt -> debt.order.onStart(record.timestamp()));
                    }
                    lastMs = Math.max(lastMs, record.timestamp());
                    Origin origin = marks.origin(record);
                    Control control = marks.control(record);
                    if (rollbacks.passOver(record, control, origin) || !fence.admits(control, origin)) {
                        continue;
                    }
                    // A partition may have been added since the ends were fixed.
                    if (origin != null && (record.offset() < end || debts.containsKey(origin.lane()))) {
                        requireNonNull(debts.get(origin.lane()), "a signed copy from an unknown lane")
                                .onCopy(origin, record);
                    }
                    announcedMs = Math.max(announcedMs, SourceTime.signedMs(control, origin));
                }
                if (cursor.position() < end) {
                    reading.demand(cursor.position(), partition);
                }
            }
        }
    }
}
