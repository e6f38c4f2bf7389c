package dev.tidewater.node.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Codecs;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.jar.JarEntry;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Finds in a jar's class files what release 0.1.0 ran otherwise than this one does. A job's definition does not show
/// a codec that one of its functions makes and calls.
final class JarSurvey {
    private static final String CODECS = Codecs.class.getName().replace('.', '/');
    private static final String API = CODECS.substring(0, CODECS.lastIndexOf('/') + 1);

    private final Set<String> jsonClasses = new TreeSet<>();
    private final Set<String> openCallers = new TreeSet<>();
    private boolean usesJsonOrAvro;
    private @Nullable String shadowing;

    /// @param jar null for a job that comes with Tidewater, in which there is nothing to find
    JarSurvey(@Nullable JobJar jar) {
        if (jar != null) {
            jar.index()
                    .versionedStream()
                    .map(JarEntry::getName)
                    .filter(name -> name.endsWith(".class") && !name.endsWith("-info.class") && !name.startsWith(API))
                    .forEach(name -> survey(jar, name));
        }
    }

    private void survey(JobJar jar, String name) {
        try (InputStream own = requireNonNull(jar.open(name));
                InputStream engines = Codecs.class.getClassLoader().getResourceAsStream(name)) {
            byte[] bytes = own.readAllBytes();
            if (shadowing == null
                    && engines != null
                    && ClassLoader.getPlatformClassLoader().getResource(name) == null
                    && !Arrays.equals(bytes, engines.readAllBytes())) {
                shadowing = name;
            }
            if (new String(bytes, ISO_8859_1).contains(CODECS)) {
                survey(ClassFile.of().parse(bytes));
            }
        } catch (IOException e) {
            throw JobCode.cannotLoad(jar.path().toString(), e);
        }
    }

    private void survey(ClassModel type) {
        String name = type.thisClass().asInternalName().replace('/', '.');
        for (PoolEntry constant : type.constantPool()) {
            usesJsonOrAvro |= isMethodOfCodecs(constant, "json") || isMethodOfCodecs(constant, "avro");
            if (constant instanceof MethodHandleEntry handle && isMethodOfCodecs(handle.reference(), "json")) {
                openCallers.add(name);
            }
        }
        type.methods().forEach(method -> method.code().ifPresent(code -> survey(code, name)));
    }

    private void survey(CodeModel code, String caller) {
        Set<Label> joins = code.elementStream()
                .flatMap(element ->
                        element instanceof BranchInstruction branch ? Stream.of(branch.target()) : Stream.empty())
                .collect(Collectors.toSet());
        List<CodeElement> all = code.elementStream()
                .filter(element -> element instanceof Instruction
                        || (element instanceof LabelTarget target && joins.contains(target.label())))
                .toList();
        for (int i = 1; i < all.size(); i++) {
            if (all.get(i) instanceof InvokeInstruction call && isMethodOfCodecs(call.method(), "json")) {
                if (all.get(i - 1) instanceof ConstantInstruction argument
                        && argument.constantValue() instanceof ClassDesc type) {
                    jsonClasses.add(type.descriptorString());
                } else {
                    openCallers.add(caller);
                }
            }
        }
    }

    private static boolean isMethodOfCodecs(PoolEntry constant, String name) {
        return constant instanceof MethodRefEntry method
                && method.owner().asInternalName().equals(CODECS)
                && method.name().equalsString(name);
    }

    boolean usesJsonOrAvro() {
        return usesJsonOrAvro;
    }

    /// The classes that call `Codecs.json` with a class that only running them would show.
    Set<String> openCallers() {
        return openCallers;
    }

    /// A class file of which the engine has another release. The engine's came first in 0.1.0, and the jar's does now.
    Optional<String> shadowing() {
        return Optional.ofNullable(shadowing);
    }

    /// Calls `Codecs.json` with each class that the jar names in such a call, wherever that is.
    void makeJsonCodecs(ClassLoader loader) {
        try {
            Method json = loader.loadClass(Codecs.class.getName()).getMethod("json", Class.class);
            for (String descriptor : jsonClasses) {
                json.invoke(
                        null,
                        MethodType.fromMethodDescriptorString("()" + descriptor, loader)
                                .returnType());
            }
        } catch (ReflectiveOperationException e) {
            throw JobCode.cannotLoad("the jar", requireNonNullElse(e.getCause(), e));
        }
    }
}
