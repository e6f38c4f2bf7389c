package dev.tidewater.node.local;

import static dev.tidewater.node.config.ConfigFile.ALL;
import static java.util.stream.Collectors.toSet;

import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobCode;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobRestore;
import dev.tidewater.node.job.RestoreUndoing;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/// What `up --from` does to a directory, which may hold the very job that is to be replaced. The settings that
/// describe the job are written only once its record has been, so a refusal leaves the directory's job as it was.
final class LocalRestore implements AutoCloseable {
    private static final Set<String> OF_THE_JOB = Stream.of(
                    Setting.JOB,
                    Setting.JOB_NAME,
                    Setting.LANES,
                    Setting.BINS,
                    Setting.EXCHANGE_LANES,
                    Setting.EXCHANGE_BINS)
            .map(Setting::name)
            .collect(toSet());

    private final Directory directory;
    private final JobRestore restore;
    private final Blueprint wanted;
    private final Path savedJar;

    LocalRestore(Directory directory, JobRestore restore, Blueprint wanted) {
        this.directory = directory;
        this.restore = restore;
        this.wanted = wanted;
        this.savedJar = directory.root().resolve("saved-" + Directory.JOB_JAR);
    }

    /// What is asked of the cluster, apart from its job.
    Blueprint cluster() {
        Map<String, String> settings = new HashMap<>(wanted.settings());
        settings.keySet()
                .removeIf(name -> directory.holdsCluster()
                        ? Setting.isFixed(name) && !name.equals(Setting.KAFKA.name())
                        : isOfTheJob(name));
        return new Blueprint(wanted.workers(), wanted.coordinators(), wanted.brokers(), wanted.basePort(), settings);
    }

    private static boolean isOfTheJob(String setting) {
        return OF_THE_JOB.contains(setting) || setting.startsWith(Setting.PARAM_PREFIX);
    }

    /// Restores the job, and returns the configuration that runs it. The brokers must be up.
    ///
    /// @param stopNodes is run if the directory had another job
    ConfigFile run(ConfigFile before, Runnable stopNodes, Consumer<String> progress) {
        Map<String, String> settings = restore.savedSettings();
        settings.putAll(wanted.settings());
        String job = settings.computeIfAbsent(Setting.JOB.name(), _ -> restore.savedJob(savedJar));
        ConfigFile file = withJob(before, settings);
        if (!settings.containsKey(Setting.STORE.name())) {
            Config former = file.config(ALL);
            file = file.with(ALL, Setting.STORE.name(), storeFor(former));
            if (isMoved(former) && !file.config(ALL).store().equals(former.store())) {
                file = file.without(Setting.STORE_ROUTE.name());
            }
        }
        var _ = restore.ensure(file.config(ALL), progress);
        if (!file.config(ALL).store().equals(before.config(ALL).store())) {
            stopNodes.run();
        }
        return write(file, job);
    }

    /// Undoes the restore, and returns the configuration that runs the replaced job again.
    ConfigFile undo(ConfigFile before, Runnable stopNodes) {
        String job = restore.firstJob(savedJar);
        JobRecord former = restore.undo(before.config(ALL), stopNodes);
        Map<String, String> settings = new HashMap<>(Map.of(Setting.JOB.name(), job));
        before.config(ALL).find(Setting.JOB_NAME).ifPresent(name -> settings.put(Setting.JOB_NAME.name(), name));
        former.params().forEach((name, value) -> settings.put(Setting.PARAM_PREFIX + name, value));
        String own = ownName(former.store());
        boolean isOwn = before.config(ALL).locate(own).equals(former.store());
        settings.put(Setting.STORE.name(), isOwn ? own : former.store());
        return write(withJob(before, settings), job);
    }

    private static ConfigFile withJob(ConfigFile before, Map<String, String> settings) {
        ConfigFile file = before;
        for (String name : before.config(ALL).under("").keySet()) {
            file = isOfTheJob(name) && !settings.containsKey(name) ? file.without(name) : file;
        }
        for (Map.Entry<String, String> setting : settings.entrySet()) {
            file = file.with(ALL, setting.getKey(), setting.getValue());
        }
        return file;
    }

    private ConfigFile write(ConfigFile wantedFile, String job) {
        ConfigFile file = wantedFile;
        if (JobCode.isJar(job)) {
            directory.keepJar(file.config(ALL).resolve(job));
            file = file.with(ALL, Setting.JOB.name(), Directory.JOB_JAR);
        }
        file.write();
        return file;
    }

    /// A successor's store lies beside that of the job which it replaces.
    private String storeFor(Config config) {
        String store = config.text(Setting.STORE);
        try (Topics topics = Topics.open(config.kafka())) {
            JobRecord job =
                    JobRecord.read(topics, JobCode.load(config).job().name()).orElse(null);
            if (job == null) {
                return store;
            }
            boolean isRecorded = job.store().equals(config.store());
            if (restore.hasMade(job) ? isRecorded : !isRecorded && !isMoved(config)) {
                return store;
            }
            if (!store.matches(Directory.STORE + "(-\\d+)?")) {
                throw new UserError("The restored job needs a store of its own. Name it with --store.");
            }
            return restore.hasMade(job)
                    ? ownName(job.store())
                    : Directory.STORE + "-" + (RestoreUndoing.lastIncarnation(job) + 1);
        }
    }

    /// Whether the route only says that the job's store has moved with the directory.
    private static boolean isMoved(Config config) {
        return config.find(Setting.STORE_ROUTE).map(config::locate).equals(Optional.of(config.store()));
    }

    /// What the settings call a store that lies in the directory.
    private static String ownName(String store) {
        return store.replaceFirst(".*/(" + Directory.STORE + "(-\\d+)?)/?$", "$1");
    }

    @Override
    public void close() {
        Directory.delete(savedJar);
    }
}
