package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentTest {
    private final Moment moment = new Moment(1);

    /// Only the first of some equal entries has an outcome, so equal entries must keep their order.
    @ParameterizedTest
    @ValueSource(ints = {1, 511, 512, 513, 1024, 5_000})
    void sortsStablyInBoundedStepsEvenIfEntriesComeMeanwhile(int count) {
        Random random = new Random(count);
        List<byte[]> added = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            added.add(new byte[] {(byte) random.nextInt(), (byte) random.nextInt(2)});
            moment.add(added.getLast());
            for (int steps = random.nextInt(100) == 0 ? random.nextInt(30) : 0; steps > 0; steps--) {
                moment.sortStep();
            }
        }
        sort();

        added.sort(Arrays::compareUnsigned);
        assertThat(moment.rest())
                .zipSatisfy(added, (got, due) -> assertThat(got).isSameAs(due));
    }

    @Test
    void findsEachOfAKeysWaitingEntriesOnce() {
        List.of(bytes(3, 0), bytes(2, 9), bytes(2, 1), bytes(2, 5), bytes(1, 0), bytes(2, 5))
                .forEach(moment::add);
        sort();
        moment.removeFirst();
        moment.removeFirst();

        for (int tag : new int[] {5, 9}) {
            int waiting = moment.firstWaiting(bytes(2));
            assertThat(moment.entry(waiting)).isEqualTo(bytes(2, tag));
            moment.setOutcome(waiting, new Outcome.Ran(bytes(tag)));
        }
        assertThat(moment.firstWaiting(bytes(2))).isNegative();
        assertThat(moment.firstWaiting(bytes(1))).isNegative();
        assertThat(moment.firstWaiting(bytes(4))).isNegative();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 512, 513, 3_000})
    void outcomesStayWithTheirEntriesWhenMoreAreSortedIn(int more) {
        Random random = new Random(more);
        IdentityHashMap<byte[], Outcome> outcomes = new IdentityHashMap<>();
        for (int round = 0; round < 3; round++) {
            random.ints(more, 0, 1 << 12).forEach(value -> moment.add(bytes(value >> 8, value)));
            sort();
            for (int index = 0; index < moment.size(); index++) {
                assertThat(moment.outcome(index)).isSameAs(outcomes.get(moment.entry(index)));
                if (random.nextBoolean()) {
                    Outcome outcome = new Outcome.Ran(bytes());
                    outcomes.put(moment.entry(index), outcome);
                    moment.setOutcome(index, outcome);
                }
            }
        }
    }

    @Test
    void refusesAnEntryOnceItHasBegun() {
        moment.add(bytes(1));
        sort();
        moment.removeFirst();

        assertThatThrownBy(() -> moment.add(bytes(2))).isInstanceOf(AssertionError.class);
    }

    private void sort() {
        while (!moment.isSorted()) {
            assertThat(moment.sortStep()).isBetween(1, 512);
        }
    }

    private static byte[] bytes(int... values) {
        byte[] bytes = new byte[values.length];
        for (int i = 0; i < values.length; i++) {
            bytes[i] = (byte) values[i];
        }
        return bytes;
    }
}
