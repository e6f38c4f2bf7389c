package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.tidewater.api.fields.ClassFiles;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Reads from class files the code of a constructor or method, and that of what it calls in its own class.
final class Bodies {
    private final List<Class<?>> family;
    private final Map<String, List<CodeElement>> found = new LinkedHashMap<>();

    /// @param owner calls are followed within this class and its superclasses
    Bodies(Executable code, Class<?> owner) {
        family = ClassUtil.findSuperClasses(owner, Object.class, true);
        follow(code.getDeclaringClass(), code instanceof Method ? code.getName() : "<init>", descriptorOf(code));
    }

    Collection<List<CodeElement>> all() {
        return found.values();
    }

    Stream<CodeElement> elements() {
        return all().stream().flatMap(List::stream);
    }

    boolean follows(InvokeInstruction call) {
        return family.stream().anyMatch(type -> isOwnerOf(call, type));
    }

    static boolean isOwnerOf(InvokeInstruction call, Class<?> type) {
        return type.getName().equals(call.owner().asInternalName().replace('/', '.'));
    }

    private static String descriptorOf(Executable code) {
        return MethodType.methodType(
                        code instanceof Method method ? method.getReturnType() : void.class, code.getParameterTypes())
                .toMethodDescriptorString();
    }

    private void follow(Class<?> type, String name, String descriptor) {
        String id = type.getName() + "." + name + descriptor;
        if (found.containsKey(id)) {
            return;
        }
        List<CodeElement> body = ClassFiles.bodyOf(type, name, descriptor);
        found.put(id, body);
        for (CodeElement element : body) {
            if (element instanceof InvokeInstruction call && follows(call)) {
                follow(call);
            }
        }
    }

    /// A method may be inherited or overridden, and a constructor cannot.
    private void follow(InvokeInstruction call) {
        String name = call.name().stringValue();
        family.stream()
                .filter(type -> !name.equals("<init>") || isOwnerOf(call, type))
                .forEach(type -> follow(type, name, call.type().stringValue()));
    }
}
