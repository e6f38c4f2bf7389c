package dev.tidewater.internal.sharing;

import static dev.tidewater.internal.sharing.SharedValueTest.whole;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.internal.graph.Rules;
import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Hashtable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/// A copy behaves as the original would have, or is refused.
class FaithfulCopyTest {
    private record Pair(Object first, Object second) {}

    private record Hashed(Map<Integer, Integer> map, Set<Integer> set) {
        static Hashed of(int seed) {
            Random random = new Random(seed);
            Hashed hashed = new Hashed(
                    new HashMap<>(random.nextInt(200), random.nextInt(1, 5) / 4f),
                    new HashSet<>(random.nextInt(200), random.nextInt(1, 5) / 4f));
            return hashed.add(random.nextInt(20), seed);
        }

        Hashed add(int count, int seed) {
            new Random(seed).ints(count, 0, 5000).forEach(key -> {
                map.put(key, key);
                set.add(key);
            });
            return this;
        }
    }

    @Test
    void aViewIsNotSeparatedFromWhatItShows() {
        List<String> items = new ArrayList<>(List.of("tea", "cup", "pot"));
        NavigableMap<String, Integer> prices = new TreeMap<>(Map.of("tea", 1, "cup", 2));
        Deque<String> queue = new ArrayDeque<>(items);
        Set<DayOfWeek> days = EnumSet.of(DayOfWeek.MONDAY);
        byte[] bytes = {1, 2};

        assertThat(List.of(
                        new Pair(items, items.subList(0, 1)),
                        new Pair(items, items.subList(1, 1)),
                        new Pair(items.reversed(), items),
                        new Pair(items.subList(0, 2), items.subList(1, 3)),
                        new Pair(items, Collections.unmodifiableList(items.subList(0, 1))),
                        new Pair(prices, prices.headMap("d")),
                        new Pair(prices.keySet(), prices.values()),
                        new Pair(prices, prices.entrySet().iterator().next()),
                        new Pair(queue, queue.reversed()),
                        new Pair(days, Collections.unmodifiableSet(days)),
                        new Pair(bytes, ByteBuffer.wrap(bytes))))
                .allSatisfy(pair -> assertThatIllegalArgumentException()
                        .isThrownBy(whole(pair)::copy)
                        .withMessageContaining("change a copy")
                        .havingCause()
                        .withMessageContaining("may be a view of"));
    }

    @Test
    void norIsItOnceTheOriginalHasChanged() {
        List<String> items = new ArrayList<>(List.of("tea", "cup"));
        var shared = whole(new Pair(items, items.subList(0, 1)));
        items.set(0, "first");

        assertThatIllegalArgumentException()
                .isThrownBy(shared::copy)
                .havingCause()
                .withMessageContaining("may be a view of");
    }

    @Test
    void aViewOfSomethingOutsideTheValueIsCopied() {
        List<String> items = new ArrayList<>(List.of("tea", "cup", "pot"));

        assertThat(List.of(
                        new Pair(items.subList(0, 2), new ArrayList<>(List.of("jam"))),
                        new Pair(items.subList(0, 1), items.subList(1, 3)),
                        new Pair(items, List.copyOf(items)),
                        new Pair(items, Collections.unmodifiableList(new ArrayList<>(items))),
                        new Pair(ByteBuffer.allocate(1), ByteBuffer.allocate(2))))
                .allSatisfy(
                        pair -> assertThat(whole(pair).copy()).isEqualTo(pair).isNotSameAs(pair));
    }

    @Test
    void hashTablesIterateAsIfNobodyElseHadChangedThem() {
        for (int each = 0; each < 200; each++) {
            int seed = each;
            AtomicReference<String> seen = new AtomicReference<>();

            Trials.run(
                    () -> {
                        var shared = whole(Hashed.of(seed));
                        shared.next().add(300, -1);
                        Hashed second = shared.next();
                        seen.set(second.toString() + second.add(seed, -2));
                    },
                    () -> true);

            assertThat(seen)
                    .hasValue(Hashed.of(seed).toString() + Hashed.of(seed).add(seed, -2));
        }
    }

    @Test
    void aWrapperKeepsTheComparatorAndTheBoundOfWhatItWraps() {
        Map<String, Integer> zones = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        zones.put("Airport", 900);
        Map<String, Integer> shielded = Collections.unmodifiableMap(zones);
        Set<String> latest =
                Collections.newSetFromMap(Collections.synchronizedMap(new LinkedHashMap<String, Boolean>() {
                    @Override
                    protected boolean removeEldestEntry(Map.Entry<String, Boolean> eldest) {
                        return size() > 2;
                    }
                }));
        latest.addAll(List.of("a", "b"));

        Set<String> copy = whole(latest).copy();
        copy.add("c");

        assertThat(copy).containsExactly("b", "c");
        assertThat(latest).containsExactly("a", "b");
        assertThat(whole(shielded).copy().get("AIRPORT")).isEqualTo(900);
        assertThatThrownBy(whole(shielded).copy()::clear).isInstanceOf(UnsupportedOperationException.class);
        assertThat(SharedValue.whole(shielded, Rules.FIFTH).copy().get("AIRPORT"))
                .as("a replay")
                .isNull();
    }

    @Test
    void aComparatorIsNotSeparatedFromWhatItReads() {
        Map<String, Integer> kph = new HashMap<>(Map.of("a", 80));
        Set<String> ranked =
                new TreeSet<>(Comparator.<String, Integer>comparing(kph::get).reversed());

        assertThatIllegalArgumentException()
                .isThrownBy(whole(new Pair(kph, ranked))::copy)
                .havingCause()
                .withMessageContaining("a comparator reads a java.util.HashMap");
        assertThat(whole(ranked).copy()).isNotSameAs(ranked);
    }

    private static final class Invoice {
        private final String id;
        private final Set<Line> lines = new HashSet<>();

        Invoice(String id) {
            this.id = id;
        }
    }

    private record Line(Invoice invoice) {
        @Override
        public int hashCode() {
            return Objects.hashCode(invoice.id);
        }
    }

    @Test
    void anElementThatHashesByItsHolderIsFoundAgain() {
        Invoice invoice = new Invoice("i1");
        invoice.lines.add(new Line(invoice));

        Invoice copy = whole(invoice).copy();

        assertThat(copy.lines.add(new Line(copy))).isFalse();
    }

    @Test
    void aConcurrentMapIteratesAsItsOriginal() {
        Map<Integer, Integer> wide = new ConcurrentHashMap<>(1_000);
        wide.putAll(Map.of(3, 0, 17, 0));

        assertThat(whole(wide).copy().keySet()).as("the copy's order").containsExactlyElementsOf(wide.keySet());
    }

    @Test
    void soDoesAConcurrentSetOfAnyCapacity() {
        for (int capacity = 1; capacity < 600; capacity += 7) {
            Set<Integer> original = ConcurrentHashMap.newKeySet(capacity);
            original.addAll(List.of(515, 3, 17, 258, 35, 130, 64));

            assertThat(whole(original).copy()).isNotSameAs(original).containsExactlyElementsOf(original);
        }
    }

    private static final class Tally extends HashMap<Integer, Integer> {
        private final String unit = "kg";

        Tally(int capacity) {
            super(capacity);
        }

        @Override
        public String toString() {
            return super.toString() + unit;
        }
    }

    @Test
    @SuppressWarnings("JdkObsolete") // Users' classes have them.
    void andAHashtableOrASubclassWhoseKeysCollide() {
        List<IntFunction<Map<Integer, Integer>>> kinds =
                List.of(Hashtable::new, Tally::new, size -> Collections.synchronizedMap(new Hashtable<>(size)));
        for (var kind : kinds) {
            for (int capacity = 1; capacity < 200; capacity += 3) {
                int size = capacity;
                AtomicReference<String> seen = new AtomicReference<>();

                Trials.run(
                        () -> {
                            var shared = whole(filled(kind.apply(size), 20));
                            filled(shared.next(), 21);
                            seen.set(shared.next().toString());
                        },
                        () -> true);

                assertThat(seen).hasValue(filled(kind.apply(size), 20).toString());
            }
        }
    }

    private static Map<Integer, Integer> filled(Map<Integer, Integer> map, int count) {
        new Random(1).ints(count, 0, 5000).forEach(key -> map.put(key, key));
        return map;
    }

    @Test
    void aWeakMapIsRefused() {
        Map<String, Integer> weak = new WeakHashMap<>(Map.of("tea", 0));

        assertThatIllegalArgumentException().isThrownBy(whole(weak)::copy).withMessageContaining("change a copy");
        assertThat(SharedValue.whole(weak, Rules.SIXTH).copy()).as("a replay").isEqualTo(weak);
    }
}
