package dev.tidewater.tools.bench;

import dev.tidewater.api.Flow;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Topic;
import dev.tidewater.fleet.FleetJob;
import dev.tidewater.internal.graph.Graph;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.config.Values;
import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Output;
import dev.tidewater.tools.verify.KafkaLogs;
import dev.tidewater.tools.verify.KeyedCheck;
import dev.tidewater.tools.verify.Verdict;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/// The fleet job on Flink or Kafka Streams, exactly once, from `benchmarks/peers`. Only its scores are checked.
///
/// Its counterpart of a drain is to go on with one worker fewer: Flink rescales, and Kafka Streams, which then runs
/// as one instance for each worker, loses one to SIGTERM.
final class Peer implements Engine {
    /// Which one.
    enum Kind {
        FLINK(0.2, 0.32),
        STREAMS(0.45, 0.2);

        /// Of a limited memory. The JVM itself and the page cache get the rest.
        final double heapShare;

        final double rocksDbShare;

        Kind(double heapShare, double rocksDbShare) {
            this.heapShare = heapShare;
            this.rocksDbShare = rocksDbShare;
        }
    }

    private final Rig rig;
    private final Case spec;
    private final Kind kind;
    private final Path script;
    private final Graph graph = Flow.graphOf(new FleetJob(), Map.of("window", Case.WINDOW_SECONDS + "s"));
    private final List<Child> instances = new CopyOnWriteArrayList<>();

    Peer(Rig rig, Case spec, Kind kind, Path script) {
        this.rig = rig;
        this.spec = spec;
        this.kind = kind;
        this.script = script;
        Layout layout = new Layout(graph, new JobSpec(spec.lanes, spec.lanes, 1, 1, "unused", Map.of()));
        try (Topics topics = Topics.open(rig.brokers().config())) {
            new TopicSetup(topics)
                    .create(
                            layout.topics().stream()
                                    .filter(topic -> topic.use() == Topic.Use.SOURCE || topic.use() == Topic.Use.SINK)
                                    .toList(),
                            spec.durability);
        }
    }

    static void build(Path script, Path log) {
        Child.run(command(script, "build"), log);
    }

    private static ProcessBuilder command(Path script, String words) {
        List<String> command = new ArrayList<>(List.of(script.toString()));
        command.addAll(List.of(words.split(" ", -1)));
        ProcessBuilder builder = new ProcessBuilder(command);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }

    @Override
    public void start() {
        int count = kind == Kind.STREAMS && spec.disturbance != null ? spec.workers : 1;
        int threads = spec.workers * spec.threads / count;
        long memoryMib = spec.workers * spec.workerMemory / Case.MIB / count;
        long heapMib = spec.limited
                ? (long) (memoryMib * kind.heapShare)
                : (4 * Case.GIB + (spec.backlog > 0 ? 4 * Case.GIB : 4 * spec.stateBytes)) / Case.MIB / count;
        for (int i = 0; i < count; i++) {
            // The name keeps one run from resuming another's offsets and transactions.
            ProcessBuilder builder = command(
                    script,
                    "%s %s --bootstrap %s --window %ds --name %s-%s %s"
                            .formatted(
                                    Values.word(kind),
                                    spec.peers.get(kind),
                                    rig.brokers().config().bootstrap(),
                                    Case.WINDOW_SECONDS,
                                    Values.word(kind),
                                    rig.dir().getFileName(),
                                    kind == Kind.FLINK
                                            ? "--parallelism " + threads + " --port " + rig.basePort()
                                            : "--threads " + threads));
            builder.command()
                    .addAll(List.of("--dir", rig.dir().resolve("peer-" + i).toString()));
            String jvm = "-Xms%dm -Xmx%<dm -XX:+Use%sGC".formatted(heapMib, spec.backlog > 0 ? "Parallel" : "Z");
            if (spec.limited) {
                jvm += " -Dpeer.rocksdb.mib=" + (long) (memoryMib * kind.rocksDbShare);
                builder.environment().put("MALLOC_ARENA_MAX", "2");
            }
            builder.environment().put("PEER_JVM", jvm);
            settings(heapMib).forEach(setting -> builder.command().addAll(List.of("--set", setting)));
            builder.command().addAll(0, rig.limit().launcher("peer-" + i, memoryMib * Case.MIB));
            instances.add(new Child(builder, rig.dir().resolve("peer-" + i + ".log")));
        }
    }

    private List<String> settings(long heapMib) {
        List<String> settings = new ArrayList<>();
        if (kind == Kind.STREAMS && spec.backlog > 0) {
            // Three copies of the changelog take 3 KB an event, and with no fault or move nothing ever reads them.
            settings.addAll(List.of(
                    "topic.cleanup.policy=delete", "topic.segment.bytes=" + (32 << 20), "topic.retention.bytes=1"));
        }
        if (spec.limited) {
            settings.addAll(
                    kind == Kind.FLINK
                            ? List.of("taskmanager.memory.network.min=16m", "taskmanager.memory.network.max=16m")
                            : List.of(
                                    "statestore.cache.max.bytes=" + heapMib * Case.MIB / 3,
                                    "buffered.records.per.partition=2000",
                                    "producer.buffer.memory=" + heapMib * Case.MIB / 48));
        }
        return settings;
    }

    @Override
    public List<Long> pids() {
        return instances.stream().map(Child::pid).toList();
    }

    @Override
    public Cohorts prepare() {
        return Cohorts.NONE;
    }

    @Override
    public Map<String, Double> disturb(Disturbance disturbance) {
        if (kind == Kind.FLINK) {
            Child.run(
                    command(
                            script,
                            "rescale --parallelism " + (spec.workers - 1) * spec.threads + " --port " + rig.basePort()),
                    rig.dir().resolve("rescale.log"));
        } else {
            try (Child leaving = instances.removeLast()) {
                leaving.terminate();
            }
        }
        return Map.of();
    }

    @Override
    public void heal() {}

    @Override
    public Verdict verify() throws InterruptedException {
        return KeyedCheck.run(
                graph,
                spec.lanes,
                Output.SCORES.topic(),
                new KafkaLogs(rig.brokers().stock()),
                rig.traffic().patience());
    }

    @Override
    public void close() {
        instances.stream().filter(each -> !each.isAlive()).forEach(ended -> Rig.progress(ended.lastWords()));
        instances.forEach(Child::close);
    }
}
