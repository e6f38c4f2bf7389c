package dev.tidewater.node.job;

import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;

/// Has Avro copy a buffer through a duplicate. It would move the original's position meanwhile, and all of a worker's
/// threads copy one buffer for a field's default.
final class AvroRewriter {
    private static final String COPIER = "org.apache.avro.generic.GenericData";
    private static final ClassDesc BUFFER = ClassDesc.of(ByteBuffer.class.getName());

    private AvroRewriter() {}

    static byte[] rewrite(String className, byte[] original) {
        return className.equals(COPIER)
                ? Instructions.replaceIn(original, "deepCopyRaw", (code, element) -> {
                    code.with(element);
                    if (element instanceof TypeCheckInstruction cast
                            && cast.opcode() == Opcode.CHECKCAST
                            && cast.type().matches(BUFFER)) {
                        code.invokevirtual(BUFFER, "duplicate", MethodTypeDesc.of(BUFFER));
                    }
                })
                : original;
    }
}
