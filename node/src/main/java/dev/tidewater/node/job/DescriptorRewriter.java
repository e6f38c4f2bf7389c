package dev.tidewater.node.job;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/// Makes Protobuf's descriptors hash by their names. A message's hash code includes its descriptor's, which the JDK
/// would draw anew in each process.
final class DescriptorRewriter {
    private static final Set<String> DESCRIPTORS = Set.of(
            "com/google/protobuf/Descriptors$Descriptor",
            "com/google/protobuf/Descriptors$EnumDescriptor",
            "com/google/protobuf/Descriptors$EnumValueDescriptor",
            "com/google/protobuf/Descriptors$FieldDescriptor");

    private static final MethodTypeDesc HASH_CODE = MethodTypeDesc.of(CD_int);

    private DescriptorRewriter() {}

    static byte[] rewrite(byte[] original) {
        ClassModel model = ClassFile.of().parse(original);
        if (!DESCRIPTORS.contains(model.thisClass().asInternalName())
                || model.methods().stream()
                        .anyMatch(method -> method.methodName().equalsString("hashCode"))) {
            return original;
        }
        return ClassFile.of()
                .transformClass(
                        model,
                        ClassTransform.endHandler(type -> type.withMethodBody(
                                "hashCode",
                                HASH_CODE,
                                ClassFile.ACC_PUBLIC,
                                code -> code.aload(0)
                                        .invokevirtual(
                                                model.thisClass().asSymbol(),
                                                "getFullName",
                                                MethodTypeDesc.of(CD_String))
                                        .invokevirtual(CD_String, "hashCode", HASH_CODE)
                                        .ireturn())));
    }
}
