package dev.tidewater.cli;

import dev.tidewater.node.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Starts, stops and lists a local cluster's nodes.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {NodeCommand.Start.class, NodeCommand.Stop.class, NodeCommand.ListAll.class})
final class NodeCommand {
    @Command(name = "start", description = "Restarts a node that is down, or adds a worker if NAME is a new worker-N.")
    static final class Start extends Action {
        @Parameters(paramLabel = "NAME")
        String name = "";

        @Mixin
        final DirOption dir = new DirOption();

        @Override
        public void run() {
            LocalCluster.at(dir.path, progress()::println).start(name);
        }
    }

    @Command(name = "stop", description = "Stops a node. A worker first hands its bins over.")
    static final class Stop extends Action {
        @Parameters(paramLabel = "NAME")
        String name = "";

        @Mixin
        final DirOption dir = new DirOption();

        @Override
        public void run() {
            LocalCluster.at(dir.path, progress()::println).stop(name);
        }
    }

    @Command(name = "list", description = "Shows which nodes have a process, and where their logs are.")
    static final class ListAll extends Action {
        @Mixin
        final DirOption dir = new DirOption();

        @Override
        public void run() {
            LocalCluster cluster = LocalCluster.at(dir.path, progress()::println);
            Table table = new Table("NODE", "PID", "LOG");
            cluster.nodes()
                    .forEach(node ->
                            table.row(node.name(), cluster.isRunning(node.name()) ? node.pid() : "down", node.log()));
            say(table.toString());
        }
    }
}
