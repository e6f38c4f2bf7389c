package dev.tidewater.cli;

import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.ClusterOptions;
import dev.tidewater.node.job.JobDeletion;
import dev.tidewater.node.local.LocalCluster;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "delete",
        description = {
            "Removes a job that is down, with its state and its internal topics.",
            "Its name is free for another job once its rejects are gone too, as with --sinks.",
            "Savepoints, bridged topics and tables stay. Without --yes, it only lists what would go."
        })
final class DeleteCommand extends Action {
    @Option(names = "--yes", description = "Confirms it. It cannot be undone.")
    boolean yes;

    @Option(names = "--sources", description = "Deletes its source topics too.")
    boolean sources;

    @Option(names = "--sinks", description = "Deletes its sinks and its rejects too.")
    boolean sinks;

    @Option(names = "--keep-store", description = "Leaves the checkpoint store alone.")
    boolean keepsStore;

    @Mixin
    final ClusterOptions where = new ClusterOptions();

    @Override
    public void run() {
        Cluster cluster = where.open();
        Runnable step = () -> run(cluster);
        where.directory()
                .ifPresentOrElse(
                        dir -> LocalCluster.at(dir, progress()::println).withBrokers(step), step);
    }

    private void run(Cluster cluster) {
        Set<Topic.Use> usersToo = EnumSet.of(Topic.Use.SOURCE, Topic.Use.SINK);
        usersToo.removeIf(use -> use == Topic.Use.SOURCE ? !sources : !sinks);
        String store = keepsStore ? null : cluster.job().store(cluster.config());
        try (Topics kafka = Topics.open(cluster.connection())) {
            JobDeletion deletion = new JobDeletion(kafka, cluster.job(), cluster.layout(), usersToo, store);
            String what = "the job '%s', %sand these topics:%n  %s"
                    .formatted(
                            cluster.job().name(),
                            store == null ? "" : "its state in " + store + ", ",
                            String.join("\n  ", deletion.topics()));
            if (yes) {
                deletion.run();
                say("Deleted " + what);
            } else {
                say("Nothing has been changed. With --yes, this deletes " + what);
            }
            if (!sinks) {
                say("Its sinks stay. So does %s, which keeps another job from taking the name if it has records."
                        .formatted(cluster.layout().graph().rejectsTopic()));
            }
        }
    }
}
