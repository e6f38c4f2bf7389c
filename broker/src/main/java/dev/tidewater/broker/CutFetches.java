package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/// Keeps a follower from logging a batch under a raised offset, where the next batch does not fit into the fetch.
///
/// No checksum covers an offset, so only the overlap with that next batch shows the damage. Kafka compares whole
/// batches alone. See `journal/bugs/late-2.md`.
public final class CutFetches {
    private static final ClassDesc SELF = ClassDesc.of(CutFetches.class.getName());
    private static final ClassDesc MATH = ClassDesc.of(Math.class.getName());
    private static final ClassDesc ORIGIN = KafkaPatch.type("AppendOrigin");

    /// For `LogSegment`. A batch that is sent although it exceeds the fetch's size comes with the next one's offset.
    static final KafkaPatch AT_READING = new KafkaPatch(
            "read",
            KafkaPatch.calls(MATH, "max"),
            1,
            code -> code.loadConstant(Records.OFFSET_LENGTH)
                    .iadd()
                    .invokestatic(MATH, "max", MethodTypeDesc.of(CD_int, CD_int, CD_int)));

    /// For `UnifiedLog`. It passes that method's records, before Kafka drops their last part.
    static final KafkaPatch AT_APPENDING = new KafkaPatch(
            "appendAsFollower",
            element -> element instanceof FieldInstruction field && field.name().equalsString("REPLICATION"),
            1,
            code -> code.aload(1)
                    .invokestatic(
                            SELF, "check", MethodTypeDesc.of(CD_void, ClassDesc.of(MemoryRecords.class.getName())))
                    .getstatic(ORIGIN, "REPLICATION", ORIGIN));

    private CutFetches() {}

    /// Kafka calls it with all that a follower has fetched, and fetches that again if it throws.
    public static void check(MemoryRecords fetched) {
        int wholeBytes = 0;
        long lastOffset = Long.MIN_VALUE;
        for (RecordBatch batch : fetched.batches()) {
            wholeBytes += batch.sizeInBytes();
            lastOffset = batch.lastOffset();
        }
        if (wholeBytes > 0 && fetched.sizeInBytes() - wholeBytes >= Records.OFFSET_LENGTH) {
            ByteBuffer bytes = fetched.buffer();
            long nextOffset = bytes.getLong(bytes.position() + wholeBytes);
            if (nextOffset <= lastOffset) {
                throw new CorruptRecordException("The leader has a batch at offset %d behind one that ends at %d"
                        .formatted(nextOffset, lastOffset));
            }
        }
    }
}
