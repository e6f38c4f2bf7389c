package dev.tidewater.node.job;

import static java.lang.constant.ConstantDescs.CD_Object;

import dev.tidewater.api.fields.TextMap;
import dev.tidewater.internal.graph.Rules;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.ByteBuffer;

/// Mends the copies that Avro's builders make of records and of defaults.
///
/// A buffer is copied through a duplicate. Avro would move the original's position meanwhile, and all of a worker's
/// threads copy one buffer for a field's default. From the seventh [Rules] on, a map's copy is a [TextMap], as a map
/// that a codec has read is.
final class AvroRewriter {
    private static final String COPIER = "org.apache.avro.generic.GenericData";
    private static final ClassDesc BUFFER = ClassDesc.of(ByteBuffer.class.getName());
    private static final ClassDesc TEXT_MAP = ClassDesc.of(TextMap.class.getName());

    private final boolean findsKeysByText;

    AvroRewriter(int rules) {
        findsKeysByText = rules >= Rules.SEVENTH;
    }

    byte[] rewrite(String className, byte[] original) {
        return className.equals(COPIER)
                ? Instructions.replaceIn(original, "deepCopyRaw", (code, element) -> {
                    if (findsKeysByText && element instanceof ReturnInstruction) {
                        code.invokestatic(TEXT_MAP, "forCopy", MethodTypeDesc.of(CD_Object, CD_Object));
                    }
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
