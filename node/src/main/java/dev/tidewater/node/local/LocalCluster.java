package dev.tidewater.node.local;

import static dev.tidewater.node.config.ConfigFile.ALL;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.Role;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobRestore;
import dev.tidewater.node.job.RestoreRequest;
import dev.tidewater.node.migration.MigrationRequest;
import dev.tidewater.node.migration.Migrator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/// Controls a cluster whose nodes are processes on this machine. Commands, tools and tests all go through it.
public final class LocalCluster {
    private static final Duration POLL = Duration.ofMillis(50);
    private static final Duration JOIN_TIME = Duration.ofSeconds(20);
    private static final Duration SLOW_JOIN_TIME = Duration.ofMinutes(2);
    private static final Duration SLOW_STOP = Duration.ofSeconds(5);

    private final Directory directory;
    private final Processes processes;
    private final Consumer<String> progress;

    private LocalCluster(
            Path dir, boolean detached, Function<String, List<String>> launcher, Consumer<String> progress) {
        this.directory = new Directory(dir);
        this.processes = new Processes(directory, detached, launcher, progress);
        this.progress = progress;
    }

    /// A cluster whose nodes outlive this process.
    public static LocalCluster at(Path dir, Consumer<String> progress) {
        return new LocalCluster(dir, true, _ -> List.of("setsid"), progress);
    }

    /// A cluster whose nodes end with this process, even if it is killed. Call [#destroy] when done.
    public static LocalCluster attached(Path dir, Consumer<String> progress) {
        return attached(dir, _ -> List.of(), progress);
    }

    /// The same, where `launcher` gives the words to put before a node's command. They must end by becoming it.
    public static LocalCluster attached(Path dir, Function<String, List<String>> launcher, Consumer<String> progress) {
        return new LocalCluster(dir, false, launcher, progress);
    }

    public Path dir() {
        return directory.root();
    }

    public Cluster cluster() {
        return new Cluster(directory.readConfig().config(ALL));
    }

    /// Creates or resumes the cluster, and returns once every bin has an owner.
    public Cluster up(Blueprint wanted) {
        return up(wanted, _ -> {});
    }

    /// The same, with a step between the brokers' start and the job's, which can create a topic that the job bridges.
    public synchronized Cluster up(Blueprint wanted, Consumer<Config> beforeJob) {
        directory.locked(() -> new Startup(directory, processes, progress).run(wanted, beforeJob));
        return cluster();
    }

    /// The same for a job that starts from a savepoint. It may replace the one that the directory has.
    public synchronized Cluster upFrom(Blueprint wanted, RestoreRequest request) {
        try (JobRestore restore = JobRestore.open(request)) {
            directory.locked(() -> new Startup(directory, processes, progress).restore(wanted, restore));
        }
        return cluster();
    }

    /// Undoes that restore after a loss in Kafka, and starts the job that it had replaced.
    public synchronized Cluster upBefore(Blueprint wanted, RestoreRequest request) {
        try (JobRestore restore = JobRestore.open(request)) {
            directory.locked(() -> new Startup(directory, processes, progress).undoRestore(wanted, restore));
        }
        return cluster();
    }

    /// Stops every node without moving any bin.
    ///
    /// @throws UserError afterwards, unless the ledgers say where every bin's output ends
    public synchronized void down() {
        if (nodes().isEmpty()) {
            directory.readConfig();
        }
        directory.locked(new Shutdown(directory, processes, progress, this::cluster)::run);
    }

    /// Runs a step that needs Kafka. Own brokers that are down run for just that long.
    public synchronized void withBrokers(Runnable step) {
        directory.readConfig();
        directory.locked(() -> new Startup(directory, processes, progress).withBrokers(step));
    }

    /// Migrates the job, which must be down. The cluster's own brokers run meanwhile.
    public synchronized void migrate(Config config, MigrationRequest request, Consumer<String> report) {
        directory.readConfig();
        directory.locked(() -> {
            if (nodes().stream()
                    .map(Directory.Node::name)
                    .anyMatch(
                            node -> isRunning(node) && !LocalConfig.roleOf(node).equals(Optional.of(Role.BROKER)))) {
                throw new UserError("The job is running. Stop it with `tidewater down` first.");
            }
            new Startup(directory, processes, progress).withBrokers(() -> {
                JobRecord job = Migrator.run(config, request, report);
                request.firstCodeOf(job, config).ifPresent(directory::keepJar);
            });
        });
    }

    /// Kills every node, and starts none again. The files stay. Any thread may call it at any time.
    public void destroy() {
        processes.close();
        processes.killAll();
    }

    /// The nodes that have ever been started.
    public List<Directory.Node> nodes() {
        return directory.nodes();
    }

    public boolean isRunning(String node) {
        return processes.isRunning(node);
    }

    public boolean hasJoined(String node) {
        return processes.isReady(directory.readConfig(), node);
    }

    /// Why a broker that runs has not joined, if it says.
    public Optional<String> reasonToWait(String node) {
        return processes.reasonToWait(node);
    }

    /// Starts a node that is down, or a new worker, and gives it some time to join. It may be waiting for others.
    public void start(String node) {
        NodeProcess process = launch(node);
        ConfigFile file = directory.readConfig();
        Duration patience = isWorkerWithAllItNeeds(file, node) ? SLOW_JOIN_TIME : JOIN_TIME;
        boolean joined = Waits.until(patience, POLL, () -> processes.isReady(file, node) || !process.isAlive());
        process.demandAlive();
        progress.accept("%s is %s, as process %d."
                .formatted(node, joined ? "running" : "still starting, or waiting for other nodes", process.pid()));
        if (!joined) {
            processes.reasonToWait(node).ifPresent(progress);
        }
    }

    /// The same, without the wait.
    public void startInBackground(String node) {
        launch(node);
    }

    /// No node that the caller has yet to start can hold such a worker up, but a busy machine can.
    private boolean isWorkerWithAllItNeeds(ConfigFile file, String node) {
        return LocalConfig.nodes(file, Role.WORKER).contains(node)
                && LocalConfig.nodes(file, Role.BROKER).stream().allMatch(this::isRunning)
                && LocalConfig.nodes(file, Role.COORDINATOR).stream().anyMatch(this::isRunning);
    }

    private synchronized NodeProcess launch(String node) {
        directory.readConfig();
        directory.locked(() -> {
            ConfigFile file = directory.readConfig();
            Optional<Role> role = LocalConfig.roleOf(node);
            LocalConfig.checkSections(file);
            if (role.isEmpty() || (!file.nodes().contains(node) && role.get() != Role.WORKER)) {
                throw new UserError(
                        "There is no node '%s'. Name one of %s, or a new worker-N.".formatted(node, file.nodes()));
            }
            if (!isRunning(node)) {
                CopiedFolder.refuseOneNode(directory, file);
                file = file.withSection(node);
                file.write();
                processes.start(file, node);
            }
        });
        return process(node);
    }

    /// Sends SIGTERM, and waits until the node has ended.
    public void stop(String node) {
        Duration patience =
                directory.readConfig().config(node).get(Setting.LEAVE_TIMEOUT).plusSeconds(10);
        NodeProcess process = process(node);
        if (LocalConfig.roleOf(node).equals(Optional.of(Role.WORKER))) {
            Cluster cluster = cluster();
            Thread.startVirtualThread(() -> explainWait(node, process, cluster));
        }
        Processes.terminate(List.of(process), patience);
        progress.accept(node + " has stopped.");
    }

    /// Passes on the leader's problems with a worker that is slow to stop, each once.
    private void explainWait(String node, NodeProcess process, Cluster cluster) {
        Set<String> told = new HashSet<>();
        while (!Waits.until(SLOW_STOP, POLL, () -> !process.isAlive())) {
            List<String> reasons;
            try {
                reasons = cluster.operator().status().problems().stream()
                        .filter(problem -> problem.startsWith(node + " "))
                        .toList();
            } catch (UserError e) {
                reasons = List.of("Cannot see what %s waits for: %s".formatted(node, e.getMessage()));
            }
            reasons.stream()
                    .filter(reason -> process.isAlive() && told.add(reason))
                    .forEach(progress);
        }
    }

    /// Sends SIGKILL, and waits until the node has ended.
    public void kill(String node) {
        Processes.kill(List.of(process(node)));
    }

    public void pause(String node) {
        process(node).signal("STOP");
    }

    public void resume(String node) {
        process(node).signal("CONT");
    }

    /// Changes a setting for one node, or with [ConfigFile#ALL] for all, from its next start. Setting a node's
    /// `coordinators`, `kafka.tidewater.routes` or `store-route` puts a proxy in its way.
    public synchronized void configure(String node, Setting<?> setting, String value) {
        configure(node, setting.name(), value);
    }

    /// The same, for any name that the configuration file takes.
    public synchronized void configure(String node, String name, String value) {
        directory.locked(() -> directory.readConfig().with(node, name, value).write());
    }

    private NodeProcess process(String node) {
        return processes
                .find(node)
                .orElseThrow(() -> new UserError(
                        "There is no node '%s' in %s. See `tidewater node list`.".formatted(node, dir())));
    }
}
