package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.util.ClassUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Reads from class files which fields a constructor or method works out.
final class Assignments {
    private final List<Class<?>> family;
    private final Set<String> followed = new HashSet<>();
    private final Set<String> names = new HashSet<>();

    private Assignments(Class<?> owner) {
        family = ClassUtil.findSuperClasses(owner, Object.class, true);
    }

    /// The names of the fields to which it assigns anything but a plain 0, itself or by calls within `owner` and its
    /// superclasses.
    static Set<String> of(Executable code, Class<?> owner) {
        Assignments found = new Assignments(owner);
        found.follow(code.getDeclaringClass(), nameOf(code), descriptorOf(code));
        return found.names;
    }

    private static String nameOf(Executable code) {
        return code instanceof Method ? code.getName() : "<init>";
    }

    private static String descriptorOf(Executable code) {
        return MethodType.methodType(
                        code instanceof Method method ? method.getReturnType() : void.class, code.getParameterTypes())
                .toMethodDescriptorString();
    }

    private void follow(Class<?> type, String name, String descriptor) {
        if (!followed.add(type.getName() + "." + name + descriptor)) {
            return;
        }
        List<CodeElement> body = bodyOf(type, name, descriptor);
        for (int i = 1; i < body.size(); i++) {
            if (body.get(i) instanceof FieldInstruction field
                    && field.opcode() == Opcode.PUTFIELD
                    && !isZero(body.get(i - 1))) {
                names.add(field.name().stringValue());
            } else if (body.get(i) instanceof InvokeInstruction call) {
                follow(call);
            }
        }
    }

    /// A method may be inherited or overridden, and a constructor cannot.
    private void follow(InvokeInstruction call) {
        String name = call.name().stringValue();
        String called = call.owner().asInternalName().replace('/', '.');
        if (family.stream().anyMatch(type -> type.getName().equals(called))) {
            family.stream()
                    .filter(type -> !name.equals("<init>") || type.getName().equals(called))
                    .forEach(type -> follow(type, name, call.type().stringValue()));
        }
    }

    private static boolean isZero(CodeElement element) {
        return element instanceof ConstantInstruction constant
                && constant.constantValue() instanceof Number number
                && number.doubleValue() == 0;
    }

    private static List<CodeElement> bodyOf(Class<?> owner, String name, String descriptor) {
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
