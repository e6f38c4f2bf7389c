package dev.tidewater.tools.verify;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Resizing;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.wire.OutputPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/// A stage's records in one sink that are timed before a resize's takeover. Only the former layout may have sent them.
///
/// They are not compared with the reference. Each has to lie before the place where that layout's output ended, and
/// to follow its bin's earlier ones, which a successor's would not: those are numbered from 0 again.
final class FormerOutput {
    private final Partition sink;
    private final long takeoverMs;
    private final long end;
    private final Map<Integer, Long> lastOrdinals = new HashMap<>();
    private @Nullable Finding fault;

    FormerOutput(Layout layout, Stage stage, Partition sink) {
        Resizing resizing = layout.resizingOf(stage);
        this.sink = sink;
        takeoverMs = resizing == null
                ? Long.MIN_VALUE
                : requireNonNull(resizing.takeover()).timeMs(stage.index());
        end = resizing == null ? 0 : requireNonNull(resizing.takeover()).endOf(sink);
    }

    /// Takes in one of the stage's records if it is timed before the takeover, and returns whether it is.
    boolean takes(ConsumerRecord<byte[], byte[]> record, OutputPosition position) {
        if (position.timeMs() >= takeoverMs) {
            return false;
        }
        Long last = lastOrdinals.put(position.bin(), position.ordinal());
        if (record.offset() >= end) {
            fail(record, position, "the former layout's output ended before offset " + end);
        } else if (last != null && position.ordinal() <= last) {
            fail(
                    record,
                    position,
                    "its #" + position.ordinal() + " comes after #" + last + " of bin " + position.bin());
        }
        return true;
    }

    private void fail(ConsumerRecord<byte[], byte[]> record, OutputPosition position, String why) {
        if (fault == null) {
            fault = new Finding(
                    Finding.Kind.DOUBLED,
                    position.timeMs(),
                    sink.toString(),
                    "the record at offset %d, key %s, is timed %d ms before the resize's takeover, and %s"
                            .formatted(
                                    record.offset(), Emission.show(record.key()), takeoverMs - position.timeMs(), why));
        }
    }

    /// Lanes that share the partition give equal findings.
    Optional<Finding> judge() {
        return Optional.ofNullable(fault);
    }
}
