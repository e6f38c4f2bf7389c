package dev.tidewater.node.job;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Use;
import dev.tidewater.internal.graph.Rules;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NullLookupsTest {
    public static final class Lookups implements Supplier<List<BooleanSupplier>> {
        @Override
        public List<BooleanSupplier> get() {
            return List.of(
                    () -> Set.of("a").contains(null),
                    () -> Stream.of(List.of("a")).map(Set::copyOf).anyMatch(set -> set.contains(null)),
                    () -> Map.of("a", 1).getOrDefault(null, 0) == 1,
                    () -> Map.copyOf(Map.of("a", 1)).get(null) != null,
                    () -> Map.ofEntries(Map.entry("a", 1)).containsKey(null),
                    () -> Stream.of("a").collect(toUnmodifiableSet()).contains(null),
                    () -> Stream.of("a")
                            .collect(toUnmodifiableMap(key -> key, key -> key))
                            .containsValue(null));
        }
    }

    @SuppressWarnings("unchecked")
    private static List<BooleanSupplier> rewritten(int rules) throws Exception {
        try (InputStream in = Lookups.class.getResourceAsStream("NullLookupsTest$Lookups.class")) {
            byte[] bytes = new OrderRewriter(rules).rewrite(in.readAllBytes());
            Class<?> type = new ClassLoader(Lookups.class.getClassLoader()) {
                final Class<?> defined = defineClass(null, bytes, 0, bytes.length);
            }.defined;
            return ((Supplier<List<BooleanSupplier>>) type.getConstructor().newInstance()).get();
        }
    }

    @Test
    void aWorkerRefusesThemAsPlainJavaDoes() throws Exception {
        assertThat(Stream.concat(new Lookups().get().stream(), rewritten(Rules.NEWEST).stream()))
                .allSatisfy(lookup -> assertThatNullPointerException().isThrownBy(lookup::getAsBoolean));
    }

    @Test
    void earlierInputReplaysAsItRan() throws Exception {
        assertThat(rewritten(Rules.FIFTH)).noneMatch(BooleanSupplier::getAsBoolean);
    }

    record Tariff(Set<String> kinds, Map<String, Integer> rates) {}

    @Test
    void stateCanHoldSuchSetsAndMaps() {
        Codec<Tariff> codec = Codecs.json(Tariff.class).forUse(Use.STORED);
        Tariff tariff =
                new Tariff(FixedOrderLookups.strict(Set.of("toll")), FixedOrderLookups.strict(Map.of("EUR", 1)));

        assertThat(Codecs.decode(codec, Codecs.encode(codec, tariff)))
                .isEqualTo(new Tariff(Set.of("toll"), Map.of("EUR", 1)));
    }
}
