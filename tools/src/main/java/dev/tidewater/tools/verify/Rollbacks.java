package dev.tidewater.tools.verify;

import dev.tidewater.core.ledger.Rewinds;
import dev.tidewater.core.ledger.Rollback;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.logbook.Outcome;
import dev.tidewater.core.wire.Control;
import dev.tidewater.core.wire.Origin;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// What going back to restore points has done to one lane.
///
/// @param rewinds as the lane's ledger has them
/// @param accepted what the operator has been told
record Rollbacks(Rewinds rewinds, List<Logbook.Accepted> accepted) {
    static final Rollbacks NONE = new Rollbacks(Rewinds.NONE, List.of());

    boolean isEmpty() {
        return rewinds.rollbacks().isEmpty();
    }

    /// Whether the lane's record was derived after a restore point, and has been made again since.
    boolean passOver(ConsumerRecord<byte[], byte[]> record, @Nullable Control control, @Nullable Origin origin) {
        if (isEmpty() || control instanceof Control.Upgrade || (control == null && origin == null)) {
            return false;
        }
        return rewinds.passesOver(record.partition(), record.offset())
                || ((control == null || control.isFrontier()) && rewinds.isStale(new StockRecord(record)));
    }

    /// How many of them came after a generation's tenure.
    long since(int generation) {
        return rewinds.rollbacks().stream()
                .filter(rollback -> generation <= rollback.generation())
                .count();
    }

    /// The offset from which those have had the lane's derived records made again, or [Long#MAX_VALUE].
    long remadeFrom(int generation) {
        return rewinds.rollbacks().stream()
                .filter(rollback -> generation <= rollback.generation())
                .map(Rollback::passed)
                .filter(Objects::nonNull)
                .mapToLong(Offsets::from)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /// Whether `accept-loss` has said that a sink's record may be abandoned. Later output can get the same offset.
    boolean list(Partition sink, long offset, int generation) {
        return isAmong(Outcome::abandoned, sink, offset, generation);
    }

    /// Whether it has said that the record may be sent again, which excuses no wrong one.
    boolean mayRepeat(Partition sink, long offset, int generation) {
        return isAmong(Outcome::repeated, sink, offset, generation);
    }

    private boolean isAmong(Function<Outcome, List<Outcome.Sent>> list, Partition sink, long offset, int generation) {
        return since(generation) > 0
                && accepted.stream()
                        .map(Logbook.Accepted::outcome)
                        .filter(Objects::nonNull)
                        .flatMap(outcome -> list.apply(outcome).stream())
                        .anyMatch(sent ->
                                sent.sink().equals(sink) && sent.offsets().contains(offset));
    }

    boolean followLossIn(Partition partition) {
        return accepted.stream()
                .flatMap(each -> each.losses().stream())
                .anyMatch(found -> found.lost().partition().equals(partition));
    }
}
