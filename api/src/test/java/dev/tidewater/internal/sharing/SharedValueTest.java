package dev.tidewater.internal.sharing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.google.protobuf.StringValue;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.guard.Guard;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedValueTest {
    static final class Link {
        private long amount = 1000;
        private final List<Object> next = new ArrayList<>();

        @Override
        public String toString() {
            return "link " + amount;
        }
    }

    record Order(int number, List<Link> links, Link constant) {
        Order {
            links = List.copyOf(links);
        }
    }

    @Test
    void noChangeReachesTheNextReaders() {
        check(new Link(), link -> link.amount++);
        check(new ArrayList<>(List.of("b", "a")), Collections::sort);
        check(Arrays.asList("b", "a"), Collections::sort);
        check(new HashMap<>(Map.of("a", new Link())), map -> map.values().forEach(link -> link.amount++));
        check(new ConcurrentHashMap<>(Map.of("a", 1)), map -> map.merge("a", 1, Integer::sum));
        check(Collections.synchronizedSet(new HashSet<>(List.of("a"))), Collection::clear);
        check(new ArrayDeque<>(List.of(1, 2)), ArrayDeque::remove);
        check(new ArrayBlockingQueue<>(2, false, List.of(1, 2)), ArrayBlockingQueue::remove);
        check(EnumSet.of(DayOfWeek.MONDAY), Collection::clear);
        check(Optional.of(new Link()), link -> link.orElseThrow().amount++);
        check(Map.entry("a", new Link()), entry -> entry.getValue().amount++);
        check(new StringBuilder("a"), text -> text.append("b"));
        check(new AtomicLong(), AtomicLong::incrementAndGet);
        check(new BitSet(), bits -> bits.set(3));
        check(new LongSummaryStatistics(), all -> all.accept(3));
        check(ByteBuffer.allocate(8), ByteBuffer::getInt);
        check(new int[][] {{1, 2}}, rows -> rows[0][1]++, Arrays::deepToString);
        check(JsonNodeFactory.instance.objectNode().put("a", 1), json -> json.remove("a"));
        check(StringValue.newBuilder().setValue("a"), builder -> builder.setValue("b"));
        var avro = new GenericData.Record(
                SchemaBuilder.record("R").fields().optionalInt("n").endRecord());
        check(avro, record -> record.put("n", 1));
    }

    @Test
    void aRemadeCollectionGoesOnAsItWouldHave() {
        var sorted = new TreeSet<>(Comparator.comparingInt(String::length));
        sorted.add("aaa");
        check(sorted, set -> set.add("b"), set -> set.comparator() + " " + set);
        var heap = new PriorityQueue<Integer>(Comparator.reverseOrder());
        heap.addAll(List.of(1, 3, 2));
        check(heap, PriorityQueue::remove, queue -> queue.comparator() + " " + queue);
        Map<Integer, Integer> latest = new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) {
                return size() > 1;
            }
        };
        latest.put(1, 1);
        check(latest, map -> map.put(2, 2), map -> map.getClass() + " " + map);
    }

    @Test
    void whatNobodyChangedKeepsItsIdentity() {
        Order order = new Order(7, List.of(new Link()), new Link());
        SharedValue<Order> shared = whole(order);
        assertThat(shared.next()).isSameAs(order);

        order.links.getFirst().amount = 5;

        assertThat(shared.next()).hasToString("Order[number=7, links=[link 1000], constant=link 1000]");
        assertThat(shared.next().constant).isSameAs(order.constant);
        assertThat(order.links.getFirst().amount).isEqualTo(5);
    }

    @Test
    void aCircleIsRemadeAsOne() {
        Link link = new Link();
        Order order = new Order(1, List.of(), link);
        link.next.add(order);
        SharedValue<Order> shared = whole(order);
        link.amount++;

        Order remade = shared.next();

        assertThat(remade.constant.amount).isEqualTo(1000);
        assertThat(remade.constant.next.getFirst()).isSameAs(remade);
    }

    record Pointing(Object table, Link own) {}

    /// Counts how often it is gone through.
    static final class Table extends HashMap<Integer, Link> {
        private static final long serialVersionUID = 1;
        private static final LongAdder WALKS = new LongAdder();

        Table(int size) {
            IntStream.range(0, size).forEach(key -> put(key, new Link()));
        }

        @Override
        public void forEach(BiConsumer<? super Integer, ? super Link> action) {
            WALKS.increment();
            super.forEach(action);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5_000, 300_000})
    void aTableThatOutlivesACallIsNotGoneThroughAgain(int size) {
        Table table = new Table(size);
        checkInOwnCall(table);
        Table.WALKS.reset();

        checkInOwnCall(table);

        assertThat(Table.WALKS.sum()).isZero();
    }

    @Test
    void aLargeValueIsKeptApartEachTimeThatOneCallEmitsIt() {
        Table table = new Table(5_000);
        assertThat(Guard.ofThisThread().run(() -> {
                    for (int emit = 0; emit < 3; emit++) {
                        check(table, map -> map.values().forEach(link -> link.amount++));
                    }
                }))
                .isNull();
    }

    record Endless(int depth, List<Endless> next) {
        static Endless at(int depth) {
            return new Endless(depth, Collections.unmodifiableList(new AbstractList<>() {
                @Override
                public Endless get(int index) {
                    return at(depth + 1);
                }

                @Override
                public int size() {
                    return 2;
                }
            }));
        }
    }

    @Test
    void aValueMayPointAtWhatIsVastOrNoData() {
        checkInOwnCall(Collections.nCopies(Integer.MAX_VALUE, "a"));
        checkInOwnCall(getClass().getClassLoader());
        checkInOwnCall(Thread.currentThread());
        checkInOwnCall(Endless.at(0));
    }

    @Test
    void aDeepListIsRemadeFromItsEnd() {
        Link end = new Link();
        Pointing head = new Pointing("none", end);
        for (int i = 0; i < 30_000; i++) {
            head = new Pointing(head, new Link());
        }
        SharedValue<Pointing> shared = whole(head);
        end.amount++;

        Pointing remade = shared.next();

        while (remade.table instanceof Pointing next) {
            remade = next;
        }
        assertThat(remade.own.amount).isEqualTo(1000);
    }

    @Test
    void anInputsOwnObjectIsRefusedIfItsChangesCannotBeSeen() {
        assertThat(inCall(() -> whole(new Pointing(List.of("a").iterator(), new Link()))))
                .hasMessageContainingAll("holds a java.util.", "unguarded()");
        assertThat(inCall(() -> whole(new int[2_000_000]))).hasMessageContainingAll("1000000", "unguarded()");
        assertThat(inCall(() -> whole(Endless.at(0)))).hasMessageContaining("unguarded()");
    }

    @Test
    void whatCannotBeRemadeIsRefusedOnlyIfItIsChanged() {
        checkRefusedIfChanged(
                () -> {
                    Link link = new Link();
                    return (Runnable) () -> link.amount++;
                },
                Runnable::run);
        checkRefusedIfChanged(LongAdder::new, LongAdder::increment);
        checkRefusedIfChanged(() -> new StringJoiner(","), joiner -> joiner.add("a"));
        checkRefusedIfChanged(IllegalStateException::new, thrown -> thrown.addSuppressed(new Error()));
        checkRefusedIfChanged(() -> new Doubled(1, new Link()), value -> value.link.amount++);
    }

    private static <T> void checkRefusedIfChanged(Supplier<T> maker, Consumer<T> change) {
        T value = maker.get();
        SharedValue<T> shared = whole(value);
        assertThat(shared.next()).isSameAs(value);
        change.accept(value);
        assertThatIllegalArgumentException().isThrownBy(shared::next).withMessageContaining("change a copy");
    }

    record Stamp(UUID id, Instant at, DayOfWeek day) {}

    record Payment(String account, long cents, Stamp stamp, StringValue note) {}

    @Test
    void onlyWhatCanChangeIsNoted() {
        Payment payment =
                new Payment("a", 1, new Stamp(new UUID(1, 2), Instant.EPOCH, DayOfWeek.MONDAY), StringValue.of("b"));
        assertThat(Natures.of(payment)).isEqualTo(Nature.Plain.IMMUTABLE);
        record Signals(Payment payment, Object price, Object order, Object values) {}
        int[] values = {1, 2};
        assertThat(Snapshot.of(
                        new Signals(payment, new BigDecimal("1.5"), Comparator.comparingInt(String::length), values)))
                .extracting(noted -> noted.object)
                .containsExactly((Object) values);
    }

    /// As the entries of Guava's immutable maps are.
    @SuppressWarnings("serial")
    static final class Bucket extends AbstractMap.SimpleImmutableEntry<String, List<Integer>> {
        final @Nullable Bucket next;

        Bucket(String key, @Nullable Bucket next) {
            super(key, new ArrayList<>(List.of(1)));
            this.next = next;
        }
    }

    @Test
    void aSubclassOfAnEntryIsGuarded() {
        Bucket last = new Bucket("b", null);
        var shared = whole(new Bucket("a", last));
        last.getValue().add(2);
        assertThat(shared.next() + " " + shared.next().next).isEqualTo("a=[1] b=[1]");
    }

    @Test
    @SuppressWarnings("ArrayRecordComponent")
    void theViewsInACopyShowItsReadersChanges() {
        record Basket(List<String> items, Map<String, Integer> prices, String[] notes, List<Collection<?>> views) {}
        List<String> items = new ArrayList<>();
        Map<String, Integer> prices = new TreeMap<>(Map.of("tea", 1));
        String[] notes = {"none"};
        var shared = whole(new Basket(
                items,
                prices,
                notes,
                List.of(
                        Collections.unmodifiableList(items),
                        Collections.unmodifiableSet(prices.keySet()),
                        prices.values(),
                        Arrays.asList(notes),
                        Collections.unmodifiableList(new ArrayList<>(items)))));
        items.add("first");
        prices.put("tea", 9);
        notes[0] = "first";

        for (Basket copy : List.of(shared.next(), shared.copy())) {
            assertThat(copy.views()).hasToString("[[], [tea], [1], [none], []]");
            copy.items().add("cup");
            copy.prices().put("cup", 2);
            copy.notes()[0] = "gift";
            assertThat(copy.views()).hasToString("[[cup], [cup, tea], [2, 1], [gift], []]");
        }
    }

    @Test
    void theFourthRulesLetPassWhatTheyCouldNotGuard() {
        Handout<Iterator<String>> shared =
                Fork.among(2, Rules.FOURTH).open(List.of("a", "b").iterator());
        assertThat(List.of(shared.next().next(), shared.next().next())).containsExactly("a", "b");
    }

    private static @Nullable Throwable inCall(Runnable call) {
        return Guard.ofThisThread().run(() -> Trials.run(call, () -> true));
    }

    private static void checkInOwnCall(Object table) {
        assertThat(inCall(() -> {
                    Link own = new Link();
                    var shared = whole(List.of(table, List.of(List.of(List.of(own)))));
                    own.amount++;
                    List<Object> remade = shared.next();
                    assertThat(remade.getLast()).hasToString("[[[link 1000]]]");
                    assertThat(System.identityHashCode(remade.getFirst())).isEqualTo(System.identityHashCode(table));
                }))
                .isNull();
    }

    record Doubled(int number, Link link) {
        Doubled {
            number *= 2;
        }
    }

    private static <T> void check(T value, Consumer<T> change) {
        check(value, change, String::valueOf);
    }

    private static <T> void check(T value, Consumer<T> change, Function<T, String> show) {
        String before = show.apply(value);
        List<SharedValue<T>> byRules =
                List.of(SharedValue.inPart(value), SharedValue.whole(value, Rules.FIFTH), whole(value));
        byRules.forEach(shared -> assertThat(shared.next()).isSameAs(value));
        for (int reader = 0; reader < 3 * byRules.size(); reader++) {
            T given = byRules.get(reader % byRules.size()).next();
            assertThat(show.apply(given)).isEqualTo(before);
            change.accept(given);
            assertThat(show.apply(given)).isNotEqualTo(before);
        }
    }

    static <T> SharedValue<T> whole(T value) {
        return SharedValue.whole(value, Rules.NEWEST);
    }
}
