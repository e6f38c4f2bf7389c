package dev.tidewater.sim;

import static dev.tidewater.sim.world.Scheduler.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.ledger.BinStatus;
import dev.tidewater.core.ledger.LaneLedger;
import dev.tidewater.core.ledger.LedgerRecord;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.sim.cluster.Janitor;
import dev.tidewater.sim.cluster.Setup;
import dev.tidewater.sim.cluster.WorkerNode;
import dev.tidewater.sim.invariant.DiskIsOnlyACache;
import dev.tidewater.sim.invariant.Invariant;
import dev.tidewater.sim.invariant.Ledgers;
import dev.tidewater.sim.state.SimDrive;
import dev.tidewater.sim.state.StateHabits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Standbys begin with an empty job, and so share no file with their owners. Many keys then get one event each, and
/// a few go on changing. A checkpoint comes every three seconds, and pins move every twelve.
class SharedFilesTest {
    private static final int COLD_KEYS = 400;
    private static final int HOT_KEYS = 8;

    private final Scene scene = new Scene(setup());
    private final Ledgers ledgers = new Ledgers(scene.world.layout(), scene.world.brokers(), scene.world.scheduler());
    private final LaneLedger ledger = ledgers.of(new LaneId(0, 0));
    private final List<String> expected = new ArrayList<>();
    private final List<Integer> renewed = new ArrayList<>();
    private int rounds;

    SharedFilesTest() {
        ledgers.watch(new DiskIsOnlyACache(ledgers, scene.world.store()));
        Janitor.employ(scene.cluster, ledgers::onDeletion);
        scene.pass(10);
        assertThat(scene.leader().status().binsWithoutStandby()).isZero();
        ledgers.watch(new Invariant() {
            @Override
            public void onDecision(LaneId lane, LedgerRecord record, BinSet bins) {
                if (record instanceof LedgerRecord.Unfollow) {
                    bins.stream().forEach(renewed::add);
                }
            }
        });
        sendToColdKeys(1);
    }

    @AfterEach
    void stop() {
        scene.close();
    }

    /// Bin 3 has five of the hot keys. Only its new files come to an eighth of its size again within this time.
    @Test
    void anOldStandbyIsRenewedRarelyAndThenUploadsLittleWhenItIsPromoted() {
        sendRounds(30);
        assertThat(renewed).containsExactlyInAnyOrder(0, 1, 2, 3);
        renewed.clear();
        sendRounds(50);
        assertThat(renewed).isIn(List.of(), List.of(3));

        long before = sum(SimDrive::uploadedBytes);
        WorkerNode owner = holderOfBinZero(true);
        long ownedBytes = ((SimDrive) owner.drive()).uploadedBytes();
        owner.kill();
        scene.pass(5);

        assertThat(sum(SimDrive::uploadedBytes) - before).isLessThan(ownedBytes / 10);
        checkFromTheStoreAlone();
    }

    /// The moments are the first read of the owners' files, and the start of the first reload.
    @ParameterizedTest
    @CsvSource({
        "true, copy, intact",
        "true, reload, empty",
        "false, copy, old",
        "false, copy, damaged",
        "false, reload, intact"
    })
    void aKillDuringARenewalLosesNothing(boolean killsOwner, String moment, String disk) {
        scene.world.scheduler().every(1_000 * MS, this::sendRound);
        scene.await(() -> moment.equals("copy") ? sum(SimDrive::downloadedBytes) > 0 : !renewed.isEmpty());
        WorkerNode victim = holderOfBinZero(killsOwner);
        victim.kill();
        switch (disk) {
            case "empty" -> victim.drive().wipe();
            case "old" -> victim.drive().swapForOld();
            case "damaged" -> victim.drive().corrupt();
            default -> {}
        }
        victim.start();
        scene.pass(30);

        assertThat(scene.leader().status().binsWithoutStandby()).isZero();
        checkFromTheStoreAlone();
    }

    private void checkFromTheStoreAlone() {
        for (WorkerNode worker : scene.cluster.workers()) {
            worker.kill();
            worker.drive().wipe();
            worker.start();
        }
        sendToColdKeys(2);
        scene.await(() -> scene.sink.end() >= expected.size() && scene.output().size() >= expected.size());
        assertThat(scene.output().stream().sorted())
                .isEqualTo(expected.stream().sorted().toList());
    }

    private void sendToColdKeys(int count) {
        for (int key = 0; key < COLD_KEYS; key++) {
            scene.send("cold" + key, "c" + key);
            expected.add("c" + key + " " + count);
        }
    }

    private void sendRounds(int count) {
        for (int i = 0; i < count; i++) {
            sendRound();
            scene.pass(1);
        }
    }

    private void sendRound() {
        rounds++;
        IntStream.range(0, HOT_KEYS).forEach(key -> {
            scene.send("hot" + key, "h" + key);
            expected.add("h" + key + " " + rounds);
        });
    }

    private long sum(ToLongFunction<SimDrive> bytes) {
        return scene.cluster.workers().stream()
                .mapToLong(worker -> bytes.applyAsLong((SimDrive) worker.drive()))
                .sum();
    }

    private WorkerNode holderOfBinZero(boolean isOwner) {
        BinStatus status = ledger.status(0);
        return status.pins().keySet().stream()
                .filter(writer -> status.hasTenure(writer) == isOwner)
                .map(writer -> requireNonNull(scene.cluster.writer(writer)).node())
                .findFirst()
                .orElseThrow();
    }

    private static Setup setup() {
        return Setup.standard(3, 1)
                .withStandbys(1)
                .withCheckpoints(250, 4)
                .withInputRetention(100)
                .withState(new StateHabits(false, 20 * MS, 0, Integer.MAX_VALUE, Integer.MAX_VALUE));
    }
}
