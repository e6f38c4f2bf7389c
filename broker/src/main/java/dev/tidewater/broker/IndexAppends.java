package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import org.apache.kafka.storage.internals.log.OffsetIndex;
import org.apache.kafka.storage.internals.log.TimeIndex;
import org.apache.kafka.storage.internals.log.TimestampOffset;

/// Keeps an index from refusing an entry. Kafka has written the batch by then, and would give its offsets to the next
/// one too.
///
/// After a cut, Kafka takes an index's last entry from the file, where it may have gone bad. An index that contradicts
/// the new entry is emptied, and a full one goes without it. Either way Kafka only has to read further.
public final class IndexAppends {
    private static final ClassDesc SELF = ClassDesc.of(IndexAppends.class.getName());

    /// These are for `LogSegment`.
    static final KafkaPatch OFFSETS = redirect("append", "OffsetIndex", "append", CD_long, CD_int);

    static final KafkaPatch TIMES = redirect("append", "TimeIndex", "maybeAppend", CD_long, CD_long);
    static final KafkaPatch LAST_TIME =
            redirect("onBecomeInactiveSegment", "TimeIndex", "maybeAppend", CD_long, CD_long, CD_boolean);
    static final KafkaPatch RECOVERED_OFFSETS = redirect("recover", "OffsetIndex", "append", CD_long, CD_int);
    static final KafkaPatch RECOVERED_TIMES = redirect("recover", "TimeIndex", "maybeAppend", CD_long, CD_long);

    private IndexAppends() {}

    private static KafkaPatch redirect(String caller, String index, String method, ClassDesc... parameters) {
        ClassDesc owner = KafkaPatch.type(index);
        MethodTypeDesc type = MethodTypeDesc.of(CD_void, parameters);
        return new KafkaPatch(
                caller,
                KafkaPatch.calls(owner, method)
                        .and(call -> ((InvokeInstruction) call).typeSymbol().equals(type)),
                1,
                code -> code.invokestatic(SELF, method, type.insertParameterTypes(0, owner)));
    }

    public static void append(OffsetIndex index, long offset, int position) throws IOException {
        if (index.entries() > 0 && index.lastOffset() >= offset) {
            index.reset();
        }
        if (!index.isFull()) {
            index.append(offset, position);
        }
    }

    public static void maybeAppend(TimeIndex index, long timeMs, long offset) throws IOException {
        maybeAppend(index, timeMs, offset, false);
    }

    /// With `closing`, the entry may take the place that Kafka keeps for a segment's latest time.
    public static void maybeAppend(TimeIndex index, long timeMs, long offset, boolean closing) throws IOException {
        TimestampOffset last = index.lastEntry();
        if (index.entries() > 0 && (last.timestamp() > timeMs || last.offset() > offset)) {
            index.reset();
        }
        if (closing || !index.isFull()) {
            index.maybeAppend(timeMs, offset, closing);
        }
    }
}
