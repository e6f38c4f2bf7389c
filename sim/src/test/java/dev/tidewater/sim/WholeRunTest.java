package dev.tidewater.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.sim.whole.Event;
import dev.tidewater.sim.whole.WholeRun;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A run throws unless its rule holds.
@Tag("slow")
class WholeRunTest {
    @ParameterizedTest
    @CsvSource({
        "21, SKIP WRONG_CLOCK UPGRADE LOSS RESTORE",
        "25, GROWTH MOVES RESIZE LOSS",
        "2, MOVES UPGRADE RESIZE LOSS RESTORE"
    })
    void theOutputThatStandsIsRight(long seed, String events) {
        new WholeRun(
                        WholeRun.FIRST_SEED + seed,
                        Stream.of(events.split(" ")).map(Event::valueOf).toList(),
                        null)
                .run();
    }

    @Test
    void listsAndRetriedRejectsGoThroughEverything() {
        WholeRun run = new WholeRun(
                WholeRun.FIRST_SEED + 3,
                List.of(Event.MOVES, Event.UPGRADE, Event.RESIZE, Event.LOSS, Event.RESTORE),
                null);
        run.run();
        assertThat(run.retried()).isPositive();
    }

    @Test
    void callsGoThroughEverything() {
        new WholeRun(
                        WholeRun.FIRST_WITH_CALLS,
                        List.of(Event.MOVES, Event.UPGRADE, Event.RESIZE, Event.LOSS, Event.RESTORE),
                        null)
                .run();
    }

    /// In this run, a bridge has rejects while it has added lanes, and a loss then undoes that resize.
    @Test
    void anUndoneResizeDropsNoRetriedReject() {
        new WholeRun(WholeRun.FIRST_SEED + 83, List.of(Event.LOSS, Event.RESIZE, Event.LOSS), null).run();
    }

    @Test
    void hotWorkersAreRelievedAmidAnUpgradeAResizeAndARestore() {
        WholeRun run =
                new WholeRun(WholeRun.FIRST_WITH_SURGES + 1, List.of(Event.UPGRADE, Event.RESIZE, Event.RESTORE), null);
        run.run();
        assertThat(run.reliefs()).isPositive();
    }

    @Test
    void soAreThoseThatAForecastExpectsToBeHot() {
        WholeRun run = new WholeRun(
                WholeRun.FIRST_WITH_FORECASTS + 6, List.of(Event.UPGRADE, Event.RESIZE, Event.RESTORE), null);
        run.run();
        assertThat(run.forecasts()).isPositive();
    }

    @Test
    void aRestoredJobGoesBackToItsStart() {
        runCalmly(Event.RESTORE, Event.LOSS_SINCE_START);
    }

    @Test
    void aTablesChangeKeepsItsTimeWhileABrokerIsSlightlyAhead() {
        runCalmly(Event.SLIGHTLY_FAST_CLOCK);
    }

    @Test
    void aFinalSavepointThatIsWrittenAgainCoversNoNewBridgedRecord() {
        runCalmly(Event.LOSS_OF_PARCELS_AFTER_STOP);
    }

    @Test
    void aFinalSavepointCanBeWrittenAgainAfterCopiesWereLost() {
        runCalmly(Event.LOSS_OF_COPIES_AFTER_STOP);
    }

    /// In this run, a worker's clock falls days behind just after an acceptance has replaced its writer.
    @Test
    void aNewWriterWithASlowClockRejectsNoPromptRecord() {
        List<Event> events =
                List.of(Event.LOSS, Event.UPGRADE, Event.SKIP, Event.LOSS, Event.LOSS_IN_RESIZE, Event.WRONG_CLOCK);
        new WholeRun(WholeRun.FIRST_SEED + 29, events, null).run();
    }

    /// In this run, the table log is among the partitions that go back to the job's creation.
    @Test
    void inputFindsTheRowsOfItsTimeAfterTheTableLogWasEmptied() {
        new WholeRun(WholeRun.FIRST_SEED + 23, List.of(Event.LOSS_SINCE_START), null).run();
    }

    /// In this run, a source and an exchange go back to the job's creation.
    @Test
    void aNewJobGoesBackToItsStart() {
        new WholeRun(WholeRun.FIRST_SEED + 15, List.of(Event.LOSS_SINCE_START), null).run();
    }

    /// In the first run, all partitions go back to the job's creation, and in the second only a bridged one.
    @ParameterizedTest
    @CsvSource({"10144", "10085"})
    void aResizedJobGoesBackToItsStart(long seed) {
        new WholeRun(WholeRun.FIRST_SEED + seed, null).run();
    }

    /// In this run, the second loss empties a bridge's lane that an undone resize had added.
    @Test
    void aLossCanBeAcceptedAfterAResizeWasUndone() {
        new WholeRun(WholeRun.FIRST_SEED + 10165, null).run();
    }

    @Test
    void aBridgedLaneGoesOnWhileItsBrokersClockIsBehind() {
        runCalmly(Event.RESTORE_WITH_SLOW_CLOCK);
    }

    /// In this run, the lone try of an input that has hung meets a schema that its new owner has yet to learn.
    @Test
    void aTryThatWaitsForASchemaIsMadeAgain() {
        new WholeRun(WholeRun.FIRST_SEED + 30050, null).run();
    }

    /// This seed has one lane and no faults.
    private static void runCalmly(Event... events) {
        new WholeRun(WholeRun.FIRST_SEED + 13, List.of(events), null).run();
    }
}
