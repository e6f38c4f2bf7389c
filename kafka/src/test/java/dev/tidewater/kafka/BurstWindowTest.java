package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;
import static dev.tidewater.kafka.LoopTime.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BurstWindowTest {
    private static final int BURST_BYTES = 8 << 20;

    private final BurstWindow window = new BurstWindow();
    private long nowNs = SECOND;
    /// A burst that is not known to be large has the least fair size.
    private long waitingBytes;

    /// Sends what the window admits, has it acknowledged after a while, and returns its size.
    private int trip(int bytes, long tripMs) {
        return trip(bytes, _ -> tripMs);
    }

    private int trip(int bytes, IntToLongFunction tripMs) {
        int admitted = window.admit(bytes, waitingBytes, nowNs);
        window.onSent(admitted);
        long sentNs = nowNs;
        nowNs += tripMs.applyAsLong(admitted) * MS;
        window.onReturned(admitted);
        window.onAcknowledged(sentNs, nowNs);
        return admitted;
    }

    private int trips(int count, long tripMs) {
        for (int i = 1; i < count; i++) {
            trip(BURST_BYTES, tripMs);
        }
        return trip(BURST_BYTES, tripMs);
    }

    /// Unlike a slow broker's trips, a queue's grow with what all writers send.
    private List<Integer> sizesBehindQueue(int msPerKib) {
        return IntStream.range(0, 300)
                .mapToObj(_ -> trip(BURST_BYTES, bytes -> 4 + (long) msPerKib * bytes / 1024))
                .toList();
    }

    private void learnUsualTrip(long tripMs) {
        for (int i = 0; i < 200; i++) {
            assertThat(trip(100, tripMs)).isEqualTo(100);
        }
    }

    @Test
    void doublesWhileNothingQueues() {
        learnUsualTrip(2);
        assertThat(trips(1, 3)).isEqualTo(BurstWindow.FIRST_BYTES);
        assertThat(trips(5, 3)).isEqualTo(32 * BurstWindow.FIRST_BYTES);
    }

    @Test
    void growsMoreGentlyWhereTripsAreLong() {
        learnUsualTrip(10);
        assertThat(trips(5, 10)).isBetween(2 * BurstWindow.FIRST_BYTES, 3 * BurstWindow.FIRST_BYTES);
    }

    @Test
    void holdsWhileAShortQueueStands() {
        learnUsualTrip(4);
        assertThat(trips(15, 10)).isEqualTo(BurstWindow.FIRST_BYTES);
    }

    @Test
    void aLargeBurstPassesAShortQueueInFewTrips() {
        learnUsualTrip(4);
        int count = 0;
        for (waitingBytes = BURST_BYTES; waitingBytes > 0; count++) {
            int sent = trip((int) waitingBytes, 10);
            assertThat(sent).isLessThanOrEqualTo(512 << 10);
            waitingBytes -= sent;
        }
        assertThat(count).isEqualTo(20);
    }

    @Test
    void aLargeBurstGivesWayToALongQueue() {
        learnUsualTrip(4);
        waitingBytes = BURST_BYTES;
        assertThat(sizesBehindQueue(3).subList(0, 5)).endsWith(BurstWindow.LEAST_BYTES);
    }

    @Test
    void singleSlowOrFastTripsChangeNothing() {
        learnUsualTrip(10);
        trips(5, 16);
        for (long tripMs : new long[] {25, 16, 8, 16, 16, 25, 9, 16}) {
            assertThat(trips(1, tripMs)).isEqualTo(BurstWindow.FIRST_BYTES);
        }
    }

    @Test
    void shrinksWhileTripsAreLongButNeverCloses() {
        learnUsualTrip(4);
        assertThat(trips(3, 30)).isEqualTo(BurstWindow.FIRST_BYTES / 2);
        assertThat(IntStream.range(0, 20).map(_ -> trips(1, 30)).min()).hasValue(BurstWindow.LEAST_BYTES);
    }

    /// In the second and third, many writers' least windows make a queue by themselves, which is taken for usual.
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 7})
    void aQueueOfItsOwnMakingKeepsTheWindowNarrow(int msPerKib) {
        learnUsualTrip(4);
        waitingBytes = BURST_BYTES;
        assertThat(sizesBehindQueue(msPerKib).subList(3, 300))
                .allMatch(bytes -> bytes >= BurstWindow.LEAST_BYTES && bytes <= 4 * BurstWindow.LEAST_BYTES);
    }

    @Test
    void theNextBurstStartsNearTheNarrowestOfTheLast() {
        learnUsualTrip(4);
        trips(20, 30);
        assertThat(trips(25, 5)).isGreaterThan(BurstWindow.FIRST_BYTES);
        nowNs += 10 * SECOND;
        assertThat(trips(1, 5)).isEqualTo(2 * BurstWindow.LEAST_BYTES);
    }

    /// At its least size, the window would need 2,048 trips for this burst.
    @Test
    void aBrokerThatTurnsSlowInABurstDoesNotKeepTheWindowShut() {
        learnUsualTrip(4);
        int count = 0;
        for (waitingBytes = BURST_BYTES; waitingBytes > 0; count++) {
            waitingBytes -= trip((int) waitingBytes, 300);
        }
        assertThat(count).isLessThan(40);
    }

    @Test
    void aLogThatIsAlwaysSlowIsNotTakenForCongested() {
        learnUsualTrip(4);
        learnUsualTrip(40);
        assertThat(trips(5, 50)).as("behind a queue").isEqualTo(BurstWindow.FIRST_BYTES);
        assertThat(trips(10, 40)).as("once that has gone").isGreaterThan(BurstWindow.FIRST_BYTES);
    }
}
