package dev.tidewater.state;

import static dev.tidewater.state.Driver.LANE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.DamagedCheckpointException;
import dev.tidewater.core.state.DamagedFile;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Capture;
import dev.tidewater.core.state.StateBackend.Restored;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.core.state.StoreFindings;
import dev.tidewater.core.state.StoreNotice;
import dev.tidewater.core.state.SuspectFile;
import dev.tidewater.state.disk.DiskCache;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The leader's [Sweeper] and the workers' [StoreRepairer]s, with this test in place of the links between them.
class RepairTest extends OnFakeTime {
    private static final byte[] EXTRA = Driver.value(7, 20_000);

    private final Sweeper sweeper = new Sweeper(store, 1, time, 1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void theOwnerRepairsEveryKindOfFile(int seed) throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = checkpointWithExtra(a, a.filled(0, 1_000, 1_000));
        Map<String, byte[]> before = copyOfStore();
        Random random = new Random(seed);
        before.keySet().forEach(name -> store.corrupt(name, random));

        assertThat(repair(id, 1, a).isWhole()).isTrue();
        assertThat(store.files).containsExactlyEntriesOf(before);
    }

    /// The runs of the checkpoint have been merged away by the time that the process dies, and its successor has more
    /// spare files than it would usually keep.
    @Test
    void aKilledWorkerThatOwnsNothingAnyMoreRepairsAStoreThatWasPutBack() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState bin = a.filled(0, 1_000, 1_000);
        a.checkpoint(List.of(bin));
        Map<String, byte[]> backup = copyOfStore();
        IntStream.range(0, 2_000).forEach(key -> a.put(bin, key, Driver.value(key, 900)));
        CheckpointId id = checkpointWithExtra(a, bin);
        IntStream.range(0, 2_000).forEach(key -> a.put(bin, key, Driver.value(-1, 900)));
        a.checkpoint(List.of(bin));
        a.pass(5_000);
        otherDisk.files.putAll(disk.files);
        store.files.clear();
        store.files.putAll(backup);

        Driver back = boot(otherDisk, 8 * MIB);
        BinState other = back.filled(1, 100, 1_000);
        back.checkpoint(List.of(other));
        other.close();
        back.pass(2 * DiskCache.SPARE_MS);
        assertThat(sweep(id, 1, Set.of()).isWhole()).isFalse();
        assertThat(repair(id, 1, back).isWhole()).isTrue();

        Driver heir = boot(new FakeFiles(), 8 * MIB);
        Restored restored = heir.await(heir.backend.restore(LANE, id, BinSet.of(0), Urgency.NOW))
                .getFirst();
        assertThat(restored.extra()).isEqualTo(ByteBuffer.wrap(EXTRA));
        heir.assertFilled(restored.state(), 2_000, 900);
    }

    @Test
    void twoWorkersEachGiveTheirPartOfOnePack() throws IOException {
        Driver gone = boot(new FakeFiles(), 8 * MIB);
        CheckpointId id = gone.checkpoint(List.of(gone.filled(0, 20, 1_000), gone.filled(1, 20, 900)));
        Driver a = boot(disk, 8 * MIB);
        Driver b = boot(otherDisk, 8 * MIB);
        a.await(a.restore(id, 0, Urgency.PACED)::isWarm);
        b.await(b.restore(id, 1, Urgency.PACED)::isWarm);
        Map<String, byte[]> before = copyOfStore();
        store.files.remove(onlyPack());

        assertThat(repair(id, 2, a).damaged()).as("half a pack").hasSize(1);
        assertThat(repair(id, 2, a, b).isWhole()).isTrue();
        assertThat(store.files).containsExactlyEntriesOf(before);
    }

    @Test
    void aFollowerKeepsWhatItHasMergedAway() throws IOException {
        Driver gone = boot(new FakeFiles(), 8 * MIB);
        CheckpointId id = gone.checkpoint(List.of(gone.filled(0, 20, 1_000)));
        Driver follower = boot(disk, 2 * MIB);
        BinState bin = follower.restore(id, 0, Urgency.PACED);
        follower.await(bin::isWarm);
        IntStream.range(0, 10_000).forEach(key -> follower.put(bin, key, Driver.value(key, 900)));
        follower.pass(5_000);
        store.files.remove(onlyPack());

        assertThat(repair(id, 1, follower).isWhole()).isTrue();
    }

    @Test
    void aManifestStaysForABinThatLeftBeforeTheOthersWentOn() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState staying = a.filled(0, 20, 1_000);
        BinState leaving = a.filled(1, 20, 900);
        CheckpointId id = a.checkpoint(List.of(staying, leaving));
        leaving.close();
        IntStream.range(0, 3).forEach(_ -> a.checkpoint(List.of(staying)));
        store.files.remove(StoreFile.folder(LANE) + "/" + StoreFile.manifestName(id));

        assertThat(repair(id, 2, a).isWhole()).isTrue();
    }

    /// The store is whole when the bins have left, and is lost before anybody else has taken a checkpoint of them.
    @Test
    void manyBinsThatLeftKeepTheirCopiesInFewFiles() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        List<CheckpointId> ids =
                IntStream.range(0, 100).mapToObj(_ -> comeAndGo(a, 1_000)).toList();
        assertThat(disk.files).hasSizeLessThan(40);
        store.files.clear();

        for (int i = 0; i < ids.size(); i += 11) {
            assertThat(repair(ids.get(i), 1, a).isWhole()).isTrue();
        }
    }

    @Test
    void aFailedWriteDropsNoCopyUntilALaterCheckHasFoundTheStoreWhole() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = comeAndGoUnchecked(a);
        store.files.clear();
        a.backend.heed(new StoreNotice(true, 60_000, List.of()));
        disk.full = true;
        var _ = a.start(a.nextId(), List.of(a.filled(0, 20, 1_000)));
        a.pass(2_000);
        assertThat(a.backend.suspects()).as("a full disk asks for that check").contains(SuspectFile.ALL);
        assertThat(repair(id, 1, a).isWhole()).isTrue();

        a.pass(2_000);
        assertThat(disk.files).isEmpty();
    }

    @Test
    void aDamagedLaneKeepsItsCopiesWhileTheOthersAreFoundWhole() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = comeAndGoUnchecked(a);
        store.files.clear();
        for (int check = 0; check < 3; check++) {
            a.pass(DiskCache.SPARE_MS);
            a.backend.heed(new StoreNotice(false, 0, List.of(), List.of(LANE)));
        }
        disk.full = true;
        var _ = a.start(a.nextId(), List.of(a.filled(0, 20, 1_000)));
        a.pass(2_000);

        assertThat(repair(id, 1, a).isWhole()).isTrue();
    }

    @Test
    void laterCopiesDoNotPushOutOneThatTheStoreMayLack() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = comeAndGoUnchecked(a);
        store.files.clear();
        IntStream.range(0, 30).forEach(_ -> comeAndGoUnchecked(a));

        assertThat(repair(id, 1, a).isWhole()).isTrue();
    }

    @Test
    void aPackOfManyMegabytesIsRepairedInSmallParts() throws IOException {
        Driver a = boot(disk, 64 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 1, 12 * MIB)));
        byte[] whole = store.files.get(onlyPack());
        store.files.put(onlyPack(), Arrays.copyOf(whole, 9 * MIB));
        store.longestTransfer = 0;
        disk.longestTransfer = 0;

        assertThat(repair(id, 1, a).isWhole()).isTrue();
        assertThat(Arrays.equals(store.files.get(onlyPack()), whole)).isTrue();
        assertThat(Math.max(store.longestTransfer, disk.longestTransfer)).isLessThanOrEqualTo(4 * MIB);
    }

    @Test
    void aShortPackKeepsThePieceThatThisDiskLacks() throws IOException {
        Driver gone = boot(new FakeFiles(), 8 * MIB);
        CheckpointId id = gone.checkpoint(List.of(gone.filled(0, 20, 1_000), gone.filled(1, 20, 900)));
        Driver b = boot(disk, 8 * MIB);
        b.await(b.restore(id, 1, Urgency.PACED)::isWarm);
        Map<String, byte[]> before = copyOfStore();
        store.files.compute(onlyPack(), (_, pack) -> Arrays.copyOf(pack, pack.length - 5_000));

        assertThat(repair(id, 2, b).isWhole()).isTrue();
        assertThat(store.files).containsExactlyEntriesOf(before);
    }

    /// A sweep lists the files, and reads only as many as its rate allows.
    @Test
    void bytesThatGoBadAfterTheirCheckAreNeverLoadedAndTheirFileIsNamed() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 20, 1_000)));
        Sweeper ofMany = new Sweeper(store, 100_000, time, 1);
        ofMany.sweep(LANE, retained(id, 1), Set.of());
        store.files.get(onlyPack())[10] ^= 1;
        time.skip(15_000);

        Driver successor = boot(otherDisk, 8 * MIB);
        BinState bin = successor.restore(id, 0, Urgency.NOW);
        successor.await(() -> bin.damage() != null);
        bin.close();
        List<String> suspects =
                successor.backend.suspects().stream().map(SuspectFile::name).toList();
        StoreFindings findings = ofMany.sweep(LANE, retained(id, 1), suspects);
        assertThat(findings.isWhole()).isFalse();
        assertThat(findings.damaged())
                .extracting(DamagedFile::name)
                .containsExactly(onlyPack().split("/", -1)[1]);
    }

    private static CheckpointId comeAndGoUnchecked(Driver worker) {
        BinState bin = worker.filled(0, 100, 1_000);
        CheckpointId id = worker.checkpoint(List.of(bin));
        bin.close();
        worker.pass(2_000);
        return id;
    }

    @Test
    void gatheredCopiesStillExpire() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        IntStream.range(0, 20).forEach(_ -> comeAndGo(a, DiskCache.SPARE_MS / 20));
        long early = disk.bytes();
        IntStream.range(0, 100).forEach(_ -> comeAndGo(a, DiskCache.SPARE_MS / 20));
        assertThat(disk.bytes()).isLessThan(2 * early);
    }

    @Test
    void aCorruptCopyIsNeverWritten() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 20, 1_000)));
        store.files.remove(onlyPack());
        disk.files.values().forEach(file -> file[10] ^= 1);
        long puts = store.puts;

        assertThat(repair(id, 1, a).damaged()).hasSize(1);
        assertThat(store.puts).isEqualTo(puts);
    }

    @Test
    void aRestoreSparesSoundBinsAndTakesADamagedOneOnceItIsRepaired() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 20, 1_000), a.filled(1, 20, 900)));
        store.files.get(onlyPack())[10] ^= 1;
        Driver b = boot(otherDisk, 8 * MIB);
        BinState first = b.restore(id, 0, Urgency.NOW);
        b.await(() -> first.damage() != null);
        first.close();

        assertThat(b.backend.suspects())
                .extracting(SuspectFile::name)
                .containsExactly(onlyPack().split("/", -1)[1]);
        Throwable refusal = catchThrowable(() -> b.await(b.backend.restore(LANE, id, BinSet.range(0, 2), Urgency.NOW)));
        assertThat(((DamagedCheckpointException) refusal.getCause()).spared()).isEqualTo(BinSet.of(1));
        repair(id, 2, a, b);
        b.assertFilled(b.restore(id, 0, Urgency.NOW), 20, 1_000);
    }

    @Test
    void aLaneRestsInProportionToItsFilesUnlessItIsDamaged() throws IOException {
        Sweeper ofMany = new Sweeper(store, 100_000, time, 1);
        Driver a = boot(disk, 64 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 10_000, 1_000)));
        Function<Sweeper, Collection<StoreFindings>> round =
                each -> each.forEachDue(List.of(LANE), lane -> each.sweep(lane, retained(id, 1), Set.of()))
                        .values();
        assertThat(round.apply(sweeper)).hasSize(1);
        assertThat(round.apply(ofMany)).hasSize(1);

        time.skip(15_000);
        assertThat(round.apply(sweeper)).hasSize(1);
        assertThat(round.apply(ofMany)).isEmpty();

        store.files.pollFirstEntry();
        time.skip(Sweeper.LONGEST_REST_MS);
        assertThat(round.apply(ofMany)).singleElement().matches(found -> !found.isWhole());
        assertThat(round.apply(ofMany)).hasSize(1);
    }

    @Test
    void readingBackKeepsToItsRateAndReachesEveryPack() throws IOException {
        Sweeper slow = new Sweeper(store, 100, time, 1);
        Driver a = boot(disk, 64 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 10_000, 1_000)));
        List<String> packs = store.files.keySet().stream()
                .filter(name -> name.endsWith(".pack"))
                .toList();
        long passSeconds = store.bytes() * 100 / Sweeper.LEAST_BYTES_PER_SECOND;
        assertThat(passSeconds).isGreaterThan(200);
        packs.forEach(name -> store.files.get(name)[10] ^= 1);

        assertThat(slow.sweep(LANE, retained(id, 1), Set.of()).damaged()).hasSizeBetween(1, packs.size() / 10);
        String suspect = packs.getLast().split("/", -1)[1];
        assertThat(slow.sweep(LANE, retained(id, 1), Set.of(suspect)).damaged())
                .extracting(DamagedFile::name)
                .contains(suspect);
        for (int seconds = 0; seconds < passSeconds; seconds += 15) {
            time.skip(15_000);
            slow.sweep(LANE, retained(id, 1), Set.of());
        }
        assertThat(slow.sweep(LANE, retained(id, 1), Set.of()).damaged()).hasSameSizeAs(packs);
    }

    @Test
    void aWorkerWithNoCopyAsksTheStoreOnceAMinute() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId id = a.checkpoint(List.of(a.filled(0, 20, 1_000)));
        store.files.remove(onlyPack());
        StoreNotice notice = new StoreNotice(false, 0, sweep(id, 1, Set.of()).damaged());
        Driver b = boot(otherDisk, 8 * MIB);
        long reads = store.reads;
        for (int second = 0; second < 50; second++) {
            b.backend.heed(notice);
            b.pass(1_000);
        }
        assertThat(store.reads - reads).isOne();
    }

    @Test
    void aStoreThatIsAwayIsNotWholeAndOneThatRefusesToDeleteIsNamed() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        BinState bin = a.filled(0, 20, 1_000);
        a.checkpoint(List.of(bin));
        CheckpointId id = a.checkpoint(List.of(bin));
        store.away = true;
        StoreFindings away = sweep(id, 1, Set.of());
        assertThat(away.isWhole()).isFalse();
        assertThat(away.damaged()).isEmpty();

        store.away = false;
        store.deletesLeft = 0;
        StoreFindings refused = sweep(id, 1, Set.of());
        assertThat(refused.isWhole()).isTrue();
        assertThat(refused.uncollected()).contains("killed");
    }

    /// A small bin is saved and leaves. Then the store is found whole, and time passes.
    private static CheckpointId comeAndGo(Driver worker, long pauseMs) {
        BinState bin = worker.filled(0, 2, 100);
        CheckpointId id = worker.checkpoint(List.of(bin));
        bin.close();
        worker.backend.heed(new StoreNotice(true, 0, List.of()));
        worker.pass(pauseMs);
        return id;
    }

    /// Ten seconds of sweeps and notices. Returns what the last sweep found.
    private StoreFindings repair(CheckpointId id, int bins, Driver... workers) {
        StoreFindings findings = sweep(id, bins, Set.of());
        for (int second = 0; second < 10; second++) {
            Set<String> suspects = new HashSet<>();
            for (Driver worker : workers) {
                worker.backend.heed(new StoreNotice(findings.isWhole(), 0, findings.damaged()));
            }
            workers[0].pass(1_000);
            Arrays.stream(workers)
                    .flatMap(worker -> worker.backend.suspects().stream())
                    .forEach(file -> suspects.add(file.name()));
            findings = sweep(id, bins, suspects);
        }
        return findings;
    }

    private StoreFindings sweep(CheckpointId id, int bins, Set<String> suspects) {
        return sweeper.sweep(LANE, retained(id, bins), suspects);
    }

    private static Retained retained(CheckpointId id, int bins) {
        return new Retained(Map.of(id, BinSet.range(0, bins)), Map.of(id.writer(), id.sequence()), Set.of());
    }

    private static CheckpointId checkpointWithExtra(Driver driver, BinState bin) {
        CheckpointId id = driver.nextId();
        driver.await(driver.backend.checkpoint(LANE, id, List.of(new Capture(0, bin, () -> EXTRA))));
        return id;
    }

    private Map<String, byte[]> copyOfStore() {
        Map<String, byte[]> copy = new TreeMap<>();
        store.files.forEach((name, bytes) -> copy.put(name, bytes.clone()));
        return copy;
    }

    private String onlyPack() {
        List<String> packs = store.files.keySet().stream()
                .filter(name -> name.endsWith(".pack"))
                .toList();
        assertThat(packs).hasSize(1);
        return packs.getFirst();
    }
}
