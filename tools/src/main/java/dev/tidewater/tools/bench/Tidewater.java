package dev.tidewater.tools.bench;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.core.state.StoreUse;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Operator;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.config.Values;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.Directory;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.tools.FaultAgents;
import dev.tidewater.tools.Machine;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.SignalledProcess;
import dev.tidewater.tools.Unchecked;
import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Seeder;
import dev.tidewater.tools.load.Shape;
import dev.tidewater.tools.verify.FileSpool;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.Ledgers;
import dev.tidewater.tools.verify.Spool;
import dev.tidewater.tools.verify.Verdict;
import dev.tidewater.tools.verify.Verifier;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tidewater, as `tidewater up` starts it on the benchmark's brokers.
final class Tidewater implements Engine {
    /// The prefill may have made standbys give way. Where there is no room for all, the run goes on without.
    private static final Duration STANDBY_WAIT = Duration.ofSeconds(60);

    private static final Duration COPY_WAIT = Duration.ofMinutes(15);

    private final Rig rig;
    private final Case spec;
    private final LocalCluster nodes;
    private final Blueprint blueprint;
    private final Disturber disturber;
    private final FrailWorker frail = new FrailWorker();
    private final Ledgers ledgers;
    private final Archive archive;
    private final Spool spool;
    private final Verifier verifier;
    private final Operator operator;
    private List<String> watched = List.of();
    private @Nullable AccountLog accounts;
    private @Nullable Trimmer trimmer;

    Tidewater(Rig rig, Case spec) {
        this.rig = rig;
        this.spec = spec;
        // A source that declares its partitioner rejects misplaced records, and their scores would never come.
        boolean hasMisplaced =
                rig.traffic().traffic(spec.vehicles, spec.stateBytes).shapes().contains(Shape.WRONG_PARTITION);
        Map<String, String> settings = new HashMap<>(Map.of(
                "kafka", rig.brokers().config().bootstrap(),
                "param.partitioning", hasMisplaced || !spec.declaresPartitioner ? "any" : "java",
                "param.window", Case.WINDOW_SECONDS + "s",
                "lanes", Integer.toString(spec.lanes),
                "bins", Integer.toString(spec.bins),
                "threads", Integer.toString(spec.threads),
                "worker-memory", spec.workerMemory / Case.MIB + "m",
                "durability", Values.word(spec.durability)));
        if (spec.exchangeLanes > 0) {
            settings.put("exchange-lanes", Integer.toString(spec.exchangeLanes));
        }
        if (spec.bridged) {
            settings.put("param.input", "bridge");
            try (Topics topics = Topics.open(rig.brokers().config())) {
                new TopicSetup(topics)
                        .create(List.of(new Topic(FleetJob.TELEMETRY, spec.lanes, Topic.Use.SOURCE)), spec.durability);
            }
        }
        if (spec.ownTimers) {
            settings.put("param.vehicle-windows", "timers");
        }
        if (!spec.standbys) {
            settings.put(Setting.STANDBYS.name(), "0");
        }
        settings.putAll(rig.settings());
        blueprint = new Blueprint(spec.workers, null, null, rig.basePort(), settings);
        nodes = LocalCluster.attached(
                rig.dir().resolve("cluster"),
                node -> node.startsWith("worker-") ? rig.limit().launcher(node, spec.workerMemory) : List.of(),
                _ -> {});
        Cluster cluster = nodes.up(blueprint, config -> {
            nameRacks();
            if (spec.needsFrailWorker()) {
                frail.equip(nodes, config);
            }
            if (!spec.diskStall.isZero()) {
                stallDisks();
            }
            seedIfWanted(config);
        });
        Layout layout = cluster.layout();
        if (spec.backlog > 0) {
            nodes.down();
        }
        KafkaLogs logs = new KafkaLogs(rig.brokers().stock());
        operator = cluster.operator();
        disturber = new Disturber(nodes, operator, rig.brokers(), frail);
        ledgers = new Ledgers(layout, logs);
        archive = new Archive(logs, rig.brokers().firstData(), rig.dir());
        spool = new FileSpool(rig.dir());
        verifier = new Verifier(layout, archive, spool, Shard.ALL, rig.traffic().patience())
                .startingFrom(() -> Unchecked.get(cluster::openStore));
    }

    private void stallDisks() {
        FaultAgents agents = Unchecked.get(() -> new FaultAgents(nodes.dir()));
        for (int i = 0; i < spec.workers + (spec.spare ? 1 : 0); i++) {
            new Directory(nodes.dir())
                    .readConfig()
                    .with("worker-" + i, Setting.JAVA_OPTIONS.name(), FaultAgents.JAVA_OPTION)
                    .write();
            agents.stallDisk("worker-" + i, spec.diskStall);
        }
    }

    private void seedIfWanted(Config config) {
        if (spec.seeded) {
            Rig.progress("seeding the state");
            JobCreation.ensure(config, _ -> {});
            Seeder seeder = new Seeder(new Cluster(config), rig.traffic().traffic(spec.vehicles, spec.stateBytes));
            Unchecked.run(() -> seeder.seed(Shard.ALL, Duration.ZERO));
        }
    }

    /// An owner takes no checkpoint of a bin until it has all of its files.
    private boolean hasCopiedSeeds() {
        return ledgers.layout().lanes().stream()
                .flatMap(lane -> ledgers.history(lane).ledger().groups().stream())
                .noneMatch(group -> Seeder.isSeed(group.status().current().id()));
    }

    /// Before any worker starts. A restart would be a takeover, and warm the code of the one that is timed.
    private void nameRacks() {
        Directory directory = new Directory(nodes.dir());
        for (int rack = 0; rack < spec.racks; rack++) {
            for (String worker : Victims.inRack(spec, rack).toList()) {
                directory
                        .readConfig()
                        .with(worker, Setting.RACK.name(), "rack-" + rack)
                        .write();
            }
        }
    }

    @Override
    public void start() {
        nodes.up(blueprint);
        if (spec.trimmed) {
            trimmer = new Trimmer(archive, ledgers, rig.brokers().config());
        }
    }

    @Override
    public List<Long> pids() {
        return nodes.nodes().stream().map(Directory.Node::pid).toList();
    }

    @Override
    public Cohorts prepare() {
        if (spec.seeded && !Waits.until(COPY_WAIT, Duration.ofSeconds(1), this::hasCopiedSeeds)) {
            throw new IllegalStateException("The workers have not copied their state: "
                    + operator.status().problems());
        }
        if (spec.spare) {
            nodes.start("worker-" + spec.workers);
        }
        if (nodes.cluster().config().get(Setting.STANDBYS) > 0 && spec.workers > 1) {
            Waits.until(
                    spec.seeded ? COPY_WAIT : STANDBY_WAIT,
                    Duration.ofMillis(200),
                    () -> operator.status().binsWithoutStandby() == 0);
        }
        watched = disturber.chooseVictims(spec, ledgers);
        accounts = new AccountLog(operator);
        return Cohorts.read(ledgers, Shard.ALL, watched);
    }

    /// A victim that had lost its bins to the weather would make its own loss look cheap.
    @Override
    public List<Machine> exposedWorkers() {
        return nodes.nodes().stream()
                .filter(node -> node.name().startsWith("worker-") && !watched.contains(node.name()))
                .sorted(Comparator.comparing(Directory.Node::name))
                .<Machine>map(node -> SignalledProcess.of(node.pid()))
                .toList();
    }

    @Override
    public Map<String, Double> disturb(Disturbance disturbance) {
        Map<String, Double> figures = new LinkedHashMap<>();
        figures.put("bins_without_standby", (double) operator.status().binsWithoutStandby());
        figures.putAll(disturber.apply(disturbance));
        return figures;
    }

    @Override
    public Map<String, Double> storeTotals() {
        Map<String, Double> totals = new HashMap<>();
        operator.status().workers().stream()
                .flatMap(worker -> Stream.ofNullable(worker.account()))
                .flatMap(account -> Stream.ofNullable(account.store()))
                .flatMap(uses -> Stream.ofNullable(uses.get(StoreUse.CHECKPOINT)))
                .forEach(written -> {
                    totals.merge("checkpoint_mb_per_worker_s", written.bytes() / 1e6 / spec.workers, Double::sum);
                    totals.merge(
                            "checkpoint_writes_per_worker_s", (double) written.requests() / spec.workers, Double::sum);
                });
        return totals;
    }

    @Override
    public Map<String, Double> incidents() {
        Set<Long> evicted = ledgers.layout().lanes().stream()
                .flatMap(lane -> ledgers.history(lane).ledger().evicted().stream())
                .collect(Collectors.toCollection(HashSet::new));
        Map<String, Double> figures = new LinkedHashMap<>(Map.of("evictions", (double) evicted.size()));
        evicted.removeAll(disturber.killedWriters());
        figures.put("living_evictions", (double) evicted.size());
        return figures;
    }

    private String lastEvictions(Latencies.Phase phase) {
        return operator.status().workers().stream()
                .flatMap(worker -> Stream.ofNullable(worker.evicted())
                        .map(last -> "%s was last evicted at %.1f s: %s%n"
                                .formatted(worker.name(), last.timeMs() / 1e3 - phase.from(), last.reason())))
                .collect(Collectors.joining());
    }

    @Override
    public void heal() {
        disturber.heal();
    }

    @Override
    public String explain(Latencies.Phase phase) {
        return accounts == null
                ? ""
                : accounts.table(phase)
                        + accounts.lags(phase)
                        + new PlanLog(operator.moves()).table(phase)
                        + lastEvictions(phase);
    }

    @Override
    public Verdict verify() throws InterruptedException {
        if (trimmer != null) {
            trimmer.finish();
        }
        return verifier.check();
    }

    @Override
    public void close() {
        if (accounts != null) {
            accounts.close();
        }
        if (trimmer != null) {
            trimmer.close();
        }
        disturber.heal();
        List<ProcessHandle> running = ProcessHandle.current()
                .children()
                .filter(child -> pids().contains(child.pid()))
                .toList();
        nodes.destroy();
        // A dying process keeps its ports until it has given back its memory, and the next run needs them.
        running.forEach(node -> node.onExit().join());
        spool.close();
        frail.close();
    }
}
