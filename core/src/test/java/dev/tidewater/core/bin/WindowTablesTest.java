package dev.tidewater.core.bin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.KeyedStream;
import dev.tidewater.api.Windowed;
import dev.tidewater.api.Windows;
import dev.tidewater.core.bin.OneBin.Event;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each test compares rows with the cells and timers of format 2. An event's value is its own time.
class WindowTablesTest {
    private static final int ROOMY = 1 << 24;
    /// Totals grow with each value, and some outgrow every row.
    private static final Aggregate<String, String> TEXTS =
            Aggregate.reduce(Codecs.strings(), (total, value) -> total + value.repeat(1 + total.length() % 23));

    private static Windows<String> windows(int sizeMs, int slideMs) {
        return Windows.sliding(Duration.ofMillis(sizeMs), Duration.ofMillis(slideMs))
                .byOwnTime(Long::parseLong, Duration.ofMillis(2));
    }

    private static String failNowAndThen(Windowed<String> result) {
        return result.startMs() + ":"
                + result.value().hashCode() / (result.value().length() % 7);
    }

    private static void counts(KeyedStream<String, String> in) {
        in.window("counts", windows(10, 10), Aggregate.count())
                .map(count -> count.value().toString())
                .sink("out", Codecs.strings());
    }

    /// Two windows and a function with timers, which all write rejects or share an exchange, so their order shows.
    private static void mixed(KeyedStream<String, String> in) {
        in.window("sliding", windows(10, 5), TEXTS)
                .map(WindowTablesTest::failNowAndThen)
                .sink("sliding", Codecs.strings());
        in.sessions("sessions", Duration.ofMillis(2), TEXTS)
                .map(WindowTablesTest::failNowAndThen)
                .sink("sessions", Codecs.strings());
        in.window("tumbling", windows(10, 10), TEXTS)
                .map(WindowTablesTest::failNowAndThen)
                .sink("tumbling", Codecs.strings());
    }

    private static OneBin inCells(Consumer<KeyedStream<String, String>> job) {
        OneBin one = new OneBin(0, ROOMY, job);
        one.keepWindowsInCells();
        return one;
    }

    private static Event randomEvent(long timeMs, Random random) {
        int key = random.nextInt(60);
        String name = key == 0 ? "long".repeat(70) : "\u00e9-vehicle-".repeat(key % 3) + key;
        return Event.of(timeMs, name, String.valueOf(timeMs - random.nextInt(25)));
    }

    @Test
    void aWindowHasNoCellOrTimerAndAnEventThatFindsItSealedOpensAnother() {
        OneBin one = new OneBin(0, ROOMY, WindowTablesTest::counts);
        List.of(Event.of(1, "a", "1"), Event.of(2, "a", "2")).forEach(one::applyInTurn);

        assertThat(one.applyAhead(Event.of(14, "a", "9"))).isEqualTo(Passing.APPLIED);
        assertThat(one.cells.cells).isEmpty();
        assertThat(one.bin.agenda.nextTurn()).isEqualTo(Turn.NEVER);
        assertThat(one.outputs.get(1)).isEmpty();

        one.workOff(30);
        assertThat(one.outputs.get(1)).containsExactly("12 a=2", "16 a=1");
    }

    /// With little memory few windows have rows, and timers are in pages, which events can seldom pass.
    @ParameterizedTest
    @CsvSource({"16000000, 2000", "48000, 2000", "24000, 2000", "2000, 50"})
    void rowsGiveWhatCellsDoThroughPassingAndCheckpoints(int reserveBytes, int leastPassing) {
        Random random = new Random(reserveBytes);
        OneBin patient = inCells(WindowTablesTest::mixed);
        OneBin hasty = new OneBin(0, reserveBytes, WindowTablesTest::mixed);
        hasty.cells.isCold = () -> random.nextInt(100) == 0;
        int passed = 0;
        long timeMs = 100;
        for (int i = 1; i <= 20_000; i++) {
            timeMs += random.nextInt(20) == 0 ? 1 : 0;
            Event event = randomEvent(timeMs, random);
            patient.applyInTurn(event);
            passed += hasty.applyHastily(event, random) ? 1 : 0;
            if (i % 500 == 0) {
                hasty.workOff(timeMs);
                hasty.restore(hasty.bin.capture().get(), random.nextInt(reserveBytes) + 1);
            }
        }
        patient.workOff(timeMs + 100);
        hasty.workOff(timeMs + 100);

        assertThat(passed).isGreaterThan(leastPassing);
        assertThat(patient.outputs).filteredOn(channel -> channel.size() > 500).hasSize(4);
        assertThat(hasty.outputs).isEqualTo(patient.outputs);
    }

    @Test
    void aCrowdOfManyTablesClosesInTheOrderOfItsTimersAndGivesItsMemoryBack() {
        OneBin patient = inCells(WindowTablesTest::counts);
        OneBin rows = new OneBin(0, ROOMY, WindowTablesTest::counts);
        new Random(1).ints(60_000, 0, 30_000).forEach(key -> {
            patient.applyInTurn(Event.of(1, "vehicle-" + key, "1"));
            rows.applyInTurn(Event.of(1, "vehicle-" + key, "1"));
        });
        assertThat(rows.cells.cells).isEmpty();
        assertThat(rows.bin.windows.next()).hasSizeGreaterThan(5);

        patient.workOff(20);
        rows.workOff(20);
        assertThat(rows.outputs).isEqualTo(patient.outputs);
        assertThat(rows.heapBytes()).isZero();
    }

    @Test
    void aCaptureKeepsWhatItSawWhileItsRowsChangeAndClose() {
        OneBin one = new OneBin(0, ROOMY, WindowTablesTest::counts);
        one.applyInTurn(Event.of(1, "a", "1"));
        Supplier<byte[]> captured = one.bin.capture();
        List.of(Event.of(2, "a", "2"), Event.of(2, "b", "2"), Event.of(20, "c", "20"))
                .forEach(one::applyInTurn);

        one.restore(captured.get(), ROOMY);
        one.workOff(30);
        assertThat(one.outputs.get(1)).containsExactly("12 a=2", "12 b=1", "12 a=1");
    }

    @Test
    void windowsThatOpenedInAnOlderFormatGoOnBesideRows() {
        OneBin one = inCells(WindowTablesTest::counts);
        one.applyInTurn(Event.of(1, "b", "1"));
        byte[] old = one.bin.capture().get();
        assertThat(old[0]).isEqualTo((byte) 1);

        one.restore(old, ROOMY);
        List.of("c", "b", "a").forEach(key -> one.applyInTurn(Event.of(2, key, "2")));
        assertThat(one.cells.cells).hasSize(1);
        one.workOff(30);
        assertThat(one.outputs.get(1)).containsExactly("12 a=1", "12 b=2", "12 c=1");
        assertThat(one.cells.cells).isEmpty();
    }

    @Test
    void aFunctionThatAnUpgradePutsBehindOpenRowsSeesThemBeforeLaterEvents() {
        Consumer<KeyedStream<String, String>> later = in -> in.window("counts", windows(10, 10), Aggregate.count())
                .map(count -> count.value().toString())
                .sessions("sessions", Duration.ofMillis(3), TEXTS)
                .map(Windowed::value)
                .sink("out", Codecs.strings());
        OneBin patient = inCells(WindowTablesTest::counts);
        OneBin hasty = new OneBin(0, ROOMY, WindowTablesTest::counts);
        List.of(patient, hasty).forEach(one -> one.upgrade(2, 111, later));
        Random random = new Random(1);
        for (int i = 0; i < 1_000; i++) {
            Event event = randomEvent(100 + i / 20, random);
            patient.applyInTurn(event);
            hasty.applyHastily(event, random);
        }
        List.of(patient, hasty).forEach(one -> one.workOff(300));
        assertThat(hasty.outputs).isEqualTo(patient.outputs);
    }

    @Test
    void aRejectedResultLeavesItsTotalInACellThatNoLaterWindowSees() {
        OneBin one = new OneBin(
                0,
                ROOMY,
                in -> in.window("counts", windows(10, 10), Aggregate.count())
                        .map(count -> String.valueOf(6 / (count.value() - 2)))
                        .sink("out", Codecs.strings()));
        List.of(Event.of(1, "a", "1"), Event.of(2, "a", "2"), Event.of(14, "a", "3"))
                .forEach(one::applyInTurn);
        one.workOff(30);

        assertThat(one.outputs).containsExactly(List.of("12 a="), List.of("16 a=-6"), List.of());
        assertThat(one.cells.cells.values())
                .singleElement()
                .satisfies(cell -> assertThat(cell).endsWith(2));
    }

    @Test
    void aRowThatFailsAmidItsTableLeavesNoOutputAndIsKnownByItsOwnKey() {
        OneBin one = new OneBin(0, ROOMY, in -> {
            KeyedStream<String, String> keys =
                    in.window("counts", windows(10, 10), Aggregate.count()).mapWithKey((key, _) -> key);
            keys.sink("first", Codecs.strings());
            keys.map(key -> key.equals("6") ? fail() : "" + 6 / (Integer.parseInt(key) - 3))
                    .sink("second", Codecs.strings());
        });
        IntStream.rangeClosed(1, 7).forEach(key -> one.applyInTurn(Event.of(1, "" + key, "1")));
        for (int done = 1; done > 0; ) {
            done = one.runner.applyDue(one.bin, 7, one.bin.nextDueMs(), 100, () -> true);
        }

        assertThat(one.outputs.get(0)).containsExactly("12 3=");
        assertThat(one.outputs.get(1)).containsExactly("12 1=1", "12 2=2", "12 4=4", "12 5=5");
        assertThat(one.outputs.get(2)).containsExactly("12 1=-3", "12 2=-6", "12 4=6", "12 5=3");
        assertThat(one.runner.suspects().waiting())
                .singleElement()
                .satisfies(suspect -> assertThat(suspect.keyText()).contains("6"));
    }

    @Test
    void aLargeTotalThatStaysOpenForLongIsLeftToACell() {
        OneBin one = new OneBin(0, ROOMY, in -> in.window("daily", Windows.tumbling(Duration.ofDays(1)), TEXTS));
        one.applyInTurn(Event.of(1, "small", "x".repeat(40)));
        one.applyInTurn(Event.of(1, "large", "x".repeat(100)));
        assertThat(one.cells.cells).hasSize(1);
    }

    @Test
    void rowsThatFailAreFoundTogetherAndHoldUpNoEventBeforeTheyAreDecided() {
        OneBin one = new OneBin(
                0,
                ROOMY,
                in -> in.map(time -> time.equals("13") ? fail() : time)
                        .window("counts", windows(10, 10), Aggregate.count())
                        .map(_ -> fail())
                        .sink("out", Codecs.strings()));
        IntStream.range(0, 5).forEach(key -> one.applyInTurn(Event.of(1, "k" + key, "1")));

        assertThat(one.applyAhead(Event.of(13, "k0", "13"))).isEqualTo(Passing.WAITS_FOR_TIMERS);
        one.runner.tryDue(one.bin, 13, 100, () -> true);
        assertThat(one.runner.suspects().waiting())
                .filteredOn(suspect -> suspect.holdsUp(one.bin))
                .hasSize(5)
                .allMatch(Suspect::isTimer);
    }

    private static String fail() {
        throw new NoClassDefFoundError("Rare");
    }
}
