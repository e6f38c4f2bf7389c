package dev.tidewater.node.job;

import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_Map;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Set;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.tidewater.internal.graph.Rules;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Changes a job's class so that its sets and maps have the same order in every process: its enums get their hash codes
/// from [FixedOrder], and that class answers its calls for unmodifiable sets and maps. Other classes stay as they are.
/// `journal/job-environment.md` has the ways that did not work.
final class OrderRewriter {
    private static final Set<String> REPLACED = Set.of(
            "Ljava/util/Set;of",
            "Ljava/util/Set;copyOf",
            "Ljava/util/Map;of",
            "Ljava/util/Map;ofEntries",
            "Ljava/util/Map;copyOf",
            "Ljava/util/stream/Collectors;toUnmodifiableSet",
            "Ljava/util/stream/Collectors;toUnmodifiableMap");
    /// `Set.of` and `Map.of` have an overload for each size up to this.
    private static final int MOST_LISTED = 10;

    private static final ClassDesc FIXED_ORDER = ClassDesc.of(FixedOrder.class.getName());
    private static final ClassDesc LOOKUPS = ClassDesc.of(FixedOrderLookups.class.getName());
    private static final ClassDesc LENIENT = defineLenient();
    private static final ClassDesc STRICT = defineStrict();

    private final ClassDesc standIn;

    OrderRewriter(int rules) {
        standIn = rules >= Rules.SIXTH ? STRICT : LENIENT;
    }

    byte[] rewrite(byte[] original) {
        return Instructions.replace(original, member -> isReplaced(member) || isEnumConstructor(member), this::rewrite);
    }

    private void rewrite(CodeBuilder code, CodeElement element) {
        switch (element) {
            case InvokeInstruction call
            when isReplaced(call.method()) ->
                code.invokestatic(standIn, call.name().stringValue(), call.typeSymbol());
            case InvokeInstruction call
            when isEnumConstructor(call.method()) ->
                code.with(call).aload(0).invokestatic(FIXED_ORDER, "fixHash", MethodTypeDesc.of(CD_void, CD_Enum));
            case InvokeDynamicInstruction call ->
                code.invokedynamic(DynamicCallSiteDesc.of(
                        call.bootstrapMethod(),
                        call.name().stringValue(),
                        call.typeSymbol(),
                        call.bootstrapArgs().stream().map(this::redirect).toArray(ConstantDesc[]::new)));
            default -> code.with(element);
        }
    }

    /// For a method reference, such as `Set::copyOf`.
    private ConstantDesc redirect(ConstantDesc constant) {
        return constant instanceof DirectMethodHandleDesc target && isReplaced(target.owner(), target.methodName())
                ? MethodHandleDesc.ofMethod(
                        DirectMethodHandleDesc.Kind.STATIC, standIn, target.methodName(), target.invocationType())
                : constant;
    }

    private static boolean isReplaced(MemberRefEntry member) {
        return isReplaced(member.owner().asSymbol(), member.name().stringValue());
    }

    private static boolean isReplaced(ClassDesc owner, String method) {
        return REPLACED.contains(owner.descriptorString() + method);
    }

    private static boolean isEnumConstructor(MemberRefEntry member) {
        return member.owner().matches(CD_Enum) && member.name().equalsString(INIT_NAME);
    }

    /// Makes a subclass of [FixedOrder] that adds the overloads of `of`, each of which passes its arguments as an
    /// array.
    private static ClassDesc defineLenient() {
        ClassDesc name = ClassDesc.of(FixedOrder.class.getName() + "Overloads");
        byte[] bytes = ClassFile.of().build(name, type -> {
            type.withSuperclass(FIXED_ORDER);
            int flags = ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC;
            for (int size = 0; size <= MOST_LISTED; size++) {
                MethodTypeDesc set = MethodTypeDesc.of(CD_Set, Collections.nCopies(size, CD_Object));
                MethodTypeDesc map = MethodTypeDesc.of(CD_Map, Collections.nCopies(2 * size, CD_Object));
                type.withMethodBody("of", set, flags, code -> passAsArray(code, set, "of"));
                type.withMethodBody("of", map, flags, code -> passAsArray(code, map, "ofPairs"));
            }
        });
        return define(name, bytes);
    }

    /// Makes a class with each of the replaced methods, which passes the lenient result through [FixedOrderLookups].
    private static ClassDesc defineStrict() {
        ClassDesc name = ClassDesc.of(FixedOrder.class.getName() + "Strict");
        return define(
                name,
                ClassFile.of()
                        .build(
                                name,
                                strict -> Stream.of(Set.class, Map.class, Collectors.class)
                                        .flatMap(owner -> Stream.of(owner.getDeclaredMethods()))
                                        .filter(method -> REPLACED.contains(
                                                method.getDeclaringClass().descriptorString() + method.getName()))
                                        .forEach(method -> addStrict(strict, method))));
    }

    private static void addStrict(ClassBuilder strict, Method method) {
        MethodTypeDesc type = MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        strict.withMethodBody(method.getName(), type, ClassFile.ACC_PUBLIC | ClassFile.ACC_STATIC, code -> {
            IntStream.range(0, type.parameterCount()).forEach(code::aload);
            code.invokestatic(LENIENT, method.getName(), type)
                    .invokestatic(LOOKUPS, "strict", MethodTypeDesc.of(type.returnType(), type.returnType()))
                    .areturn();
        });
    }

    private static ClassDesc define(ClassDesc name, byte[] bytes) {
        try {
            MethodHandles.lookup().defineClass(bytes);
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
        return name;
    }

    private static void passAsArray(CodeBuilder code, MethodTypeDesc type, String target) {
        code.loadConstant(type.parameterCount()).anewarray(CD_Object);
        for (int i = 0; i < type.parameterCount(); i++) {
            code.dup().loadConstant(i).aload(i).aastore();
        }
        code.invokestatic(FIXED_ORDER, target, MethodTypeDesc.of(type.returnType(), CD_Object.arrayType()))
                .areturn();
    }
}
