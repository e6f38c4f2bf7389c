package dev.tidewater.internal.graph;

import dev.tidewater.api.Form;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/// The fields that one version's JSON passes over, though no annotation says so. Only a job from before 0.6.0 has any.
/// Such a field may be a secret or a slip, and only the job's author can tell which, so it is reported.
public final class HiddenFields {
    private static final String PROBLEM = "the job's JSON passes over a field: ";

    private static final Set<ClassLoader> TOLERANT =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));
    private static final Map<ClassLoader, Set<String>> MET = Collections.synchronizedMap(new WeakHashMap<>());

    private final List<String> declared;
    private final ClassLoader loader;

    public HiddenFields(Graph version) {
        declared = JobEnvironment.callWith(version.loader(), () -> declaredIn(version));
        loader = version.loader();
    }

    /// Those in the classes that its sources, tables and sinks name.
    public static List<String> declaredIn(Graph version) {
        List<Form.Flaw> ofKeysAndState = CodecFlaws.inOwnBytes(version);
        return CodecFlaws.in(version).stream()
                .filter(flaw -> !ofKeysAndState.contains(flaw))
                .map(Form.Flaw::text)
                .filter(text -> text.endsWith("@JsonIgnore"))
                .toList();
    }

    /// Lets a new loader's classes be written without such fields, as they were before, also where nothing names them.
    public static void tolerateIn(ClassLoader jar) {
        TOLERANT.add(jar);
    }

    public static boolean areToleratedIn(Class<?> type) {
        return TOLERANT.contains(type.getClassLoader());
    }

    /// For a codec to call when it first writes a class without them.
    public static void note(Class<?> type, String flaw) {
        MET.computeIfAbsent(type.getClassLoader(), _ -> new ConcurrentSkipListSet<>())
                .add(flaw);
    }

    /// Each version of a jar has a loader of its own.
    public boolean areOf(Graph version) {
        return loader.equals(version.loader());
    }

    /// Names those that are declared, and those of the subclasses that this process has written.
    public List<String> problems() {
        Stream<String> met = MET.getOrDefault(loader, Set.of()).stream()
                .filter(flaw -> declared.stream().noneMatch(known -> known.endsWith(flaw)));
        return Stream.concat(declared.stream(), met).map(PROBLEM::concat).toList();
    }
}
