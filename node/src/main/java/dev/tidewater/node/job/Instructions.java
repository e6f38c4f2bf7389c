package dev.tidewater.node.job;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;

/// Replaces instructions in a class file, by others that leave the same types on the stack.
final class Instructions {
    /// The class's own stack maps still hold. Making new ones would load classes.
    private static final ClassFile FILES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

    private Instructions() {}

    /// Leaves a class as it is unless it refers to a member that `matters`.
    static byte[] replace(byte[] original, Predicate<MemberRefEntry> matters, CodeTransform change) {
        return change(original, matters, _ -> replacing(change));
    }

    static ClassTransform replacing(CodeTransform change) {
        return ClassTransform.transformingMethods((method, part) -> replace(method, part, change));
    }

    /// The same, for a change that may add members.
    static byte[] change(
            byte[] original, Predicate<MemberRefEntry> matters, Function<ClassModel, ClassTransform> change) {
        try {
            ClassModel model = FILES.parse(original);
            boolean isAffected = StreamSupport.stream(model.constantPool().spliterator(), false)
                    .anyMatch(entry -> entry instanceof MemberRefEntry member && matters.test(member));
            return isAffected ? FILES.transformClass(model, change.apply(model)) : original;
        } catch (IllegalArgumentException e) {
            throw new LinkageError("a class file cannot be read: " + e.getMessage(), e);
        }
    }

    /// Changes only the methods of one name.
    static byte[] replaceIn(byte[] original, String name, CodeTransform change) {
        return FILES.transformClass(
                FILES.parse(original),
                ClassTransform.transformingMethods(
                        method -> method.methodName().equalsString(name),
                        (method, part) -> replace(method, part, change)));
    }

    private static void replace(MethodBuilder method, MethodElement part, CodeTransform change) {
        if (part instanceof CodeModel before) {
            method.withCode(code -> {
                before.forEach(each -> change.accept(code, each));
                before.findAttribute(Attributes.stackMapTable()).ifPresent(code::with);
            });
        } else {
            method.with(part);
        }
    }
}
