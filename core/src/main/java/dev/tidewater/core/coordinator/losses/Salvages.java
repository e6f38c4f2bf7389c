package dev.tidewater.core.coordinator.losses;

import dev.tidewater.core.bridge.Salvage;
import dev.tidewater.core.log.Offsets;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.logbook.RestorePoint;
import dev.tidewater.core.model.LaneId;
import dev.tidewater.core.model.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/// Works out each bridge's [Salvage] for one rollback.
record Salvages(int rollback, Basis basis, Damage damage, List<RestorePoint> points, Remains remains) {
    /// Empty unless the stage is a bridge whose copies are to be made again.
    Optional<Salvage> of(Stage stage) {
        if (stage.kind() != Stage.Kind.BRIDGE) {
            return Optional.empty();
        }
        Stage home = damage.layout().stage(damage.layout().stageOf(stage.root()));
        List<Offsets> copies = new ArrayList<>();
        for (int lane = 0; lane < home.lanes(); lane++) {
            Offsets passed = basis.passed(new LaneId(home.index(), lane));
            if (passed == null) {
                return Optional.empty();
            }
            long end = remains.end(home.partition(lane));
            copies.add(new Offsets(Math.clamp(passed.from(), 0, end), end));
        }
        // The lanes of a resize that has been undone have copies too.
        for (int lane = home.lanes(); damage.followsUnknown() && lane < remains.partitions(home.topic()); lane++) {
            copies.add(new Offsets(0, remains.end(home.partition(lane))));
        }
        int atFirst = damage.layout()
                .spec()
                .startOffsets()
                .getOrDefault(stage.topic(), List.of())
                .size();
        List<Partition> bridged = IntStream.range(0, Math.max(atFirst, remains.partitions(stage.topic())))
                .mapToObj(stage::partition)
                .toList();
        // An operator who keeps the state says where the new records begin.
        List<Salvage.Doubt> doubts = bridged.stream()
                .filter(each -> basis instanceof PointBasis && (damage.hasGoneBack(each) || damage.followsUnknown()))
                .map(each -> new Salvage.Doubt(rollback, each.index(), damage.survivedTo(each, points, remains)))
                .toList();
        return Optional.of(new Salvage(
                rollback, Map.of(), copies, bridged.stream().map(remains::end).toList(), doubts));
    }
}
