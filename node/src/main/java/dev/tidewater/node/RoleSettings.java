package dev.tidewater.node;

import dev.tidewater.node.config.Setting;
import java.util.List;
import java.util.Map;

/// The settings that are for one kind of node alone. They may be given to all nodes, but not to one of another kind.
final class RoleSettings {
    private static final Map<Role, List<Setting<?>>> OWN = Map.of(
            Role.WORKER,
            List.of(
                    Setting.THREADS,
                    Setting.RACK,
                    Setting.MACHINE,
                    Setting.WORKER_MEMORY,
                    Setting.CHECKPOINT_INTERVAL,
                    Setting.LEAVE_TIMEOUT,
                    Setting.HEALTH_PORT),
            Role.COORDINATOR,
            List.of(
                    Setting.API_PORT,
                    Setting.LINK_PORT,
                    Setting.SHARED_API_PORT,
                    Setting.COORDINATOR_MEMORY,
                    Setting.EXPECTED_WORKERS,
                    Setting.STANDBYS,
                    Setting.STUCK_INPUTS,
                    Setting.WORKER_TIMEOUT,
                    Setting.LATENCY_TARGET,
                    Setting.WORKER_COPY_RATE,
                    Setting.CLUSTER_COPY_RATE,
                    Setting.INPUT_RETENTION,
                    Setting.RESTORE_POINT_REACH,
                    Setting.SINK_RETENTION,
                    Setting.CLEANUP_INTERVAL),
            Role.BROKER,
            List.of(Setting.BROKER_ID, Setting.BROKER_CORES));

    private RoleSettings() {}

    /// @throws IllegalArgumentException if the setting is for another kind of node
    static void check(Role role, String name) {
        OWN.forEach((owner, settings) -> {
            boolean isOwned =
                    settings.stream().anyMatch(setting -> setting.name().equals(name))
                            || (owner == Role.BROKER && name.startsWith(Setting.BROKER_PREFIX));
            if (isOwned && owner != role) {
                throw new IllegalArgumentException(
                        "'%s' is a setting of %ss, and not of a %s".formatted(name, owner, role));
            }
        });
    }
}
