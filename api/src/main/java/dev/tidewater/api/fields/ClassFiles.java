package dev.tidewater.api.fields;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/// Reads the code of a job's classes.
public final class ClassFiles {
    private ClassFiles() {}

    /// Whether a constructor does no more with a parameter than to check it for null, and to put it in a field.
    static boolean onlyKeeps(Constructor<?> constructor, int parameter) {
        Class<?>[] types = constructor.getParameterTypes();
        int slot = 1
                + Arrays.stream(types, 0, parameter)
                        .mapToInt(type -> TypeKind.from(type).slotSize())
                        .sum();
        List<CodeElement> body = bodyOf(constructor).stream()
                .filter(element -> element instanceof Instruction && !(element instanceof ConstantInstruction))
                .toList();
        return !body.isEmpty()
                && IntStream.range(1, body.size())
                        .filter(at -> body.get(at - 1) instanceof LoadInstruction load && load.slot() == slot)
                        .allMatch(at -> isOnlyKept(body, at, slot));
    }

    /// Whether a record's canonical constructor does just what the one does that the compiler would give it.
    static boolean isImplicit(Constructor<?> constructor) {
        List<String> implicit = new ArrayList<>(List.of("load 0", "java/lang/Record"));
        int slot = 1;
        for (RecordComponent component : constructor.getDeclaringClass().getRecordComponents()) {
            implicit.addAll(List.of("load 0", "load " + slot, "put " + component.getName()));
            slot += TypeKind.from(component.getType()).slotSize();
        }
        implicit.add(Opcode.RETURN.name());
        return implicit.equals(bodyOf(constructor).stream()
                .filter(Instruction.class::isInstance)
                .map(element -> switch (element) {
                    case LoadInstruction load -> "load " + load.slot();
                    case InvokeInstruction call -> call.owner().asInternalName();
                    case FieldInstruction field when field.opcode() == Opcode.PUTFIELD -> "put " + field.name();
                    default -> ((Instruction) element).opcode().name();
                })
                .toList());
    }

    private static List<CodeElement> bodyOf(Constructor<?> constructor) {
        return bodyOf(
                constructor.getDeclaringClass(),
                "<init>",
                MethodType.methodType(void.class, constructor.getParameterTypes())
                        .toMethodDescriptorString());
    }

    private static boolean isOnlyKept(List<CodeElement> body, int at, int slot) {
        return switch (body.get(at)) {
            case InvokeInstruction call -> call.name().equalsString("requireNonNull") && isOnlyKept(body, at + 1, slot);
            case StoreInstruction store -> store.slot() == slot;
            case Instruction other ->
                Set.of(Opcode.PUTFIELD, Opcode.POP, Opcode.IFNULL, Opcode.IFNONNULL)
                        .contains(other.opcode());
            default -> false;
        };
    }

    /// Empty if the class has no file, or no such method.
    public static List<CodeElement> bodyOf(Class<?> owner, String name, String descriptor) {
        try (InputStream in = owner.getResourceAsStream("/" + owner.getName().replace('.', '/') + ".class")) {
            return in == null
                    ? List.of()
                    : ClassFile.of().parse(in.readAllBytes()).methods().stream()
                            .filter(method -> method.methodName().equalsString(name)
                                    && method.methodType().equalsString(descriptor))
                            .flatMap(method -> method.code().stream())
                            .flatMap(code -> code.elementStream())
                            .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
