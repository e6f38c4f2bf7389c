package dev.tidewater.internal.graph;

import dev.tidewater.api.Use;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Collects the classes for which a job asks for `Codecs.json`, and what it uses them for.
public final class JsonUses {
    private static final ScopedValue<JsonUses> COLLECTING = ScopedValue.newInstance();

    /// How a job uses one class.
    ///
    /// @param uses empty if only the job's own code calls the codec
    /// @param losses why such a call could not write it
    public record Usage(Set<Use> uses, Set<String> losses) {}

    private final Map<Class<?>, Usage> found = new TreeMap<>(Comparator.comparing(Class::getName));

    /// Runs code that loads or defines a job, and takes note of its codecs.
    public <T> T during(Supplier<T> code) {
        return ScopedValue.where(COLLECTING, this).call(code::get);
    }

    /// For the codec to call.
    public static void note(Class<?> type, @Nullable Use use, List<String> losses) {
        if (COLLECTING.isBound()) {
            Usage usage = COLLECTING
                    .get()
                    .found
                    .computeIfAbsent(type, _ -> new Usage(EnumSet.noneOf(Use.class), new TreeSet<>()));
            Optional.ofNullable(use).ifPresent(usage.uses::add);
            usage.losses.addAll(losses);
        }
    }

    public Map<Class<?>, Usage> byClass() {
        return Collections.unmodifiableMap(found);
    }
}
