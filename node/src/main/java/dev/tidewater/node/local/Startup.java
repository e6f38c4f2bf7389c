package dev.tidewater.node.local;

import static dev.tidewater.node.config.ConfigFile.ALL;

import dev.tidewater.broker.LocalBroker;
import dev.tidewater.core.coordinator.view.StatusView;
import dev.tidewater.core.logbook.Loss;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Role;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.JavaOptions;
import dev.tidewater.node.config.PrivateFiles;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Token;
import dev.tidewater.node.config.UserError;
import dev.tidewater.node.http.Unavailable;
import dev.tidewater.node.job.JobCode;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.JobRestore;
import dev.tidewater.node.worker.MemoryPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// One run of `up`. If it fails or is interrupted, it stops the nodes that it started, and no others.
final class Startup {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PULSE_WAIT = Duration.ofSeconds(2);
    private static final Duration LIMIT = Duration.ofMinutes(5);

    private final Directory directory;
    private final Processes processes;
    private final Consumer<String> progress;
    private final Map<String, NodeProcess> started = new ConcurrentHashMap<>();
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    /// Whether the directory holds nothing yet that anyone could miss.
    private volatile boolean disposable;
    private volatile String waitingFor = "Kafka";
    /// A loss that keeps the job from running. The nodes stay, since it takes them to accept it.
    private volatile @Nullable Loss halt;

    Startup(Directory directory, Processes processes, Consumer<String> progress) {
        this.directory = directory;
        this.processes = processes;
        this.progress = progress;
    }

    void run(Blueprint wanted, Consumer<Config> beforeJob) {
        bringUp(wanted, file -> {
            Config asked = file.config(ALL).with(wanted.settings());
            watching(() -> beforeJob.accept(asked));
            watching(() -> JobCreation.ensure(asked, progress));
            return file;
        });
    }

    void restore(Blueprint wanted, JobRestore restore) {
        try (LocalRestore local = new LocalRestore(directory, restore, wanted)) {
            bringUp(local.cluster(), file -> local.run(file, () -> stopJob(file), progress));
        }
    }

    void undoRestore(Blueprint wanted, JobRestore restore) {
        var _ = directory.readConfig(); // Refuses a directory with no cluster.
        try (LocalRestore local = new LocalRestore(directory, restore, wanted)) {
            bringUp(local.cluster(), file -> local.undo(file, () -> stopJob(file)));
        }
    }

    private void stopJob(ConfigFile file) {
        processes.stop(Stream.of(Role.COORDINATOR, Role.WORKER)
                .flatMap(role -> LocalConfig.nodes(file, role).stream())
                .toList());
    }

    /// Once the brokers run, `makeJob` returns the configuration that the other nodes start with.
    private void bringUp(Blueprint wanted, UnaryOperator<ConfigFile> makeJob) {
        ConfigFile file = directory.holdsCluster() ? resume(wanted) : found(wanted);
        JavaOptions.adopt(file.config(ALL));
        Thread onInterrupt = undoOnInterrupt();
        try {
            startBrokers(file);
            file = makeJob.apply(file);
            if (disposable && LocalConfig.nodes(file, Role.BROKER).isEmpty()) {
                refuseIfLed(new Cluster(file.config(ALL)));
            }
            disposable = false;
            start(file, Role.COORDINATOR);
            start(file, Role.WORKER);
            awaitOwners(file);
        } catch (RuntimeException e) {
            undo();
            throw e;
        } finally {
            ShutdownHooks.remove(onInterrupt);
        }
        if (halt != null) {
            throw new UserError(
                    "The nodes are up, but bins have stopped: %s. See `tidewater accept-loss`.".formatted(halt.text()));
        }
    }

    /// Runs a step that needs Kafka and no other node, and then stops the brokers that it has started.
    void withBrokers(Runnable step) {
        ConfigFile file = directory.readConfig();
        Thread onInterrupt = undoOnInterrupt();
        try {
            startBrokers(file);
            step.run();
        } finally {
            undo();
            ShutdownHooks.remove(onInterrupt);
        }
    }

    private Thread undoOnInterrupt() {
        Thread hook = new Thread(() -> {
            processes.close();
            undo();
        });
        Runtime.getRuntime().addShutdownHook(hook);
        return hook;
    }

    private void startBrokers(ConfigFile file) {
        start(file, Role.BROKER);
        watching(() -> Waits.until(Waits.FOREVER, POLL, () -> {
            tellReasonsToWait();
            return areReady(file);
        }));
    }

    /// Two directories' nodes have the same names, and would take each other's places.
    private static void refuseIfLed(Cluster cluster) {
        String pulse = cluster.layout().pulse().topic();
        try (Topics topics = Topics.open(cluster.kafka())) {
            List<Long> before = topics.endOffsets(pulse);
            if (Waits.until(PULSE_WAIT, POLL, () -> !topics.endOffsets(pulse).equals(before))) {
                throw new UserError(
                        "The job %s is already running on this Kafka. Stop that cluster first, or add workers to it with `tidewater node start`."
                                .formatted(cluster.layout().graph().name()));
            }
        }
    }

    private ConfigFile resume(Blueprint wanted) {
        ConfigFile file = LocalConfig.resumed(directory.readConfig(), wanted);
        CopiedFolder.refuseBesideOriginal(directory, file);
        CopiedFolder.refuseUnlessNoted(directory, file);
        MemoryPlan.of(file.config(ALL));
        file.write();
        return file;
    }

    private ConfigFile found(Blueprint wanted) {
        ConfigFile file = LocalConfig.fresh(directory, wanted);
        Config config = file.config(ALL);
        JobCreation.check(config);
        MemoryPlan.of(config);
        if (file.nodes().stream().map(directory::data).anyMatch(Files::exists)) {
            throw new UserError("%s has a cluster's data but no %s. Restore that file, or use a new --dir."
                    .formatted(directory.root(), directory.configFile().getFileName()));
        }
        if (!Ports.isFree(config.get(Setting.SHARED_API_PORT))) {
            throw new UserError(
                    "Port %d is in use. Choose another --base-port.".formatted(config.get(Setting.SHARED_API_PORT)));
        }
        if (JobCode.isJar(config.get(Setting.JOB))) {
            directory.keepJar(config.resolve(config.get(Setting.JOB)));
            file = file.with(ALL, Setting.JOB.name(), Directory.JOB_JAR);
        }
        Path token = directory.root().resolve(Directory.TOKEN);
        if (!Files.exists(token)) {
            PrivateFiles.replace(token, Token.random().reveal() + "\n");
        }
        file.write();
        disposable = true;
        return file;
    }

    private void start(ConfigFile file, Role role) {
        List<String> down = LocalConfig.nodes(file, role).stream()
                .filter(node -> !processes.isRunning(node))
                .toList();
        if (!down.isEmpty()) {
            progress.accept("Starting " + (down.size() == 1 ? down.getFirst() : down.size() + " " + role + "s"));
        }
        down.forEach(node -> started.put(node, processes.start(file, node)));
    }

    private void awaitOwners(ConfigFile file) {
        Operator operator = new Cluster(file.config(ALL)).operator();
        waitingFor = "a leading coordinator";
        watching(() -> Waits.until(Waits.FOREVER, POLL, () -> isRunning(operator, file)));
    }

    private boolean isRunning(Operator operator, ConfigFile file) {
        List<String> workers = LocalConfig.nodes(file, Role.WORKER);
        try {
            StatusView status = operator.status();
            List<String> alive = status.workers().stream()
                    .filter(StatusView.WorkerView::alive)
                    .map(StatusView.WorkerView::name)
                    .toList();
            waitingFor = "%d of %d workers, and for owners of %d bins %s"
                    .formatted(
                            workers.stream()
                                    .filter(worker -> !alive.contains(worker))
                                    .count(),
                            workers.size(),
                            status.binsWaiting(),
                            status.problems());
            halt = operator.losses().stream()
                    .filter(loss -> loss.acceptedMs() == null)
                    .findFirst()
                    .orElse(null);
            return (status.running() || halt != null) && alive.containsAll(workers) && areReady(file);
        } catch (Unavailable e) {
            return false;
        }
    }

    /// Runs a step that waits on the nodes, and gives up on it as soon as one of them ends.
    private void watching(Runnable step) {
        ExecutorService thread =
                Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory());
        CompletableFuture<Void> done = CompletableFuture.runAsync(step, thread);
        try {
            BooleanSupplier over = () -> done.isDone() || !allAlive();
            // The limit begins anew after the brokers have read their logs, however large those are.
            while (!over.getAsBoolean()) {
                if (!Waits.until(LIMIT, POLL, () -> over.getAsBoolean() || anyChecks())) {
                    throw new UserError("Gave up waiting for %s. The logs are in %s."
                            .formatted(waitingFor, directory.root().resolve("logs")));
                }
                Waits.until(Waits.FOREVER, POLL, () -> over.getAsBoolean() || !anyChecks());
            }
            started.values().forEach(NodeProcess::demandAlive);
            done.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        } finally {
            thread.shutdownNow();
        }
    }

    private void tellReasonsToWait() {
        for (String node : started.keySet()) {
            processes
                    .reasonToWait(node)
                    .map(reason -> node + " waits. " + reason)
                    .filter(told::add)
                    .ifPresent(progress);
        }
    }

    private boolean areReady(ConfigFile file) {
        return started.keySet().stream().allMatch(node -> processes.isReady(file, node));
    }

    private boolean anyChecks() {
        return started.keySet().stream()
                .anyMatch(node -> Files.exists(directory.data(node).resolve(LocalBroker.CHECKING_FILE)));
    }

    private boolean allAlive() {
        return started.values().stream().allMatch(NodeProcess::isAlive);
    }

    private synchronized void undo() {
        if (disposable) {
            Processes.kill(started.values());
            started.keySet().forEach(node -> Directory.delete(directory.data(node)));
            Directory.delete(directory.listingFile());
            Directory.delete(directory.configFile());
        } else {
            processes.stop(started.keySet());
        }
    }
}
