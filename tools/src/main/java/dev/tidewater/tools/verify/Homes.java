package dev.tidewater.tools.verify;

import dev.tidewater.core.model.Stage;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/// Where keys belong, by Kafka's own hash and not the engine's copy of it.
final class Homes {
    private Homes() {}

    static int lane(byte[] key, int lanes) {
        return Utils.toPositive(Utils.murmur2(key)) % lanes;
    }

    /// The strand of its bin that numbers a sink's records with this key. It goes by the ranges that the bins would
    /// have if there were one for each strand.
    static int strand(Stage stage, int sink, byte @Nullable [] key) {
        if (key == null || !stage.series().isDivided(sink)) {
            return 0;
        }
        long range = ((long) Utils.toPositive(Utils.murmur2(key)) * stage.binsPerLane() * stage.strands()) >>> 31;
        return (int) (range % stage.strands());
    }

    /// The bin of a lane that answers for a record with this key.
    static int bin(Stage stage, int lane, byte @Nullable [] key) {
        if (key == null || key.length == 0 || stage.kind() == Stage.Kind.BRIDGE) {
            return Stage.HOUSEKEEPING_BIN;
        }
        int hash = Utils.toPositive(Utils.murmur2(key));
        return hash % stage.lanes() == lane ? stage.binOf(hash) : Stage.HOUSEKEEPING_BIN;
    }
}
