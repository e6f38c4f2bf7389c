package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidewater.core.log.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentTest {
    private record Added(Slice entry, Slice output) {}

    private final Moment moment = new Moment(1);

    /// Only the first of some equal entries has an outcome, so equal entries must keep their order. None is a timer.
    @ParameterizedTest
    @ValueSource(ints = {1, 511, 512, 513, 1024, 5_000})
    void sortsStablyInBoundedStepsEvenIfEntriesComeMeanwhile(int count) {
        Random random = new Random(count);
        List<Added> added = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            added.add(add(random.nextInt() | 1, random.nextInt(2)));
            for (int steps = random.nextInt(100) == 0 ? random.nextInt(30) : 0; steps > 0; steps--) {
                moment.sortStep();
            }
        }
        sort();

        added.sort(Comparator.comparing(Added::entry, Entries::compare));
        for (int index = 0; index < count; index++) {
            assertThat(moment.entry(index).toArray())
                    .isEqualTo(added.get(index).entry().toArray());
            assertThat(moment.earlyOutput(index))
                    .isSameAs(added.get(index).output().array());
        }
    }

    @Test
    void findsEachOfAKeysWaitingEntriesOnce() {
        List.of(bytes(3, 0), bytes(2, 9), bytes(2, 1), bytes(2, 5), bytes(1, 0), bytes(2, 5))
                .forEach(moment::add);
        sort();
        moment.removeFirst(2);

        for (int tag : new int[] {5, 9}) {
            long waiting = moment.firstWaiting(bytes(2));
            assertThat(moment.entryIn(waiting).toArray()).containsExactly(2, tag);
            moment.setEarlyOutput(waiting, new byte[0]);
        }
        assertThat(moment.firstWaiting(bytes(2))).isNegative();
        assertThat(moment.firstWaiting(bytes(1))).isNegative();
        assertThat(moment.firstWaiting(bytes(4))).isNegative();
    }

    /// Passing each one that has run, for each next one, would take hours.
    @Test
    void findsAMillionTimersOfOneKeyInTurn() {
        int count = 1_000_000;
        for (int tag = 0; tag < count; tag++) {
            moment.add(Timers.entry(7, tag));
        }
        sort();

        for (int tag = 0; tag < count; tag++) {
            long place = moment.firstWaiting(Timers.prefix(7));
            assertThat(place).isEqualTo(moment.place(tag));
            moment.setEarlyOutput(place, new byte[0]);
        }
        assertThat(moment.firstWaiting(Timers.prefix(7))).isNegative();
    }

    @Test
    void keepsEntriesOfAnySizeForAReaderThatTookThemEarlier() {
        Random random = new Random(1);
        List<byte[]> added = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            added.add(new byte[1 + random.nextInt(1 << random.nextInt(18))]);
            random.nextBytes(added.getLast());
            moment.add(Slice.of(added.getLast()));
        }
        Iterable<Slice> earlier = moment.rest();
        for (int i = 0; i < 10_000; i++) {
            add(i >> 8, i);
        }
        sort();

        assertThat(earlier).map(Slice::toArray).containsExactlyElementsOf(added);
    }

    @ParameterizedTest
    @ValueSource(ints = {63, 64, 513, 20_000})
    void findsEveryWaitingTimerOfAKeyHoweverSortingAndIndexingAlternate(int count) {
        Random random = new Random(count);
        Map<Integer, SortedSet<Integer>> tags = new TreeMap<>();
        for (int i = 0; i < count; i++) {
            int key = random.nextInt(2 * count);
            int tag = random.nextInt(2);
            tags.computeIfAbsent(key, _ -> new TreeSet<>()).add(tag);
            moment.add(Timers.entry(key, tag));
            for (int steps = random.nextInt(300) == 0 ? random.nextInt(8) : 0; steps > 0; steps--) {
                var _ = random.nextBoolean() ? moment.sortStep() : moment.prepareStep();
            }
        }
        while (!moment.isPrepared()) {
            assertThat(moment.prepareStep()).isBetween(1, 512);
        }
        while (moment.size() > count / 2) {
            Entries first = new Entries();
            first.read(moment.entry(0));
            requireNonNull(tags.get(ByteBuffer.wrap(first.key.toArray()).getInt()))
                    .remove((int) first.tag);
            moment.removeFirst(moment.afterRepeats(0));
        }

        for (int key = 0; key < 2 * count; key++) {
            for (int tag : tags.getOrDefault(key, new TreeSet<>())) {
                long place = moment.firstWaiting(Timers.prefix(key));
                assertThat(moment.entryIn(place).toArray())
                        .isEqualTo(Timers.entry(key, tag).toArray());
                moment.setEarlyOutput(place, new byte[0]);
            }
            assertThat(moment.firstWaiting(Timers.prefix(key))).isNegative();
        }
    }

    @Test
    void refusesAnEntryOnceItHasBegun() {
        moment.add(bytes(1));
        sort();
        moment.removeFirst(1);

        assertThatThrownBy(() -> moment.add(bytes(2))).isInstanceOf(AssertionError.class);
    }

    /// Adds an entry with an early output that tells it from its equals.
    private Added add(int... values) {
        Added added = new Added(bytes(values), Slice.of(new byte[0]));
        moment.add(added.entry());
        moment.setEarlyOutput(moment.place(moment.size() - 1), added.output().array());
        return added;
    }

    private void sort() {
        while (!moment.isSorted()) {
            assertThat(moment.sortStep()).isBetween(1, 512);
        }
    }

    private static Slice bytes(int... values) {
        byte[] bytes = new byte[values.length];
        for (int i = 0; i < values.length; i++) {
            bytes[i] = (byte) values[i];
        }
        return Slice.of(bytes);
    }
}
