package dev.tidewater.node.local;

import static dev.tidewater.node.config.ConfigFile.ALL;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.tidewater.node.Role;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Tls;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobCode;
import dev.tidewater.node.worker.MemoryPlan;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Turns a [Blueprint] into a local cluster's configuration, in which each node has a section named `ROLE-N`.
final class LocalConfig {
    private static final int MOST_WORKERS = 1_000;
    private static final long MOST_DEFAULT_MEMORY = 2L << 30;

    private ConfigFile file;

    private LocalConfig(ConfigFile file) {
        this.file = file;
    }

    static Optional<Role> roleOf(String node) {
        return List.of(Role.values()).stream()
                .filter(role -> node.matches(role + "-(0|[1-9]\\d{0,5})"))
                .findFirst();
    }

    static List<String> nodes(ConfigFile file, Role role) {
        return file.nodes().stream()
                .filter(node -> roleOf(node).equals(Optional.of(role)))
                .toList();
    }

    /// Refuses a section that no node of a local cluster would ever read.
    static void checkSections(ConfigFile file) {
        for (String node : file.nodes()) {
            if (roleOf(node).isEmpty()) {
                throw new UserError(
                        "%s has a section [%s], which names no node. Name one, such as [worker-0], or move its settings above the first section."
                                .formatted(file.path(), node));
            }
        }
    }

    static ConfigFile fresh(Directory directory, Blueprint wanted) {
        boolean ownBrokers = !wanted.settings().containsKey(Setting.KAFKA.name());
        if (!ownBrokers && wanted.brokers() != null) {
            throw new UserError("Give --kafka or --brokers, not both.");
        }
        int workers = within("--workers", wanted.workers(), 4, 1, MOST_WORKERS);
        int coordinators = within("--coordinators", wanted.coordinators(), 2, 1, Ports.MOST_COORDINATORS);
        int brokers = ownBrokers ? within("--brokers", wanted.brokers(), 3, 3, Ports.MOST_BROKERS) : 0;
        Ports ports = new Ports(within("--base-port", wanted.basePort(), 7000, 1024, 64_536));
        String scheme = Tls.isOn(Config.empty().with(wanted.settings())) ? "https://" : "http://";

        LocalConfig draft = new LocalConfig(new ConfigFile(
                directory.configFile(),
                List.of("# Read by each node as it starts. docs/configuration.md lists the settings.")));
        draft.set(ALL, Setting.JOB, "fleet");
        draft.set(ALL, Setting.STORE, Directory.STORE);
        draft.set(ALL, Setting.TOKEN_FILE, Directory.TOKEN);
        draft.set(
                ALL,
                Setting.API,
                scheme + at(ports.sharedApi()) + "," + list(coordinators, n -> scheme + at(ports.api(n))));
        draft.set(ALL, Setting.SHARED_API_PORT, ports.sharedApi());
        draft.set(ALL, Setting.COORDINATORS, list(coordinators, n -> at(ports.link(n))));
        draft.set(ALL, Setting.EXPECTED_WORKERS, workers);
        draft.set(ALL, Setting.THREADS, 1);
        draft.set(
                ALL,
                Setting.WORKER_MEMORY,
                mib(Math.clamp(MemoryPlan.machineBytes() / 3 / workers, Setting.LEAST_MEMORY, MOST_DEFAULT_MEMORY)));
        if (ownBrokers) {
            draft.set(ALL, Setting.KAFKA, list(brokers, n -> at(ports.broker(n))));
            draft.set(ALL, Setting.BROKER_QUORUM, list(brokers, n -> at(ports.controller(n))));
        }
        new TreeMap<>(wanted.settings()).forEach((name, value) -> draft.file = draft.file.with(ALL, name, value));
        for (int n = 0; n < brokers; n++) {
            draft.set(Role.BROKER.node(n), Setting.BROKER_ID, n);
        }
        for (int n = 0; n < coordinators; n++) {
            draft.set(Role.COORDINATOR.node(n), Setting.API_PORT, ports.api(n));
            draft.set(Role.COORDINATOR.node(n), Setting.LINK_PORT, ports.link(n));
        }
        draft.addWorkers(workers);
        return draft.file;
    }

    /// Takes the settings that may change, and refuses the others if the file contradicts them. Those that the file
    /// leaves to their defaults are for the job's record to judge.
    static ConfigFile resumed(ConfigFile file, Blueprint wanted) {
        checkSections(file);
        Config old = file.config(ALL);
        Config asked = old.with(wanted.settings());
        same(
                "--coordinators",
                wanted.coordinators(),
                nodes(file, Role.COORDINATOR).size());
        same("--brokers", wanted.brokers(), nodes(file, Role.BROKER).size());
        same("--base-port", wanted.basePort(), old.get(Setting.SHARED_API_PORT));
        if (!JobCode.load(asked).identity().equals(JobCode.load(old).identity())) {
            throw new UserError(
                    "This cluster was created with other job code. Its state and output came from that code,"
                            + " so leave --job out to resume it. `tidewater upgrade` then changes the code.");
        }
        LocalConfig draft = new LocalConfig(file);
        Map<String, String> before = old.under("");
        wanted.settings().forEach((name, value) -> {
            if (!Setting.isFixed(name)) {
                draft.file = draft.file.with(ALL, name, value);
            } else if (name.equals(Setting.STORE.name())) {
                same(name, asked.store(), old.store());
            } else if (name.startsWith(Setting.PARAM_PREFIX) && !value.equals(before.getOrDefault(name, value))) {
                throw new UserError(
                        "This cluster was created with %s = %s. Leave it out to resume; `tidewater upgrade` changes it."
                                .formatted(name, before.get(name)));
            } else if (before.containsKey(name) && !name.equals(Setting.JOB.name())) {
                same(name, value, before.get(name));
            }
        });
        draft.addWorkers(within("--workers", wanted.workers(), 1, 1, MOST_WORKERS));
        return draft.file;
    }

    private void addWorkers(int count) {
        int missing = count - nodes(file, Role.WORKER).size();
        for (int n = 0; missing > 0; n++) {
            ConfigFile before = file;
            file = file.withSection(Role.WORKER.node(n));
            missing -= file.equals(before) ? 0 : 1;
        }
    }

    private void set(String node, Setting<?> setting, Object value) {
        file = file.with(node, setting.name(), value.toString());
    }

    private static void same(String what, @Nullable Object asked, Object actual) {
        if (asked != null && !asked.equals(actual)) {
            throw new UserError(
                    "This cluster was created with %s %s, and cannot change to %s. Leave the option out, or use a new --dir."
                            .formatted(what, actual, asked));
        }
    }

    private static int within(String option, @Nullable Integer given, int fallback, int least, int most) {
        int value = requireNonNullElse(given, fallback);
        if (value < least || value > most) {
            throw new UserError("%s must be from %d to %d, not %d.".formatted(option, least, most, value));
        }
        return value;
    }

    private static String at(int port) {
        return Ports.HOST + ":" + port;
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(joining(","));
    }

    private static String mib(long bytes) {
        return (bytes >> 20) + "m";
    }
}
