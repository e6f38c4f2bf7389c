package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Date;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// In every use, a value of a random class comes back behaving as it did, or is refused. In keys and state, flaws that
/// are tolerated excuse nothing, since a running job goes on with them. `-Dclasses.seed=N` tries other classes.
class GeneratedClassesTest {
    private static final long SEED = Long.getLong("classes.seed", 1);
    private static final int CLASSES = 250;
    private static final String HIDDEN = "hidden ";

    @Test
    void aValueIsKeptOrRefused(@TempDir Path folder) throws Exception {
        ClassGenerator generator = new ClassGenerator(SEED);
        List<ClassGenerator.Value> values =
                Stream.generate(() -> generator.object(2)).limit(CLASSES).toList();
        Path source = Files.writeString(folder.resolve("Generated.java"), generator.source("Generated", values));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", source.toString()))
                .isZero();

        Map<Use, Integer> kept = new EnumMap<>(Use.class);
        try (URLClassLoader loader = new URLClassLoader(
                new URL[] {folder.toUri().toURL()}, getClass().getClassLoader())) {
            for (int i = 0; i < CLASSES; i++) {
                Method maker = loader.loadClass("Generated").getMethod("value" + i);
                for (Use use : Use.values()) {
                    Codec<Object> codec =
                            Erasure.erase(Codecs.json(maker.getReturnType()).forUse(use));
                    if (codec.storedForm().flaws().stream().allMatch(Form.Flaw::tolerated)
                            && isKept(codec, use, values.get(i), maker.invoke(null))) {
                        kept.merge(use, 1, Integer::sum);
                    }
                }
            }
        }
        assertThat(kept)
                .hasSize(Use.values().length)
                .allSatisfy((_, count) -> assertThat(count).isGreaterThan(CLASSES / 3));
    }

    /// False if it is refused. Once a class has passed, sources and sinks may refuse only a value with a hidden field.
    private static boolean isKept(Codec<Object> codec, Use use, ClassGenerator.Value generated, Object value) {
        String what = "%s with seed %d: %s".formatted(use, SEED, generated);
        switch (use) {
            case SINK -> {
                String json;
                try {
                    json = new String(Codecs.encode(codec, value), UTF_8);
                } catch (IllegalArgumentException e) {
                    assertThat(e).as(what).hasMessageContaining("JSON would drop");
                    assertThat(describe(value, false)).as(what).contains(HIDDEN);
                    return false;
                }
                generated.marks().forEach(mark -> assertThat(json).as(what).contains(mark));
            }
            case SOURCE -> {
                if (generated.json() == null) {
                    return false;
                }
                if (codec.storedForm().flaws().stream()
                        .anyMatch(flaw -> flaw.text().startsWith("JSON would never set"))) {
                    assertThat(describe(value, false)).as(what).contains(HIDDEN);
                    return false;
                }
                Object read = Codecs.decode(codec, generated.json().getBytes(UTF_8));
                assertThat(describe(read, false)).as(what).isEqualTo(describe(value, false));
            }
            case KEY, STORED -> {
                byte[] bytes;
                try {
                    bytes = Codecs.encode(codec, value);
                } catch (IllegalArgumentException _) {
                    return false;
                }
                assertThat(describe(Codecs.decode(codec, bytes), use == Use.STORED))
                        .as(what)
                        .isEqualTo(describe(value, use == Use.STORED));
            }
        }
        return true;
    }

    /// @param behaves whether the order and lookups of sets and maps count, of which JSON says nothing
    private static String describe(@Nullable Object value, boolean behaves) {
        return switch (value) {
            case null -> "null";
            case Optional<?> maybe -> "maybe " + describe(maybe.orElse(null), behaves);
            case Date date -> date.toInstant().toString();
            case List<?> list ->
                list.stream().map(each -> describe(each, behaves)).toList().toString();
            case Set<?> set -> {
                Stream<String> all = set.stream().map(String::valueOf);
                boolean isOrdered = behaves && set.spliterator().hasCharacteristics(Spliterator.ORDERED);
                yield (isOrdered ? all : all.sorted()).toList() + (behaves ? lookups(set, set::contains) : "");
            }
            case Map<?, ?> map -> {
                Map<String, String> entries = new TreeMap<>();
                map.forEach((key, each) -> entries.put(key.toString(), describe(each, behaves)));
                yield entries
                        + describe(map.keySet(), behaves)
                        + (behaves
                                ? lookups(map.keySet(), key -> map.get(key) != null) + describe(map.keySet(), true)
                                : "");
            }
            default -> value.getClass().getClassLoader() == null ? value.toString() : fieldsOf(value, behaves);
        };
    }

    /// Tries an equal copy of each key, and one in capitals.
    private static String lookups(Set<?> keys, Predicate<Object> finds) {
        return keys.stream().map(String::valueOf).sorted().toList().stream()
                .map(key -> finds.test(new String(key.toCharArray())) + "/" + finds.test(key.toUpperCase(Locale.ROOT)))
                .toList()
                .toString();
    }

    private static String fieldsOf(Object value, boolean behaves) {
        StringJoiner fields = new StringJoiner(", ", value.getClass().getSimpleName() + "(", ")");
        for (Field field : value.getClass().getDeclaredFields()) {
            field.setAccessible(true);
            try {
                fields.add((isHidden(field) ? HIDDEN : "") + describe(field.get(value), behaves));
            } catch (IllegalAccessException e) {
                throw new LinkageError(e.getMessage(), e);
            }
        }
        return fields.toString();
    }

    private static boolean isHidden(Field field) {
        Class<?> owner = field.getDeclaringClass();
        return !owner.isRecord()
                && !Modifier.isPublic(field.getModifiers())
                && !field.isAnnotationPresent(JsonProperty.class)
                && Stream.of(owner.getMethods())
                        .noneMatch(method -> method.getName().equalsIgnoreCase("get" + field.getName()));
    }
}
