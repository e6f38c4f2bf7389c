package dev.tidewater.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tidewater.api.Samples.Box;
import dev.tidewater.api.Samples.Color;
import dev.tidewater.internal.graph.Rules;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/// What `Codecs.json` keeps in state comes back as it was put, or is refused.
class StoredObjectsTest {
    static class Sum {
        private long sum;

        public long getSum() {
            return sum;
        }
    }

    static final class Mean extends Sum {
        private final long count;

        Mean(long sum, long count) {
            ((Sum) this).sum = sum;
            this.count = count;
        }

        public double getMean() {
            return (double) getSum() / count;
        }
    }

    record Held(Sum sum) {}

    record Words(Collection<String> words) {}

    record Counts(Map<String, Integer> counts) {}

    record Colors(Set<Color> colors) {}

    record Concurrent(ConcurrentHashMap<Samples.Leaf, Long> counts) {}

    record Anything(Object value) {}

    record Hidden(@JsonIgnore long secret, @JsonIgnore Runnable helper) {}

    record Chain(Chain next) {}

    record Choice(Either<Long, List<String>> either) {}

    @Property(tries = 300, seed = "1")
    void randomValuesComeBack(@ForAll long seed) {
        for (Class<?> type : Samples.TYPES) {
            Object value = new Samples(seed).of(type);
            Codec<Object> codec = Erasure.erase(Codecs.json(type).forUse(Use.STORED));
            byte[] bytes = Codecs.encode(codec, value);
            Object back = Codecs.decode(codec, bytes);
            assertThat(Samples.contents(back)).isEqualTo(Samples.contents(value));
            assertThat(Codecs.encode(codec, back)).isEqualTo(bytes);
        }
    }

    @Test
    void everyFieldIsKept() {
        assertThat(stored(new Mean(60, 3)).getMean()).isEqualTo(20);
        assertThat(stored(new Hidden(7, null))).isEqualTo(new Hidden(7, null));
        assertThatIllegalArgumentException().isThrownBy(() -> stored(new Hidden(7, () -> {})));
        assertThat(Rules.during(3, () -> stored(new Hidden(7, () -> {})))).isEqualTo(new Hidden(7, null));
        for (Object value : List.of(
                new Counts(Map.of("\ud800", 1)),
                new Top(List.of(Map.entry("a", 1L))),
                new Choice(new Either.Left<>(1L)),
                new Choice(new Either.Right<>(List.of("a"))),
                new Concurrent(new ConcurrentHashMap<>(Map.of(new Samples.Leaf("a", 1), 2L))))) {
            assertThat(stored(value)).isEqualTo(value);
        }
    }

    @Test
    void anUndeclaredValueKeepsItsClass() {
        for (Object value :
                List.of(1L, 1, 1f, 'c', new BigDecimal("1.50"), Instant.EPOCH, Set.of(1L), Map.of(1L, List.of(2.0)))) {
            assertThat(stored(new Anything(value)).value).isEqualTo(value);
        }
        Codec<JsonNode> json = Codecs.json(JsonNode.class);
        JsonNode tree = Codecs.decode(json, "{\"b\":[1.50,null,true],\"a\":12345678901234567890}".getBytes(UTF_8));
        Codec<JsonNode> state = json.forUse(Use.STORED);
        assertThat(Codecs.decode(state, Codecs.encode(state, tree)))
                .hasToString("{\"b\":[1.50,null,true],\"a\":12345678901234567890}");
    }

    @Test
    void aCollectionGoesOnAsIfItHadNotBeenStored() {
        List<Supplier<Collection<String>>> kinds = List.of(
                ArrayList::new,
                ArrayDeque::new,
                LinkedHashSet::new,
                TreeSet::new,
                PriorityQueue::new,
                () -> new TreeSet<>(Collections.reverseOrder()),
                () -> new PriorityQueue<>(Comparator.<String>reverseOrder()));
        for (Supplier<Collection<String>> kind : kinds) {
            Collection<String> plain = kind.get();
            Words words = new Words(kind.get());
            for (String word : List.of("shop", "home", "cart", "shop", "zoo", "basket")) {
                plain.add(word);
                words = stored(words);
                words.words.add(word);
                assertThat(words.words).containsExactlyElementsOf(plain).hasSameClassAs(plain);
            }
        }
    }

    @Test
    void aMapGoesOnAsIfItHadNotBeenStored() {
        List<Supplier<Map<String, Integer>>> kinds =
                List.of(LinkedHashMap::new, TreeMap::new, () -> new LinkedHashMap<>(4, 1, true));
        for (Supplier<Map<String, Integer>> kind : kinds) {
            Map<String, Integer> plain = kind.get();
            Counts counts = new Counts(kind.get());
            for (String word : List.of("shop", "home", "shop", "cart")) {
                plain.merge(word, 1, Integer::sum);
                counts = stored(counts);
                counts.counts.merge(word, 1, Integer::sum);
                assertThat(counts.counts).containsExactlyEntriesOf(plain);
            }
        }
    }

    @Test
    void hashesDecideNoOrder() {
        assertThat(stored(new Colors(Set.of(Color.values()))).colors).containsExactly(Color.values());
        assertThat(stored(new Colors(EnumSet.of(Color.BLUE))).colors).isInstanceOf(EnumSet.class);
        Words words = stored(new Words(new HashSet<>(List.of("pear", "fig", "banana"))));
        words.words.add("apple");
        assertThat(stored(words).words).containsExactly("apple", "banana", "fig", "pear");
        assertThat(stored(new Counts(new HashMap<>(Map.of("b", 1, "aa", 2))))
                        .counts
                        .keySet())
                .containsExactly("aa", "b");
        Words shielded = new Words(Collections.unmodifiableSet(new LinkedHashSet<>(List.of("b", "a"))));
        assertThat(stored(shielded).words).containsExactly("b", "a");
    }

    @Test
    void aValueThatWouldChangeIsRefused() {
        refused(new Held(new Mean(1, 1)), "Mean cannot be stored as Sum");
        refused(new Anything(new Chain(null)), "Chain cannot be stored as Object");
        refused(new Words(new TreeSet<>(Comparator.comparingInt(String::length))), "comparator");
        refused(new Counts(new LinkedHashMap<>() {}), "cannot be stored as Map");
        List<Object> loop = new ArrayList<>();
        loop.add(loop);
        refused(new Anything(loop), "more than 200 deep");
    }

    @Test
    void depthHasAFixedLimit() {
        Chain chain = null;
        for (int depth = 0; depth < Nesting.LIMIT; depth++) {
            chain = new Chain(chain);
        }
        assertThat(stored(chain)).isEqualTo(chain);
        refused(new Chain(chain), "more than 200 deep");
    }

    static final class Ranked {
        final Set<String> byLength = new TreeSet<>(Comparator.comparingInt(String::length));
    }

    record Top(List<Map.Entry<String, Long>> entries) {}

    interface Open {}

    record HasOpen(List<Open> all) {}

    record HasCalendar(Calendar when) {}

    record HasQueue(Queue<Thread> threads) {}

    @SuppressWarnings("ClassCanBeStatic")
    final class Inner {
        Object outer() {
            return StoredObjectsTest.this;
        }
    }

    @Test
    void aTypeThatCannotBeStoredRefusesTheJob() {
        Map.<Class<?>, String>of(
                        HasOpen.class,
                        "Make it sealed",
                        HasCalendar.class,
                        "field 'when' of HasCalendar",
                        HasQueue.class,
                        "java.lang.Thread cannot be stored",
                        Box.class,
                        "type arguments are unknown",
                        Ranked.class,
                        "comparator cannot be stored",
                        Inner.class,
                        "Make it a static class")
                .forEach((type, advice) -> assertThatIllegalArgumentException()
                        .isThrownBy(() -> Jobs.holding(Codecs.listOf(Codecs.json(type))))
                        .withMessageContainingAll("in state 's' of operator 'p'", advice));
    }

    private static <T> T stored(T value) {
        Codec<T> codec = Erasure.erase(new ValueState<>("s", Codecs.json(value.getClass())).codec());
        return Codecs.decode(codec, Codecs.encode(codec, value));
    }

    private static void refused(Object value, String reason) {
        assertThatIllegalArgumentException().isThrownBy(() -> stored(value)).withMessageContaining(reason);
    }
}
