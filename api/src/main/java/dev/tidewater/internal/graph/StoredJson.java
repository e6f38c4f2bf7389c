package dev.tidewater.internal.graph;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/// Compares two versions of a job by the JSON that Tidewater 0.1.0 stored. No migration rewrites that, so every later
/// version has to read it as well.
public final class StoredJson {
    private static final ScopedValue<Boolean> ASKED = ScopedValue.newInstance();

    private static final Set<ClassLoader> WITH_PLAIN_SETS =
            Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

    private StoredJson() {}

    /// Has the codecs of a new loader's classes write a character beyond U+FFFF in a set as that release did, which did
    /// not escape it there. A key would not find its state otherwise.
    public static void keepSetsPlain(ClassLoader jar) {
        WITH_PLAIN_SETS.add(jar);
    }

    /// Whether such a class is calling.
    public static boolean hasPlainSets() {
        return !WITH_PLAIN_SETS.isEmpty()
                && StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                        .walk(frames -> frames.anyMatch(frame -> WITH_PLAIN_SETS.contains(
                                frame.getDeclaringClass().getClassLoader())));
    }

    /// Whether a codec is to give the form of that JSON instead of its own.
    public static boolean isAsked() {
        return ASKED.isBound();
    }

    /// Says why `next` cannot take over what `old` stored under that release, in a sentence for each reason.
    public static List<String> obstacles(Graph old, Graph next) {
        List<String> obstacles = shapeOf(old).obstaclesTo(shapeOf(next));
        return !obstacles.isEmpty() || new GraphChange(old, next, Set.of()).keepsPlaces()
                ? obstacles
                : List.of(
                        "stages, sinks or operators have come, gone or moved: leave that to an upgrade after the migration");
    }

    /// The same for a restore; see [GraphShape#obstaclesToRestoring].
    public static List<String> obstaclesToRestoring(Graph old, Graph next, Set<String> dropped) {
        return shapeOf(old).obstaclesToRestoring(shapeOf(next), Set::of, dropped);
    }

    private static GraphShape shapeOf(Graph graph) {
        GraphShape shape = ScopedValue.where(ASKED, true).call(() -> GraphShape.of(graph));
        return new GraphShape(shape.version(), shape.job(), shape.stages(), List.of());
    }
}
