package dev.tidewater.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.FieldMask;
import dev.tidewater.internal.graph.CodecFlaws;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.internal.graph.Rules;
import java.time.DayOfWeek;
import java.util.AbstractQueue;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/// State goes on as a twin does that is never stored, or else is refused. Earlier rules write what they did.
@SuppressWarnings({"JdkObsolete", "IdentityHashMapBoxing"}) // Jobs use them all the same.
class StoredExactlyTest {
    record Numbers(Collection<Integer> all) {}

    record Table(Map<Integer, Integer> all) {}

    /// As libraries have.
    static final class LastTwo extends AbstractQueue<Integer> {
        private final Queue<Integer> kept = new ArrayDeque<>();

        @Override
        public boolean offer(Integer number) {
            if (kept.size() == 2) {
                kept.remove();
            }
            return kept.offer(number);
        }

        @Override
        public Integer poll() {
            return kept.poll();
        }

        @Override
        public Integer peek() {
            return kept.peek();
        }

        @Override
        public Iterator<Integer> iterator() {
            return kept.iterator();
        }

        @Override
        public int size() {
            return kept.size();
        }
    }

    private static final List<Supplier<Collection<Integer>>> KEPT = List.of(
            ArrayList::new,
            LinkedList::new,
            ArrayDeque::new,
            LinkedHashSet::new,
            TreeSet::new,
            PriorityQueue::new,
            CopyOnWriteArrayList::new,
            ConcurrentLinkedQueue::new,
            LinkedBlockingQueue::new,
            () -> new ConcurrentSkipListSet<>(Comparator.reverseOrder()),
            () -> new TreeSet<Integer>().descendingSet(),
            CopyOnWriteArraySet::new,
            () -> new LinkedHashSet<Integer>().reversed(),
            () -> new ArrayDeque<Integer>().reversed(),
            () -> Collections.newSetFromMap(new LinkedHashMap<>()),
            () -> Collections.newSetFromMap(new TreeMap<>()),
            () -> Collections.synchronizedSet(new LinkedHashSet<>()),
            () -> Collections.synchronizedSet(new TreeSet<>()),
            () -> Collections.synchronizedCollection(new LinkedHashSet<>()),
            () -> Collections.synchronizedList(new ArrayList<>()));

    private static final List<Supplier<Collection<Integer>>> ODD = List.of(
            LastTwo::new,
            PriorityBlockingQueue::new,
            () -> new ArrayBlockingQueue<>(2),
            () -> new LinkedBlockingDeque<>(3),
            () -> Collections.asLifoQueue(new ArrayDeque<>()),
            () -> new LinkedBlockingDeque<Integer>(3).reversed(),
            () -> Collections.synchronizedCollection(new LastTwo()),
            () -> Collections.newSetFromMap(new IdentityHashMap<>()),
            () -> Collections.newSetFromMap(new LinkedHashMap<>(4, 1, true)),
            () -> Collections.newSetFromMap(new LinkedHashMap<>() {
                @Override
                protected boolean removeEldestEntry(Map.Entry<Integer, Boolean> eldest) {
                    return super.size() > 2;
                }
            }));

    @Property(tries = 50, seed = "1")
    void aCollectionFollowsItsTwinOrIsRefused(@ForAll long seed) {
        KEPT.forEach(kind -> follow(kind, new Random(seed)));
        ODD.forEach(kind -> refused(new Numbers(kind.get()), "cannot be stored"));
    }

    private static void follow(Supplier<Collection<Integer>> kind, Random random) {
        Collection<Integer> twin = kind.get();
        Numbers numbers = new Numbers(kind.get());
        for (int step = 0; step < 20; step++) {
            numbers = stored(numbers);
            Integer number = random.nextInt(10);
            if (random.nextInt(4) > 0) {
                assertThat(numbers.all.add(number)).isEqualTo(twin.add(number));
            } else if (twin instanceof Queue<Integer> queue) {
                assertThat(((Queue<Integer>) numbers.all).poll()).isEqualTo(queue.poll());
            } else {
                assertThat(numbers.all.remove(number)).isEqualTo(twin.remove(number));
            }
            assertThat(numbers.all).containsExactlyElementsOf(twin);
        }
    }

    @Property(tries = 50, seed = "1")
    void aMapFollowsItsTwin(@ForAll long seed) {
        Random random = new Random(seed);
        for (Supplier<Map<Integer, Integer>> kind : List.<Supplier<Map<Integer, Integer>>>of(
                LinkedHashMap::new,
                ConcurrentSkipListMap::new,
                () -> new LinkedHashMap<Integer, Integer>().reversed(),
                () -> Collections.synchronizedMap(new LinkedHashMap<>()),
                () -> Collections.synchronizedMap(new LinkedHashMap<>(4, 1, true)),
                () -> new TreeMap<>(Comparator.reverseOrder()),
                () -> new LinkedHashMap<>(4, 1, true))) {
            Map<Integer, Integer> twin = kind.get();
            Table table = new Table(kind.get());
            for (int step = 0; step < 20; step++) {
                table = stored(table);
                int key = random.nextInt(6);
                assertThat(table.all.merge(key, step, Integer::sum)).isEqualTo(twin.merge(key, step, Integer::sum));
                assertThat(table.all).containsExactlyEntriesOf(twin);
            }
        }
    }

    record Words(Collection<String> all) {}

    record Shielded(Set<Integer> all) {
        Shielded {
            all = Collections.unmodifiableSet(all);
        }
    }

    @Test
    void whatCannotGrowOrHasNoOrderIsKept() {
        for (Collection<String> words : List.of(
                List.of("b", "a"),
                Set.of("a"),
                Arrays.asList("b", "a"),
                Collections.singleton("a"),
                new TreeMap<>(Map.of(1, "b", 2, "a")).values(),
                new HashMap<>(Map.of("a", 1)).keySet(),
                Collections.synchronizedSet(new HashSet<>(Set.of("a"))),
                FieldMask.newBuilder().addPaths("b").addPaths("a").build().getPathsList())) {
            assertThat(stored(new Words(words)).all).containsExactlyElementsOf(words);
        }
        for (Map<Integer, Integer> map : List.of(
                Map.of(1, 2),
                Collections.<Integer, Integer>emptyMap(),
                Collections.singletonMap(1, 2),
                new ConcurrentHashMap<>(Map.of(1, 2)),
                Collections.synchronizedMap(new HashMap<>(Map.of(1, 2))))) {
            assertThat(stored(new Table(map)).all).isEqualTo(map);
        }
        assertThat(stored(new Shielded(new HashSet<>(Set.of(2, 1)))).all).containsExactly(1, 2);
        refused(new Table(new IdentityHashMap<>()), "IdentityHashMap cannot be stored");
        refused(new Table(new LinkedHashMap<Integer, Integer>(4, 1, true).reversed()), "cannot be stored");
    }

    record Days(Set<DayOfWeek> all) {}

    @Test
    void aWrapperMayHoldWhatIsSerializedAsAProxy() {
        for (Set<DayOfWeek> days : List.of(EnumSet.of(DayOfWeek.MONDAY), Set.of(DayOfWeek.MONDAY))) {
            assertThat(stored(new Days(Collections.unmodifiableSet(days))).all).isEqualTo(days);
            assertThat(stored(new Days(Collections.synchronizedSet(days))).all).isEqualTo(days);
        }
        assertThat(stored(new Table(Collections.unmodifiableMap(Map.of(1, 2)))).all)
                .isEqualTo(Map.of(1, 2));
    }

    record Groups(Set<Shielded> all) {}

    record Listeners(CopyOnWriteArraySet<Integer> all) {}

    @Test
    void aWrapperHidesNeitherAnOrderNorItsLack() {
        Shielded hashed = new Shielded(new HashSet<>(Set.of(1)));
        Shielded linked = new Shielded(new LinkedHashSet<>(List.of(3, 2)));
        assertThat(stored(stored(new Groups(new HashSet<>(Set.of(hashed, linked))))).all)
                .containsExactlyInAnyOrder(hashed, linked);

        Set<Integer> concurrent = Collections.newSetFromMap(new ConcurrentHashMap<>());
        concurrent.addAll(List.of(16, 1));
        assertThat(stored(new Numbers(concurrent)).all).containsExactly(1, 16);
        assertThat(stored(new Listeners(new CopyOnWriteArraySet<>(List.of(2, 1)))).all)
                .containsExactly(2, 1);
    }

    /// An unmodifiable view, as a library has it.
    static final class View extends AbstractSet<Integer> {
        private final Set<Integer> inner;

        View(Set<Integer> inner) {
            this.inner = inner;
        }

        @Override
        public Iterator<Integer> iterator() {
            return inner.iterator();
        }

        @Override
        public Spliterator<Integer> spliterator() {
            return inner.spliterator();
        }

        @Override
        public int size() {
            return inner.size();
        }
    }

    record Viewed(Set<Integer> all) {
        Viewed {
            all = new View(all);
        }
    }

    record Views(Set<Viewed> all) {}

    @Test
    void aLibrarysViewsMayLieInAHashedSet() {
        Viewed hashed = new Viewed(new HashSet<>(Set.of(1)));
        Viewed linked = new Viewed(new LinkedHashSet<>(List.of(3, 2)));
        assertThat(stored(new Views(new HashSet<>(Set.of(hashed, linked)))).all)
                .containsExactlyInAnyOrder(hashed, linked);
    }

    record Ranked(ConcurrentSkipListSet<Integer> all) {}

    record Waiting(LinkedBlockingQueue<Integer> all) {}

    @Test
    void aDeclaredClassMustBeAsItsPlainConstructorMakesIt() {
        assertThat(stored(new Ranked(new ConcurrentSkipListSet<>(List.of(2, 1)))).all)
                .containsExactly(1, 2);
        refused(new Ranked(new ConcurrentSkipListSet<>(Comparator.reverseOrder())), "cannot be stored");
        refused(new Waiting(new LinkedBlockingQueue<>(2)), "cannot be stored");
    }

    record Ignored(
            @JsonIgnore JsonNode report,
            @JsonIgnore Object any,
            @JsonIgnore Number number,
            @JsonIgnore Map.Entry<String, Long> pair) {}

    private static final Ignored IGNORED = new Ignored(new TextNode("eco"), 1L, 2.5, Map.entry("a", 1L));

    static final class Locked {
        @JsonIgnore
        final Object lock = new Object();
    }

    @Test
    void ignoredFieldsAreKept() {
        assertThat(stored(IGNORED)).isEqualTo(IGNORED);
        assertThat(stored(new Locked()).lock).isNotNull();
    }

    record Cents(long amount) {
        Cents {
            amount *= 100;
        }
    }

    record Turned(List<Integer> all) {
        Turned {
            Collections.reverse(all);
        }
    }

    record Tidy(String name, List<Integer> all) {
        Tidy {
            name = name.strip();
            all = List.copyOf(all);
        }
    }

    record Swapped(long low, long high) {
        Swapped(long low, long high) {
            this.low = high;
            this.high = low;
        }
    }

    record Purse(double share, List<Optional<Cents[]>> coins) {}

    @Test
    void aConstructorThatChangesStoredValuesIsRefused() {
        refused(new Swapped(1, 2), "would come back changed");
        refused(new Purse(0.5, List.of(Optional.of(new Cents[] {new Cents(1)}))), "would come back changed");
        refused(new Cents(1), "would come back changed");
        refused(new Turned(new ArrayList<>(List.of(1, 2))), "would come back changed");
        assertThat(stored(new Tidy(" a", List.of(1)))).isEqualTo(new Tidy("a", List.of(1)));
    }

    record Language(Locale declared, Object any) {}

    @Test
    void aLocaleNeedsALanguageTag() {
        refused(new Language(Locale.of("en_US"), 1), "has no language tag");
        refused(new Language(Locale.US, Locale.of("en_US")), "has no language tag");
        assertThat(stored(new Language(Locale.US, Locale.ROOT))).isEqualTo(new Language(Locale.US, Locale.ROOT));
    }

    record Dice(@JsonIgnore Random random) {}

    static final class Bounded {
        final Queue<Long> atMostTwo = new ArrayBlockingQueue<>(2);
    }

    record Tags(LinkedHashSet<String> all) {}

    @Test
    void aNewFlawRefusesOnlyNewJobs() {
        Map.<State, String>of(
                        new ValueState<>("s", Codecs.json(Dice.class)), "make it transient",
                        new ValueState<>("s", Codecs.json(Bounded.class)), "field 'atMostTwo'",
                        new MapState<>("s", Codecs.json(Tags.class), Jobs.TEXT), "would be different keys")
                .forEach((state, advice) -> {
                    Graph existing = Jobs.holding(state);
                    assertThatIllegalArgumentException()
                            .isThrownBy(() -> CodecFlaws.refuseAny(existing))
                            .withMessageContaining(advice);
                });
    }

    @Test
    void earlierRulesWriteWhatTheyDidAndEitherReadsTheOther() {
        Codec<Ignored> third = Rules.during(3, () -> codecOf(IGNORED));
        Codec<Ignored> fourth = codecOf(IGNORED);
        assertThat(Codecs.encode(third, IGNORED)).containsExactly(1, 0, 0);
        assertThat(Codecs.decode(fourth, new byte[] {1, 0, 0})).isEqualTo(new Ignored(null, null, null, null));
        assertThat(Codecs.decode(third, Codecs.encode(fourth, IGNORED))).isEqualTo(IGNORED);
        assertThat(Rules.during(3, () -> stored(new Cents(1))).amount).isEqualTo(10_000);
        assertThat(Rules.during(3, () -> stored(new Numbers(new LastTwo()))).all)
                .isInstanceOf(ArrayDeque.class);
        for (Class<?> type : List.of(Ignored.class, Dice.class, Bounded.class)) {
            assertThat(Rules.during(
                            3, () -> Codecs.json(type).forUse(Use.STORED).storedForm()))
                    .isEqualTo(Codecs.json(type).forUse(Use.STORED).storedForm());
        }
    }

    private static <T> Codec<T> codecOf(T value) {
        return Erasure.erase(Codecs.json(value.getClass()).forUse(Use.STORED));
    }

    private static <T> T stored(T value) {
        Codec<T> codec = codecOf(value);
        return Codecs.decode(codec, Codecs.encode(codec, value));
    }

    private static void refused(Object value, String reason) {
        assertThatIllegalArgumentException().isThrownBy(() -> stored(value)).withMessageContaining(reason);
    }
}
