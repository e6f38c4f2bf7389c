package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.core.wire.ExchangeValue;
import dev.tidewater.internal.graph.Envelope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Records of one millisecond, which are many times their agenda's budget.
class PortionsTest {
    private static final int BUDGET_BYTES = 256 << 10;
    private static final int EVENTS = 10_000;
    private static final Slice KEY = Slice.of(new byte[1]);
    private static final Slice VALUE = Slice.of(new byte[1_000]);

    /// A timer has the lane -1.
    private record Due(long timeMs, int lane, long offset) {}

    private final Random random = new Random(1);
    private final MapCells cells = new MapCells();
    private AgendaBudget budget = new AgendaBudget(BUDGET_BYTES);
    private Agenda agenda = new Agenda(cells, budget, true);

    @ParameterizedTest
    @CsvSource({"1, false", "4, false", "1, true", "4, true"})
    void theyComeBackInOrderWithinTheBudget(int lanes, boolean isRestored) {
        List<Due> added = new ArrayList<>();
        for (long offset = 0; offset < EVENTS; offset++) {
            boolean isTimer = random.nextInt(500) == 0;
            added.add(new Due(random.nextInt(100) == 0 ? 11 : 10, isTimer ? -1 : random.nextInt(lanes), offset));
            agenda.add(added.getLast().timeMs(), entryOf(added.getLast()));
        }
        added.sort(Comparator.comparingLong(Due::timeMs)
                .thenComparingInt(Due::lane)
                .thenComparingLong(Due::offset));
        cells.isCold = () -> random.nextInt(10) == 0;

        for (int applied = 0; applied < EVENTS; applied++) {
            if (isRestored && applied % 3_000 == 0) {
                restore();
            }
            Moment first = prepareFirst();
            assertThat(first.timeMs).isEqualTo(added.get(applied).timeMs());
            assertThat(Entries.compare(first.entry(0), entryOf(added.get(applied))))
                    .as("entry %d", applied)
                    .isZero();
            agenda.remove(first, 1);
        }

        assertThat(agenda.nextMs()).isEqualTo(Agenda.NEVER);
        assertThat(cells.cells).isEmpty();
    }

    /// The second stage's timers come first, then the first stage's, and then events. By bytes the first two would
    /// swap.
    @Test
    void soDoThoseOfAnExchangeEachOnceInTheOrderOfTheirOrigins() {
        OneBin one = new OneBin(
                2,
                BUDGET_BYTES,
                in -> in.keyBy("second", value -> value, Codecs.strings(), Codecs.strings())
                        .keyBy("third", value -> value, Codecs.strings(), Codecs.strings())
                        .sink("out", Codecs.strings()));
        for (long i = 0; i < 6 * EVENTS; i++) {
            one.applyInTurn(exchanged(i * 7_919 % (3 * EVENTS)));
        }
        one.cells.isCold = () -> random.nextInt(10) == 0;

        while (one.bin.nextDueMs() == 10) {
            one.runner.rehearseDue(one.bin, 10, 16, () -> true);
            one.runner.applyDue(one.bin, 0, one.bin.nextDueMs(), 100, () -> true);
            assertThat(one.heapBytes()).isLessThan(3 * BUDGET_BYTES);
        }

        assertThat(one.outputs.getLast())
                .isEqualTo(IntStream.range(0, 3 * EVENTS)
                        .mapToObj(i -> "10 k=" + i)
                        .toList());
    }

    private static OneBin.Event exchanged(long number) {
        ByteWriter cause = new ByteWriter();
        if (number < 2 * EVENTS) {
            Entries.writeTimerCause(cause, number < EVENTS ? 1 : 0, KEY, 1, number);
        } else {
            Entries.writeEventCause(cause, new LaneId(0, 0), number);
        }
        cause.putInt(0);
        OneBin.Event plain = OneBin.Event.of(0, "k", "" + number);
        ByteWriter value = new ByteWriter();
        ExchangeValue.writeHead(value, ExchangeValue.SINGLE, 10, new Slice().set(cause));
        plain.value().copyTo(value);
        return new OneBin.Event(0, 0, plain.key(), new Slice().set(value));
    }

    /// It also loads ahead, as a rehearsal does.
    private Moment prepareFirst() {
        while (true) {
            agenda.loadAhead(11, 256);
            agenda.prepareFirst(null);
            assertThat(budget.usedBytes()).as("the heap that they take").isLessThan(3 * BUDGET_BYTES);
            Moment first = agenda.first();
            if (first != null) {
                return first;
            }
        }
    }

    private void restore() {
        ByteWriter stored = new ByteWriter();
        agenda.capture().accept(stored);
        budget = new AgendaBudget(BUDGET_BYTES);
        agenda = new Agenda(cells, budget, true);
        agenda.restore(new ByteReader().reset(new Slice().set(stored)));
    }

    private static Slice entryOf(Due due) {
        ByteWriter entry = new ByteWriter();
        if (due.lane() < 0) {
            Entries.writeTimer(entry, 0, KEY, 1, due.offset());
        } else {
            ByteWriter cause = new ByteWriter();
            Entries.writeEventCause(cause, new LaneId(0, due.lane()), due.offset());
            Entries.writeRecord(entry, new Slice().set(cause), KEY, VALUE, Envelope.NONE);
        }
        return new Slice().set(entry);
    }
}
