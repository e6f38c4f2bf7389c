package dev.tidewater.api.json;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Reads from a class file which fields a constructor or factory method works out.
final class Assignments {
    private Assignments() {}

    /// The names of the fields to which its own body assigns anything but a plain 0.
    static Set<String> of(Executable creator) {
        List<CodeElement> body = bodyOf(creator);
        Set<String> names = new HashSet<>();
        for (int i = 1; i < body.size(); i++) {
            if (body.get(i) instanceof FieldInstruction field
                    && field.opcode() == Opcode.PUTFIELD
                    && !isZero(body.get(i - 1))) {
                names.add(field.name().stringValue());
            }
        }
        return names;
    }

    private static boolean isZero(CodeElement element) {
        return element instanceof ConstantInstruction constant
                && constant.constantValue() instanceof Number number
                && number.doubleValue() == 0;
    }

    private static List<CodeElement> bodyOf(Executable creator) {
        String name = creator instanceof Method ? creator.getName() : "<init>";
        String descriptor = MethodType.methodType(
                        creator instanceof Method method ? method.getReturnType() : void.class,
                        creator.getParameterTypes())
                .toMethodDescriptorString();
        Class<?> owner = creator.getDeclaringClass();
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
