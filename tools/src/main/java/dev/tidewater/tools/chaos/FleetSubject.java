package dev.tidewater.tools.chaos;

import dev.tidewater.core.log.Slice;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.fleet.proto.Score;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.load.LaneTraffic;
import dev.tidewater.tools.load.Shape;
import dev.tidewater.tools.load.Traffic;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The fleet job, with some bad and misplaced records.
final class FleetSubject implements Subject {
    @Override
    public Blueprint addTo(Blueprint blueprint, Path dir) {
        return blueprint.withParam("window", "2s").withParam("grace", "500ms");
    }

    @Override
    public Feed feed(Layout layout, long seed) {
        Stage input = layout.stage(0);
        Traffic traffic = new Traffic(seed, 4_000, 64, 4, Set.of(Shape.BAD_RECORDS, Shape.WRONG_PARTITION));
        List<LaneTraffic> lanes = LaneTraffic.of(traffic, input.lanes(), Shard.ALL.lanes(input.lanes()));
        return (index, dueUs, out) -> lanes.get((int) (index % lanes.size()))
                .sendNext(dueUs, (lane, key, value) -> out.send(input.partition(lane), bytes(key), bytes(value)));
    }

    private static byte @Nullable [] bytes(Slice slice) {
        return slice.isNull() ? null : slice.toArray();
    }

    @Override
    public List<String> steadySinks() {
        return List.of(FleetJob.SCORES, FleetJob.FLEET_WINDOWS);
    }

    @Override
    public OptionalLong dueMs(String topic, byte[] value) {
        return topic.equals(FleetJob.SCORES)
                ? OptionalLong.of(Unchecked.get(() -> Score.parseFrom(value)).getSentUs() / 1000)
                : OptionalLong.empty();
    }
}
