package dev.tidewater.broker;

import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import org.apache.kafka.common.record.internal.FileRecords.LogOffsetPosition;

/// Keeps a leader from taking a follower to be further than the offset that it asked for.
///
/// Kafka goes by the stored offset of the batch that it answers with, which no checksum covers. One bad bit there has
/// it
/// acknowledge records that no follower has. See `journal/bugs/late-2.md`.
final class FollowerPlaces {
    private static final ClassDesc FOUND = ClassDesc.of(LogOffsetPosition.class.getName());

    /// For `LogSegment`. It takes the lesser of the batch's offset and the method's first argument.
    static final KafkaPatch PATCH = new KafkaPatch(
            "read",
            FollowerPlaces::readsOffset,
            1,
            code -> code.getfield(FOUND, "offset", CD_long)
                    .lload(1)
                    .invokestatic(
                            ClassDesc.of(Math.class.getName()), "min", MethodTypeDesc.of(CD_long, CD_long, CD_long)));

    private FollowerPlaces() {}

    private static boolean readsOffset(CodeElement element) {
        return element instanceof FieldInstruction field
                && field.owner().asSymbol().equals(FOUND)
                && field.name().equalsString("offset");
    }
}
