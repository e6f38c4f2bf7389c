package dev.tidewater.cli;

import dev.tidewater.node.config.Config;
import dev.tidewater.node.config.ConfigFile;
import dev.tidewater.node.job.JobCreation;
import dev.tidewater.node.job.JobRecord;
import java.nio.file.Path;
import picocli.CommandLine.Command;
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

    @Override
    public void run() {
        Config config = ConfigFile.read(file).config(ConfigFile.ALL);
        JobRecord job = JobCreation.ensure(config, progress()::println);
        say("Job %s is ready, with %s.".formatted(job.name(), job.spec()));
    }
}
