package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import java.io.IOException;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/// Has Kafka sync one file for each append under `flush.messages=1`, and not three.
///
/// By itself it also syncs the segment's two indexes, which takes most of the time. Here the records are synced
/// just as before, but the log's recovery point stays behind. So Kafka treats the indexes as it does those of any
/// unsynced topic: it syncs them when the segment is full or the broker stops, and rebuilds them after a crash.
/// See `journal/synced-log.md`.
public final class AppendSync {
    private static final ClassDesc LOG = ClassDesc.of("org.apache.kafka.storage.internals.log.UnifiedLog");
    private static final MethodTypeDesc FLUSH = MethodTypeDesc.of(CD_void, CD_boolean);

    /// The segments whose names, and all segments before them, are on disk.
    private static final Set<LogSegment> SETTLED =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    /// For `UnifiedLog`. It redirects the one call.
    static final KafkaPatch PATCH = new KafkaPatch(
            "lambda$append$",
            AppendSync::isFlush,
            1,
            code -> code.invokestatic(
                    ClassDesc.of(AppendSync.class.getName()), "sync", FLUSH.insertParameterTypes(0, LOG)));

    private AppendSync() {}

    private static boolean isFlush(CodeElement element) {
        return element instanceof InvokeInstruction call
                && call.owner().asSymbol().equals(LOG)
                && call.name().equalsString("flush")
                && call.typeSymbol().equals(FLUSH);
    }

    /// Kafka calls it in place of [UnifiedLog#flush], under the log's lock, after a leader's or a follower's append.
    public static void sync(UnifiedLog log, boolean evenIfEmpty) throws IOException {
        LogSegment segment = log.activeSegment();
        // With a longer interval, Kafka counts records from the recovery point.
        if (log.config().flushInterval == 1 && SETTLED.contains(segment)) {
            segment.log().flush();
        } else {
            log.flush(evenIfEmpty);
            SETTLED.add(segment);
        }
    }
}
