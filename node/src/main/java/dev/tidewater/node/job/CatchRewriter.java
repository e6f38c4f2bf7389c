package dev.tidewater.node.job;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.api.guard.LimitExceeded;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/// Changes a job's class so that no loop can swallow every stop: each `catch` of `Throwable` or `Error` begins with
/// [LimitExceeded#passOn]. Blocks of `finally` and `synchronized`, and code that throws nothing, run as they did.
final class CatchRewriter {
    private static final Set<String> CATCHING_STOPS = Set.of("java/lang/Throwable", "java/lang/Error");
    private static final ClassDesc STOP = ClassDesc.of(LimitExceeded.class.getName());
    private static final MethodTypeDesc PASS_ON = MethodTypeDesc.of(CD_void, CD_Object);

    /// The class's own stack maps hold, as long as no jump has to be split in two.
    private static final ClassFile FILES =
            ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS, ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

    private CatchRewriter() {}

    static byte[] rewrite(byte[] original) {
        try {
            ClassModel model = FILES.parse(original);
            if (model.methods().stream().noneMatch(CatchRewriter::catchesStops)) {
                return original;
            }
            return FILES.transformClass(
                    model, ClassTransform.transformingMethods(CatchRewriter::catchesStops, (method, element) -> {
                        if (element instanceof CodeModel before) {
                            method.withCode(code -> rewrite(code, before));
                        } else {
                            method.with(element);
                        }
                    }));
        } catch (IllegalArgumentException _) {
            return original; // A method has no room for more code. Its class must still load.
        }
    }

    private static boolean catchesStops(MethodModel method) {
        return method.code().filter(code -> !handlersOf(code).isEmpty()).isPresent();
    }

    private static Set<Label> handlersOf(CodeModel code) {
        return code.exceptionHandlers().stream()
                .filter(each -> each.catchType()
                        .filter(type -> CATCHING_STOPS.contains(type.asInternalName()))
                        .isPresent())
                .map(ExceptionCatch::handler)
                .collect(toSet());
    }

    private static void rewrite(CodeBuilder code, CodeModel before) {
        Set<Label> handlers = handlersOf(before);
        for (CodeElement element : before) {
            code.with(element);
            if (element instanceof LabelTarget target && handlers.contains(target.label())) {
                code.dup().invokestatic(STOP, "passOn", PASS_ON);
            }
        }
        before.findAttribute(Attributes.stackMapTable()).ifPresent(code::with);
    }
}
