package dev.tidewater.node.job;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.tidewater.internal.guard.JobTraces;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Predicate;

/// Has the stack traces that a job's class reads or prints pass through [JobTraces]. It goes by a method's name and
/// type, since only loading its class would tell whether that is an exception.
final class TraceRewriter {
    private static final ClassDesc TRACES = ClassDesc.of(JobTraces.class.getName());
    private static final ClassDesc FRAMES =
            ClassDesc.of(StackTraceElement.class.getName()).arrayType();

    private TraceRewriter() {}

    static byte[] rewrite(byte[] original) {
        Predicate<MemberRefEntry> matters = member -> reads(member) || prints(member);
        return Instructions.replace(MethodReferences.toLambdas(original, matters), matters, TraceRewriter::rewrite);
    }

    private static void rewrite(CodeBuilder code, CodeElement element) {
        switch (element) {
            case InvokeInstruction call
            when reads(call.method()) ->
                code.with(call).invokestatic(TRACES, "ownOf", MethodTypeDesc.of(FRAMES, FRAMES));
            case InvokeInstruction call
            when prints(call.method()) && call.opcode() != Opcode.INVOKESTATIC ->
                code.dup2()
                        .pop()
                        .invokestatic(TRACES, "cut", MethodTypeDesc.of(CD_void, CD_Object))
                        .with(call);
            default -> code.with(element);
        }
    }

    private static boolean reads(MemberRefEntry member) {
        return member.name().equalsString("getStackTrace")
                && member.type().equalsString(MethodTypeDesc.of(FRAMES).descriptorString());
    }

    private static boolean prints(MemberRefEntry member) {
        return member.name().equalsString("printStackTrace")
                && (member.type().equalsString("(Ljava/io/PrintWriter;)V")
                        || member.type().equalsString("(Ljava/io/PrintStream;)V"));
    }
}
