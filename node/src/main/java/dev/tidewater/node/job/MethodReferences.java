package dev.tidewater.node.job;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.LambdaMetafactory;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/// Turns a class's references to some instance methods, such as `e::printStackTrace`, into lambdas. Their calls are
/// then instructions that a rewriter can change.
final class MethodReferences {
    private static final ClassDesc FACTORY = ClassDesc.of(LambdaMetafactory.class.getName());
    /// Which of the factory's arguments names the method.
    private static final int TARGET = 1;

    private record Lambda(DirectMethodHandleDesc body, DirectMethodHandleDesc target) {}

    private final ClassModel owner;
    private final Predicate<MemberRefEntry> matters;
    private final List<Lambda> lambdas = new ArrayList<>();

    private MethodReferences(ClassModel owner, Predicate<MemberRefEntry> matters) {
        this.owner = owner;
        this.matters = matters;
    }

    static byte[] toLambdas(byte[] original, Predicate<MemberRefEntry> matters) {
        return Instructions.change(original, matters, model -> {
            MethodReferences references = new MethodReferences(model, matters);
            return Instructions.replacing(references::redirect)
                    .andThen(ClassTransform.endHandler(references::addLambdas));
        });
    }

    private void redirect(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeDynamicInstruction site
                && site.bootstrapMethod().owner().equals(FACTORY)
                && site.invokedynamic().bootstrap().arguments().get(TARGET) instanceof MethodHandleEntry handle
                && handle.asSymbol().kind() == Kind.VIRTUAL
                && matters.test(handle.reference())) {
            ConstantDesc[] arguments = site.bootstrapArgs().toArray(ConstantDesc[]::new);
            arguments[TARGET] = lambdaFor(handle.asSymbol(), site.typeSymbol());
            code.invokedynamic(DynamicCallSiteDesc.of(
                    site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), arguments));
        } else {
            code.with(element);
        }
    }

    /// The factory demands that a captured receiver has the very type of the lambda's first parameter.
    private DirectMethodHandleDesc lambdaFor(DirectMethodHandleDesc target, MethodTypeDesc captured) {
        MethodTypeDesc type = target.invocationType();
        DirectMethodHandleDesc body = MethodHandleDesc.ofMethod(
                owner.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
                owner.thisClass().asSymbol(),
                "reference$" + lambdas.size(),
                captured.parameterCount() == 0 ? type : type.changeParameterType(0, captured.parameterType(0)));
        lambdas.add(new Lambda(body, target));
        return body;
    }

    private void addLambdas(ClassBuilder builder) {
        int flags = ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC;
        for (Lambda lambda : lambdas) {
            MethodTypeDesc type = lambda.body().invocationType();
            builder.withMethodBody(lambda.body().methodName(), type, flags, code -> {
                for (int i = 0; i < type.parameterCount(); i++) {
                    code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
                }
                code.invokevirtual(lambda.target().owner(), lambda.target().methodName(), type.dropParameterTypes(0, 1))
                        .return_(TypeKind.from(type.returnType()));
            });
        }
    }
}
