package dev.tidewater.node.job;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.savepoint.LanePlace;
import dev.tidewater.core.savepoint.SavedJob;
import dev.tidewater.core.savepoint.SavedStage;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.Topics;
import java.util.ArrayList;
import java.util.List;

/// Finds the batches by which a restore can tell that Kafka still has the input which a savepoint covers.
public final class InputLandmarks {
    private InputLandmarks() {}

    /// In a source that is the last batch which it covers. A bridge reads ahead, so there it is the partition's last.
    public static List<Sighting> of(SavedJob saved, Topics topics) {
        List<Sighting> seen = new ArrayList<>();
        try (BlockingLog log = new BlockingLog(topics)) {
            for (SavedStage stage : saved.stages()) {
                List<Long> ends = endsOf(stage, topics);
                for (int index = 0; index < ends.size(); index++) {
                    Partition partition = new Partition(stage.name(), index);
                    if (ends.get(index) > 0) {
                        log.landmarkAt(partition, ends.get(index) - 1)
                                .ifPresent(last -> seen.add(new Sighting(partition, last)));
                    }
                }
            }
        }
        return seen;
    }

    private static List<Long> endsOf(SavedStage stage, Topics topics) {
        if (stage.kind() != Stage.Kind.SOURCE || !topics.exists(stage.name())) {
            return List.of();
        }
        return stage.bridgedFrom() == null
                ? stage.lanes().stream()
                        .limit(stage.partitions())
                        .map(LanePlace::resumeOffset)
                        .toList()
                : topics.endOffsets(stage.name());
    }
}
