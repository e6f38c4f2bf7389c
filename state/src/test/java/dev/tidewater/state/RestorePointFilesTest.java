package dev.tidewater.state;

import static dev.tidewater.state.Driver.LANE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.coordinator.retention.LanePoint;
import dev.tidewater.core.coordinator.retention.Proof;
import dev.tidewater.core.coordinator.retention.RecoveryNeeds;
import dev.tidewater.core.coordinator.retention.Swept;
import dev.tidewater.core.ledger.Checkpoint;
import dev.tidewater.core.ledger.Reserve;
import dev.tidewater.core.logbook.PointId;
import dev.tidewater.core.model.Json;
import dev.tidewater.core.state.BinState;
import dev.tidewater.core.state.CheckpointId;
import dev.tidewater.core.state.Retained;
import dev.tidewater.core.state.StateBackend.Urgency;
import dev.tidewater.state.format.StoreFile;
import dev.tidewater.state.upkeep.Sweeper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/// Each checkpoint here is of a new copy of the bin, so that no two share a file.
class RestorePointFilesTest extends OnFakeTime {
    private static final PointId POINT = new PointId(0, 1, 1);

    private final Map<CheckpointId, BinSet> recalled = new HashMap<>();
    private final Sweeper sweeper = new Sweeper(store, 1, time, 1);

    @Test
    void aPointsFilesStayUntilItIsDroppedAndNoBinRecallsIt() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId pinned = save(a, 1_000);
        save(a, 900);
        CheckpointId last = save(a, 800);

        assertThat(sweep(last, point(pinned, Proof.NONE, Proof.NONE)).proofs()).containsEntry(POINT, Proof.NONE);
        assertThat(sweep(last, point(pinned, Proof.NONE, Proof.PROVEN)).proofs())
                .containsEntry(POINT, Proof.PROVEN);
        assertThat(manifests()).containsExactlyInAnyOrder(pinned, last);
        Driver heir = boot(otherDisk, 8 * MIB);
        heir.assertFilled(heir.restore(pinned, 0, Urgency.NOW), 20, 1_000);

        recalled.put(pinned, BinSet.of(0));
        sweep(last);
        assertThat(manifests()).contains(pinned);

        recalled.clear();
        sweep(last);
        assertThat(manifests()).containsExactly(last);
    }

    @Test
    void aPointWithWrongBytesIsNeverProven() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId spoilt = save(a, 1_000);
        CheckpointId last = save(a, 900);
        store.files.get(packOf(spoilt))[10] ^= 1;

        assertThat(sweep(last, point(spoilt, Proof.NONE, Proof.SETTLED)).proofs())
                .containsEntry(POINT, Proof.SETTLED);
        assertThat(sweep(last, point(spoilt, Proof.SETTLED, Proof.PROVEN)).proofs())
                .containsEntry(POINT, Proof.DAMAGED);
        assertThat(sweep(last, point(spoilt, Proof.DAMAGED, Proof.SETTLED)).proofs())
                .containsEntry(POINT, Proof.DAMAGED);
    }

    /// With so many lanes, each one's share of a sweep's rate is less than a pack.
    @Test
    void goingBackReadsEveryPackWhateverTheRate() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        Map<CheckpointId, BinSet> point = new HashMap<>();
        for (int bin = 0; bin < 4; bin++) {
            point.put(a.checkpoint(List.of(a.filled(bin, 20, 1_000))), BinSet.of(bin));
        }
        Sweeper slow = new Sweeper(store, 100_000, time, 1);

        for (CheckpointId id : point.keySet()) {
            assertThat(slow.hasFiles(LANE, point)).isTrue();
            store.files.get(packOf(id))[10] ^= 1;
            assertThat(slow.hasFiles(LANE, point)).as("with a wrong byte").isFalse();
            store.files.get(packOf(id))[10] ^= 1;
        }
    }

    @Test
    void aProvenPointIsDamagedOnceAFileIsGone() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId pinned = save(a, 1_000);
        CheckpointId last = save(a, 900);
        LanePoint proven = point(pinned, Proof.PROVEN, Proof.PROVEN);
        assertThat(sweep(last, proven).proofs()).containsEntry(POINT, Proof.PROVEN);

        store.files.remove(packOf(pinned));
        assertThat(sweep(last, proven).proofs()).containsEntry(POINT, Proof.DAMAGED);
    }

    @Test
    void aReserveOfAnEarlierReleaseServesUntilAPointIsSettled() throws IOException {
        Driver a = boot(disk, 8 * MIB);
        CheckpointId reserved = save(a, 1_000);
        CheckpointId last = save(a, 900);
        writeReserve(reserved);

        Swept swept = sweep(last, point(last, Proof.NONE, Proof.SETTLED));
        assertThat(swept.reserves())
                .flatMap(Reserve::parts)
                .map(part -> part.checkpoint().id())
                .containsExactly(reserved);
        Driver heir = boot(otherDisk, 8 * MIB);
        heir.assertFilled(heir.restore(reserved, 0, Urgency.NOW), 20, 1_000);

        sweep(last, point(last, Proof.SETTLED, Proof.PROVEN));
        assertThat(manifests()).containsExactly(last);
        assertThat(store.list(StoreFile.folder(LANE))).noneMatch(name -> name.startsWith("reserve-"));
    }

    private void writeReserve(CheckpointId id) throws IOException {
        Checkpoint checkpoint = new Checkpoint(id, 7, 0, List.of(), List.of());
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(Json.write(Map.of(
                    "number", 1,
                    "reserve",
                            Map.of(
                                    "acceptedMs",
                                    0,
                                    "generation",
                                    1,
                                    "parts",
                                    List.of(Map.of("bins", BinSet.of(0), "checkpoint", checkpoint))),
                    "files", List.of(StoreFile.manifestName(id), new StoreFile(id, 0, 0).name()))));
        }
        store.put(StoreFile.folder(LANE), "reserve-1.4", packed::writeTo);
    }

    private static String packOf(CheckpointId id) {
        return StoreFile.folder(LANE) + "/" + new StoreFile(id, 0, 0).name();
    }

    private static LanePoint point(CheckpointId id, Proof had, Proof wanted) {
        return new LanePoint(POINT, Map.of(id, BinSet.of(0)), had, wanted);
    }

    private static CheckpointId save(Driver driver, int valueBytes) {
        BinState bin = driver.filled(0, 20, valueBytes);
        CheckpointId id = driver.checkpoint(List.of(bin));
        bin.close();
        return id;
    }

    private Swept sweep(CheckpointId current, LanePoint... points) {
        Retained retained =
                new Retained(Map.of(current, BinSet.of(0)), Map.of(current.writer(), current.sequence()), Set.of());
        return sweeper.sweep(LANE, new RecoveryNeeds(retained, 0, List.of(points), recalled), Set.of());
    }

    private List<CheckpointId> manifests() throws IOException {
        return store.list(StoreFile.folder(LANE)).stream()
                .filter(name -> name.endsWith(".manifest"))
                .map(StoreFile::checkpointOf)
                .toList();
    }
}
