package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// Tells from class files what a constructor or method does with fields, itself or by calls within its class. Fields
/// are given by their names.
final class Assignments {
    /// The methods that copy, wrap or box a value, and lose nothing of it.
    private static final Pattern KEEPING = Pattern.compile(
            "<init>|clone|copyOf|unmodifiable\\w+|requireNonNull|of|ofNullable|valueOf|asList|stream|toList|name|toString");

    private static final Set<Opcode> NULL_CHECKS =
            Set.of(Opcode.IFNULL, Opcode.IFNONNULL, Opcode.GOTO, Opcode.ACONST_NULL);

    private Assignments() {}

    /// The fields to which it assigns anything but a plain 0.
    static Set<String> of(Executable code, Class<?> owner) {
        Set<String> names = new HashSet<>();
        for (List<CodeElement> body : new Bodies(code, owner).all()) {
            for (int i = 1; i < body.size(); i++) {
                if (body.get(i) instanceof FieldInstruction field
                        && field.opcode() == Opcode.PUTFIELD
                        && !isZero(body.get(i - 1))) {
                    names.add(field.name().stringValue());
                }
            }
        }
        return names;
    }

    private static boolean isZero(CodeElement element) {
        return element instanceof ConstantInstruction constant
                && constant.constantValue() instanceof Number number
                && number.doubleValue() == 0;
    }

    /// The fields that its arguments may reach: those that it assigns from a variable or after a branch, and the
    /// objects
    /// that it reads, to which it may add. A field's initial value is none of these.
    static Set<String> fromArguments(Executable code, Class<?> owner) {
        Set<String> names = new HashSet<>();
        for (List<CodeElement> body : new Bodies(code, owner).all()) {
            boolean hasBranched = false;
            boolean hasVariable = false;
            for (CodeElement element : body) {
                switch (element) {
                    case BranchInstruction _, TableSwitchInstruction _, LookupSwitchInstruction _ -> hasBranched = true;
                    case LoadInstruction load -> hasVariable |= load.slot() > 0;
                    case FieldInstruction field
                    when field.opcode() == Opcode.GETFIELD -> {
                        hasVariable = true;
                        if (!field.typeSymbol().isPrimitive()) {
                            names.add(field.name().stringValue());
                        }
                    }
                    case FieldInstruction field
                    when field.opcode() == Opcode.PUTFIELD -> {
                        if (hasBranched || hasVariable) {
                            names.add(field.name().stringValue());
                        }
                        hasVariable = false;
                    }
                    case InvokeInstruction call when callsSuperclass(call, owner) -> hasVariable = false;
                    default -> {}
                }
            }
        }
        return names;
    }

    private static boolean callsSuperclass(InvokeInstruction call, Class<?> owner) {
        return call.name().equalsString("<init>")
                && ClassUtil.findSuperClasses(owner, Object.class, false).stream()
                        .anyMatch(parent -> Bodies.isOwnerOf(call, parent));
    }

    static Set<String> readBy(Method code, Class<?> owner) {
        return new Bodies(code, owner)
                .elements()
                .flatMap(element -> element instanceof FieldInstruction field && field.opcode() == Opcode.GETFIELD
                        ? Stream.of(field.name().stringValue())
                        : Stream.empty())
                .collect(Collectors.toSet());
    }

    /// Whether a getter gives all of one field, and works nothing out from it.
    static boolean handsOut(Method getter, Class<?> owner) {
        Bodies bodies = new Bodies(getter, owner);
        return readBy(getter, owner).size() == 1
                && bodies.elements().allMatch(element -> switch (element) {
                    case InvokeInstruction call -> bodies.follows(call) || keeps(call);
                    case LoadInstruction _,
                            StoreInstruction _,
                            FieldInstruction _,
                            ReturnInstruction _,
                            TypeCheckInstruction _,
                            NewObjectInstruction _,
                            StackInstruction _ -> true;
                    case Instruction other -> NULL_CHECKS.contains(other.opcode());
                    default -> true;
                });
    }

    private static boolean keeps(InvokeInstruction call) {
        String name = call.name().stringValue();
        return KEEPING.matcher(name).matches()
                || (call.typeSymbol().parameterCount() == 0 && (name.equals("get") || name.endsWith("Value")));
    }
}
