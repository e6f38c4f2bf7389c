package dev.tidewater.cli;

import dev.tidewater.node.Cluster;
import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.config.JavaOptions;
import dev.tidewater.node.config.Setting;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.JobRecord;
import dev.tidewater.node.job.JobRestore;
import dev.tidewater.node.job.RestoreRequest;
import dev.tidewater.tools.Shard;
import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "create",
        description = {
            "Creates a job in Kafka, for nodes that you start yourself.",
            "It makes the topics and tests the fence. If the job exists, it only checks it against the settings."
        })
final class CreateCommand extends Action {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster's configuration.")
    Path file = Path.of("");

    @Mixin
    final RestoreOptions restore = new RestoreOptions();

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description =
                    "With --from: restores the Ith of N parts, counting from 0. All N must run, and shard 0 ends last.")
    String shard = "0/1";

    @Override
    public void run() {
        Config config = JavaOptions.adopt(ConfigFile.read(file).config(ConfigFile.ALL));
        RestoreRequest request = restore.request(this, parse("--shard", shard, Shard::parse), config.resolve("."))
                .orElse(null);
        if (request == null) {
            say(finish(JobCreation.ensure(config, progress()::println), config));
            return;
        }
        try (JobRestore from = JobRestore.open(request)) {
            if (restore.undoes) {
                JobRecord former = from.undo(config, () -> {});
                say("The former job is back, with the store %s. Start its nodes, and see `tidewater accept-loss`."
                        .formatted(former.store()));
                return;
            }
            say(from.ensure(config, progress()::println)
                    .map(job -> finish(job, config))
                    .orElse("Shard " + shard + " is done. Shard 0 creates the job."));
        }
    }

    /// Stores the job's jar, for nodes that are given another, and says that the job is ready.
    static String finish(JobRecord job, Config config) {
        new Cluster(config.with(Map.of(Setting.JOB_NAME.name(), job.name())))
                .versions()
                .storeFirstJar();
        return "Job %s is ready, with %s.".formatted(job.name(), job.spec());
    }
}
