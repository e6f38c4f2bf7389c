package dev.tidewater.node.local;

import dev.tidewater.node.config.Setting;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What is asked of a local cluster. What is left out is the default for a new one, and stays as it is in an old one.
///
/// @param settings as the configuration file names them
public record Blueprint(
        @Nullable Integer workers,
        @Nullable Integer coordinators,
        @Nullable Integer brokers,
        @Nullable Integer basePort,
        Map<String, String> settings) {
    public static final Blueprint DEFAULT = new Blueprint(null, null, null, null, Map.of());

    public Blueprint withWorkers(int count) {
        return new Blueprint(count, coordinators, brokers, basePort, settings);
    }

    public Blueprint withPorts(Ports ports) {
        return new Blueprint(workers, coordinators, brokers, ports.base(), settings);
    }

    public Blueprint withParam(String name, String value) {
        return with(Setting.PARAM_PREFIX + name, value);
    }

    public Blueprint with(Setting<?> setting, String value) {
        return with(setting.name(), value);
    }

    private Blueprint with(String name, String value) {
        Map<String, String> more = new HashMap<>(settings);
        more.put(name, value);
        return new Blueprint(workers, coordinators, brokers, basePort, more);
    }
}
