package dev.tidewater.core.message;

import dev.tidewater.core.model.Formats;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A writer's connections to the coordinators. No call blocks, and messages to a coordinator that is away are dropped.
public interface Link {
    void sendToAll(WorkerMessage message);

    /// Sends to the coordinator that has sent the [CoordinatorMessage.Directions] with the highest term.
    void sendToLeader(WorkerMessage message);

    @Nullable
    CoordinatorMessage poll();

    /// The newest of the [Formats] that all connected coordinators read.
    default int coordinatorsFormat() {
        return Formats.NEWEST;
    }

    /// The addresses of the coordinators that are not connected.
    default List<String> unreached() {
        return List.of();
    }

    /// By address, the names that those gave when they were last connected.
    default Map<String, String> unreachedNames() {
        return Map.of();
    }
}
