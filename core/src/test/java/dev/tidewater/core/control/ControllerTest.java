package dev.tidewater.core.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.control.ModelFleet.Bin;
import dev.tidewater.core.control.ModelFleet.Machine;
import dev.tidewater.core.control.ModelFleet.Moved;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Eight workers in two lanes, each 36% busy.
class ControllerTest {
    private final ModelFleet fleet = warmFleet();
    private final Machine first = fleet.machines.getFirst();

    private static ModelFleet warmFleet() {
        ModelFleet fleet = new ModelFleet(8, 4, 0.36, 1);
        fleet.run(20_000);
        return fleet;
    }

    private static void scale(Machine machine, double factor) {
        List.copyOf(machine.bins).forEach(bin -> bin.scale(factor));
    }

    @Test
    void aHotWorkerHandsOnlyItsExcessToItsStandbysWithinASecond() {
        scale(first, 3);
        fleet.run(1_000);
        assertThat(first.demand()).isBetween(0.45, 0.7);

        int moved = fleet.moves.size();
        fleet.run(60_000);
        assertThat(fleet.moves).hasSize(moved).noneMatch(Moved::isCopy);
        assertThat(fleet.machines).allMatch(machine -> !machine.isDemoted && machine.behindMs < 1);
    }

    @Test
    void aNeighbourThatTakesHalfItsCoreMovesBinsOnlyIfThatLasts() {
        scale(first, 1.3);
        fleet.run(5_000);
        first.slowdown = 1.8;
        first.pauseMs = 3;
        fleet.run(4_000);
        assertThat(fleet.remedies).isEmpty();
        fleet.run(2_000);
        assertThat(first.demand()).isLessThan(0.7);
    }

    @Test
    void withoutTheAutopilotItKeepsItsBinsAndIsNotTakenToBeSlow() {
        fleet.hasAutopilot = false;
        scale(first, 4);
        fleet.run(60_000);
        assertThat(first.behindMs).isGreaterThan(10_000);
        assertThat(fleet.remedies).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"10, 45, true", "10, 45, false", "40, 195, false", "10, 0, true"})
    void aSlowMachineLosesAllItsBinsWithoutTheAutopilotAndSoDoesASecond(int slowdown, long pauseMs, boolean isWarm) {
        fleet.hasAutopilot = false;
        fleet.bins.forEach(bin -> bin.isWarm = isWarm);
        for (Machine machine : List.of(first, fleet.machines.getLast())) {
            machine.slowdown = slowdown;
            machine.pauseMs = pauseMs;
            fleet.run(pauseMs > 0 ? 800 : 1_400);
            assertThat(machine.bins).isEmpty();
            assertThat(machine.isDemoted).isTrue();
        }
    }

    @Test
    void oneThatIsOnlyThreeTimesSlowerKeepsWhatItCanCarry() {
        fleet.hasAutopilot = false;
        first.slowdown = 3;
        fleet.run(30_000);
        assertThat(first.isDemoted).isTrue();
        assertThat(first.demand()).isBetween(0.45, 0.7);
        assertThat(first.behindMs).isLessThan(1);
    }

    @Test
    void aMildStutterIsWaitedOutForSomeSecondsAndBorneWhileTheOthersAreFull() {
        first.slowdown = 1.2;
        first.pauseMs = 30;
        fleet.run(7_000);
        assertThat(fleet.remedies).isEmpty();
        fleet.run(3_000);
        assertThat(first.bins).isEmpty();

        Arrays.fill(fleet.activity, 2.1);
        fleet.run(8_000);
        assertThat(first.isDemoted).isFalse();
        fleet.run(120_000);
        assertThat(first.demand()).isGreaterThan(0.5);
        assertThat(fleet.remedies).filteredOn(Remedy.Demote.class::isInstance).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"true, 20", "false, 140"})
    void aStutterIsBorneWhileTheWorkerCopiesOrAllOutputIsFarLater(boolean isCopying, long usualP99Ms) {
        first.isCopying = isCopying;
        fleet.usualP99Ms = usualP99Ms;
        first.slowdown = 1.7;
        first.pauseMs = 35;
        fleet.run(30_000);
        assertThat(first.isDemoted).isFalse();

        first.isCopying = false;
        fleet.usualP99Ms = 20;
        fleet.run(11_000);
        assertThat(first.isDemoted).isTrue();
    }

    @Test
    void amongManyThatStutterOnlyAFewAreDemotedButAStoppedOneAlwaysIs() {
        ModelFleet shared = new ModelFleet(48, 4, 0.2, 1);
        shared.run(20_000);
        for (int each = 0; each < 10; each++) {
            shared.machines.get(4 * each).slowdown = 1.6;
            shared.machines.get(4 * each).pauseMs = 50;
            shared.run(12_000);
        }
        assertThat(shared.machines).filteredOn(machine -> machine.isDemoted).hasSize(4);

        Machine stopped = shared.machines.getLast();
        stopped.slowdown = 10;
        stopped.pauseMs = 45;
        shared.run(1_000);
        assertThat(stopped.bins).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWorkerThatIsWellAgainGetsItsShareBackInAMinuteOrInSecondsIfItIsNeeded(boolean isNeeded) {
        fleet.hasAutopilot = false;
        first.slowdown = 10;
        first.pauseMs = 45;
        fleet.run(2_000);
        first.slowdown = 1;
        first.pauseMs = 0;
        Arrays.fill(fleet.activity, isNeeded ? 2.3 : 1);
        fleet.run(8_000);
        assertThat(first.bins.isEmpty()).isEqualTo(!isNeeded);
        fleet.run(55_000);
        assertThat(first.bins).isNotEmpty();
    }

    @Test
    void oneThatIsNoWorseThanOverloadedOthersIsPutToWorkAgain() {
        first.slowdown = 3;
        first.pauseMs = 45;
        fleet.run(2_000);
        assertThat(first.isDemoted).isTrue();

        for (Machine machine : fleet.machines) {
            machine.slowdown = 3;
            machine.pauseMs = 45;
        }
        fleet.run(10_000);
        assertThat(first.isDemoted).isFalse();
        assertThat(first.bins).isNotEmpty();
    }

    @Test
    void aKeyThatNeedsAWholeThreadIsLeftAloneOnIt() {
        Bin hot = first.bins.first();
        hot.scale(1 / hot.load());
        fleet.run(120_000);
        assertThat(first.bins).containsExactly(hot);
        assertThat(fleet.moves).hasSize(ModelFleet.BINS_EACH - 1);
        assertThat(first.isDemoted).isFalse();
        assertThat(fleet.controller.limits())
                .singleElement()
                .matches(limit -> limit instanceof Limit.OneBin one && one.bin() == hot.number);
    }

    @Test
    void pinnedBinsStayOnAHotWorkerButLeaveASlowOne() {
        List<Bin> pinned = first.bins.stream().limit(20).toList();
        pinned.forEach(bin -> bin.isPinned = true);
        scale(first, 3);
        fleet.run(5_000);
        assertThat(first.bins).containsAll(pinned);
        assertThat(first.demand()).isLessThan(0.7);

        first.slowdown = 10;
        first.pauseMs = 45;
        fleet.run(2_000);
        assertThat(first.bins).isEmpty();
    }

    /// Bins and standbys take 2.88 threads each, and together may fill 80% of the threads.
    @Test
    void theWorkersWantedRiseWithinAMinuteAndFallAfterTen() {
        assertThat(fleet.controller.workersWanted()).isEmpty();
        fleet.run(20_000);
        assertThat(fleet.controller.workersWanted()).hasValue(8);

        Arrays.fill(fleet.activity, 2);
        fleet.run(60_000);
        assertThat(fleet.controller.workersWanted()).hasValue(10);

        Arrays.fill(fleet.activity, 0.5);
        fleet.run(540_000);
        assertThat(fleet.controller.workersWanted()).hasValue(10);
        fleet.run(240_000);
        assertThat(fleet.controller.workersWanted()).hasValue(4);
    }

    @ParameterizedTest
    @CsvSource({"4, true", "8, false"})
    void aLaneIsTheLimitIfAllItsOwnersAreBehindAndTheOthersAreNot(int lateWorkers, boolean isLimit) {
        fleet.hasAutopilot = false;
        fleet.machines.subList(0, lateWorkers).forEach(machine -> scale(machine, 3));
        fleet.run(15_000);
        assertThat(fleet.controller.limits())
                .hasSize(isLimit ? 1 : 0)
                .allMatch(limit -> limit instanceof Limit.OneLane(var lane, int owners, double times)
                        && lane.index() == 0
                        && owners == 4
                        && Math.round(times) == 3);
    }

    @Test
    void binsAreCopiedOnlyIfTheirStandbysHaveNoRoomAndOnlyOnceThatHasLasted() {
        List<Machine> lane = fleet.machines.subList(0, 4);
        lane.forEach(machine -> scale(machine, 2.35));
        fleet.run(15_000);
        assertThat(fleet.remedies).isEmpty();

        fleet.run(120_000);
        assertThat(fleet.remedies.getFirst()).isInstanceOf(Remedy.Copy.class);
        assertThat(fleet.moves).filteredOn(Moved::isCopy).noneMatch(move -> lane.contains(move.to()));
        assertThat(fleet.machines).allMatch(machine -> machine.demand() < 0.8);
    }

    @Test
    void theSameReportsGiveTheSameRemedies() {
        ModelFleet twin = warmFleet();
        for (ModelFleet each : List.of(fleet, twin)) {
            each.machines.subList(0, 3).forEach(machine -> scale(machine, 3));
            each.machines.getLast().slowdown = 10;
            each.run(60_000);
        }
        assertThat(fleet.remedies).isNotEmpty().isEqualTo(twin.remedies);
    }
}
