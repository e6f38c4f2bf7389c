package dev.tidewater.cli;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.local.Blueprint;
import dev.tidewater.node.local.LocalCluster;
import dev.tidewater.tools.Shard;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "up",
        description = {
            "Starts a local cluster, or resumes one, and returns when the job is running.",
            "Each node is a process of its own, which outlives this command."
        })
final class UpCommand extends Action {
    @Mixin
    final DirOption dir = new DirOption();

    @Mixin
    final JobOptions job = new JobOptions();

    @Mixin
    final RestoreOptions restore = new RestoreOptions();

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Default: 4. On an existing D it can only add workers.")
    @Nullable
    Integer workers;

    @Option(names = "--coordinators", paramLabel = "N", description = "Default: 2.")
    @Nullable
    Integer coordinators;

    @Option(names = "--brokers", paramLabel = "N", description = "Default: 3, or none with --kafka.")
    @Nullable
    Integer brokers;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "Uses ports from P to P+999, on loopback. Default: 7000.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            description =
                    "Heap and cache together, such as 300m or 4g. Default: from the machine's memory, at most 2g.")
    @Nullable
    String workerMemory;

    @Option(names = "--threads", paramLabel = "N", description = "Event loops in each worker. Default: 1.")
    @Nullable
    String threads;

    @Option(
            names = "--standbys",
            paramLabel = "N",
            description = "Warm copies of each bin on other workers. Default: 1.")
    @Nullable
    String standbys;

    @Override
    public void run() {
        job.put(Setting.WORKER_MEMORY, workerMemory);
        job.put(Setting.THREADS, threads);
        job.put(Setting.STANDBYS, standbys);
        LocalCluster local = LocalCluster.at(dir.path, progress()::println);
        Blueprint wanted = new Blueprint(workers, coordinators, brokers, basePort, job.settings());
        Cluster cluster = restore.request(this, Shard.ALL, dir.path)
                .map(request -> restore.undoes ? local.upBefore(wanted, request) : local.upFrom(wanted, request))
                .orElseGet(() -> local.up(wanted));
        say(StatusCommand.inWords(cluster.operator().status()));
        say("Kafka is at %s, and the API at %s."
                .formatted(
                        cluster.description().kafka(),
                        cluster.config().get(Setting.API).getFirst()));
    }
}
