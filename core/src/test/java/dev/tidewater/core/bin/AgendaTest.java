package dev.tidewater.core.bin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.log.Slice;
import dev.tidewater.core.wire.ByteReader;
import dev.tidewater.testing.KnownBug;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AgendaTest {
    /// Entries with this bit are records, and the others timers.
    private static final int RECORD = 1 << 24;

    /// Enough to be read as a timer with an empty key.
    private static final int ENTRY_BYTES = 10;

    private record Due(long timeMs, int id) {}

    private final MapCells cells = new MapCells();
    private final Queue<Due> expected =
            new PriorityQueue<>(Comparator.comparingLong(Due::timeMs).thenComparingInt(Due::id));

    @ParameterizedTest
    @ValueSource(ints = {1, 2_000, 50_000, 1 << 30})
    void givesEntriesInOrderThroughSpillsColdPagesAndRestores(int limitBytes) {
        Random random = new Random(limitBytes);
        cells.isCold = random::nextBoolean;
        Agenda agenda = new Agenda(cells, new AgendaBudget(limitBytes), false);
        for (long nowMs = 0; nowMs < 2_000; nowMs += random.nextInt(20)) {
            takeThrough(agenda, nowMs);
            for (int left = (int) Math.pow(2, random.nextInt(11)); left > 0; left--) {
                add(
                        agenda,
                        (nowMs / 10 + 1 + random.nextInt(1 + random.nextInt(40))) * 10,
                        random.nextInt(2) * RECORD + random.nextInt(5_000));
            }
            agenda.prepareThrough(nowMs + random.nextInt(30));
            if (random.nextInt(20) == 0) {
                agenda = restore(agenda.capture(), limitBytes);
            }
        }
        takeThrough(agenda, Agenda.NEVER - 1);

        assertThat(agenda.nextMs()).isEqualTo(Agenda.NEVER);
        assertThat(cells.cells).isEmpty();
    }

    @Test
    void manyAgendasWithAFewTimersEachKeepToTheBudget() {
        AgendaBudget budget = new AgendaBudget(640_000);
        List<Agenda> agendas = Stream.generate(() -> new Agenda(new MapCells(), budget, false))
                .limit(1_000)
                .toList();
        for (int id = 0; id < 15_000; id++) {
            add(agendas.get(id % 1_000), 1 + id, id);
        }

        assertThat(budget.usedBytes()).isLessThan(650_000);
    }

    @Test
    void soDoTheirListsOfPages() {
        int bytesPerPage = 70;
        AgendaBudget budget = new AgendaBudget(64_000);
        List<MapCells> bins = Stream.generate(MapCells::new).limit(100).toList();
        List<Agenda> agendas =
                bins.stream().map(bin -> new Agenda(bin, budget, false)).toList();
        for (int id = 0; id < 15_000; id++) {
            add(agendas.get(id % 100), 1 + id, id);
        }

        assertThat(bins.stream()
                        .mapToInt(bin -> bin.cells.size() * bytesPerPage)
                        .sum())
                .as("the heap that the pages take")
                .isLessThan(64_000);
    }

    @Test
    @KnownBug(id = "storage-7", failsWith = "the heap that the pages take")
    void soDoesAListOfFullPages() {
        int bytesPerPage = 70;
        Agenda agenda = new Agenda(cells, new AgendaBudget(64_000), false);
        for (int id = 0; id < 10_000; id++) {
            agenda.add(1 + id, Slice.of(new byte[1_000]));
        }

        assertThat(cells.cells.size() * bytesPerPage)
                .as("the heap that the pages take")
                .isLessThan(64_000);
    }

    @Test
    void recordsOfMegabytesComeBackOneAtATime() {
        int recordBytes = 2 << 20;
        AgendaBudget budget = new AgendaBudget(1 << 20);
        Agenda agenda = new Agenda(cells, budget, false);
        for (int id = 0; id < 20; id++) {
            expected.add(new Due(1 + id, RECORD + id));
            agenda.add(
                    1 + id,
                    Slice.of(
                            ByteBuffer.allocate(recordBytes).putInt(RECORD + id).array()));
        }

        for (int step = 0; step < 10; step++) {
            agenda.prepareThrough(100);
            assertThat(budget.usedBytes()).isLessThan(2L * recordBytes);
        }
        takeThrough(agenda, 100);
    }

    /// A backlog of many bins, whose entries take turns.
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pagesThatComeBackKeepToTheBudgetToo(boolean readsAhead) {
        AgendaBudget budget = new AgendaBudget(200_000);
        List<Agenda> agendas = Stream.generate(() -> new Agenda(new MapCells(), budget, false))
                .limit(20)
                .toList();
        for (int id = 0; id < 20_000; id++) {
            add(agendas.get(id / 1_000), 1 + id % 1_000, id);
        }

        for (int timeMs = 1; timeMs <= 1_000; timeMs++) {
            for (Agenda agenda : agendas) {
                assertThat(!readsAhead || agenda.loadAhead(timeMs + 5_000, 1_000))
                        .isTrue();
                while (agenda.first() == null) {
                    agenda.prepareFirst(null);
                }
                assertThat(agenda.nextMs()).isEqualTo(timeMs);
                agenda.remove(agenda.first(), 1);
                assertThat(budget.usedBytes()).isLessThan(450_000);
            }
        }
        assertThat(agendas).allMatch(agenda -> agenda.nextMs() == Agenda.NEVER);
    }

    @Test
    void keepsABoundedPartOnTheHeap() {
        Agenda agenda = new Agenda(cells, new AgendaBudget(10_000), false);
        for (int id = 0; id < 100_000; id++) {
            add(agenda, 1 + id % 7, id);
        }

        assertThat(agenda.between(0, Agenda.NEVER).stream()
                        .mapToInt(Moment::size)
                        .sum())
                .isLessThan(10_000 / 24);
    }

    @Test
    void anIdleAgendaGivesWayToBusyOnesAndAllGiveTheirHeapBack() {
        AgendaBudget budget = new AgendaBudget(1_000_000);
        Agenda idle = new Agenda(cells, budget, false);
        for (int id = 0; budget.usedBytes() < 990_000; id++) {
            add(idle, 1 + id, id);
        }
        assertThat(cells.cells).isEmpty();

        for (int others = 0; others < 20; others++) {
            Agenda busy = new Agenda(new MapCells(), budget, false);
            for (int timeMs = 1; timeMs < 5_000; timeMs++) {
                busy.add(timeMs, Slice.of(new byte[ENTRY_BYTES]));
                assertThat(budget.usedBytes()).isLessThan(1_010_000);
            }
            busy.close();
        }
        assertThat(cells.cells).isNotEmpty();
        takeThrough(idle, Agenda.NEVER - 1);
        assertThat(budget.usedBytes()).isZero();
    }

    @Test
    void aFullAgendaGivesWayWhenASecondLayoutTakesHalfOfTheBudget() {
        AgendaBudget budget = new AgendaBudget(1_000_000);
        Agenda agenda = new Agenda(cells, budget, false);
        int id = 0;
        for (; budget.usedBytes() < 900_000; id++) {
            add(agenda, 1 + id, id);
        }

        budget.setLimit(500_000);
        for (int end = id + 10; id < end; id++) {
            add(agenda, 1 + id, id);
        }

        assertThat(budget.usedBytes()).isLessThan(510_000);
    }

    @Test
    void aCheckpointOfALargerWorkerIsRestoredWithinTheBudget() {
        Agenda large = new Agenda(cells, new AgendaBudget(1 << 30), false);
        for (int id = 0; id < 10_000; id++) {
            add(large, 1 + id, id);
        }
        Agenda small = restore(large.capture(), 50_000);

        assertThat(small.between(0, Agenda.NEVER)).hasSizeLessThan(50_000 / 200);
        takeThrough(small, Agenda.NEVER - 1);
    }

    @Test
    void aCaptureIsNotChangedByWhatFollows() {
        Agenda agenda = new Agenda(cells, new AgendaBudget(1 << 20), false);
        add(agenda, 5, 2);
        add(agenda, 5, 1);
        Consumer<ByteWriter> capture = agenda.capture();
        agenda.add(5, Slice.of(new byte[ENTRY_BYTES]));
        agenda.prepareThrough(5);
        agenda.remove(requireNonNull(agenda.first()), 2);

        takeThrough(restore(capture, 1 << 20), 5);
    }

    private void add(Agenda agenda, long timeMs, int id) {
        expected.add(new Due(timeMs, id));
        agenda.add(timeMs, Slice.of(ByteBuffer.allocate(ENTRY_BYTES).putInt(id).array()));
    }

    private void takeThrough(Agenda agenda, long throughMs) {
        while (agenda.nextMs() <= throughMs) {
            long timeMs = agenda.nextMs();
            agenda.prepareFirst(null);
            Moment first = agenda.first();
            if (first != null) {
                int id = ByteBuffer.wrap(first.entry(0).toArray()).getInt();
                assertThat(new Due(timeMs, id)).isEqualTo(expected.remove());
                while (id < RECORD && new Due(timeMs, id).equals(expected.peek())) {
                    expected.remove(); // A timer comes once, however often it was set.
                }
                agenda.remove(first, 1);
            }
        }
        assertThat(agenda.nextMs())
                .isEqualTo(
                        expected.isEmpty() ? Agenda.NEVER : expected.element().timeMs());
    }

    private Agenda restore(Consumer<ByteWriter> capture, int limitBytes) {
        ByteWriter out = new ByteWriter();
        capture.accept(out);
        Agenda agenda = new Agenda(cells, new AgendaBudget(limitBytes), false);
        agenda.restore(new ByteReader().reset(out.array(), 0, out.length()));
        return agenda;
    }
}
